package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

const (
	defaultCommitInterval = time.Second
	// stopTimeout bounds the wait for the writes that preceded a request to stop following. Each silent node on the way takes 3 s.
	stopTimeout = 25 * time.Second
	// takeoverTimeout is how long a fenced follower waits for a commit of the other run.
	takeoverTimeout = 10 * time.Second
)

var (
	errFenced      = errors.New("a later run has taken over the backup")
	errStopTimeout = errors.New("stopped before the backup had caught up")
	errFinished    = errors.New("the read has reached its target")
)

// Cluster is the part of changestream.Client that this package uses.
type Cluster interface {
	GetClusterID() uint64
	GetRangeCount() int
	GetKeyPatterns() []string
	GetCoverage() changestream.Coverage
	SupportsKeyspaceFence() bool
	GetCurrentCursor(ctx context.Context) (*changestream.Cursor, error)
	Read(ctx context.Context, options changestream.ReadOptions, consumer changestream.Consumer) error
}

// CreateJob starts a backup, or adds what has changed since its last commit.
type CreateJob struct {
	Cluster    Cluster
	Store      objectstore.Store
	Recipients Recipients
	// Follows continues until the context ends.
	Follows       bool
	ReportWarning func(message string)
	Progress      Progress

	commitInterval time.Duration
	// targetTime is the changestream.Time that the backup must cover before the job ends.
	targetTime atomic.Int64
}

// Run succeeds once the backup has every write that was acknowledged before the call or, with Follows, before ctx ended.
func (j *CreateJob) Run(ctx context.Context) (Summary, error) {
	j.commitInterval = cmp.Or(j.commitInterval, defaultCommitInterval)
	if j.Follows {
		var cancel context.CancelCauseFunc
		ctx, cancel = j.deferCancellation(ctx)
		defer cancel(nil)
		go watchFiles(ctx, j.Store, cancel)
	} else if err := j.setTargetToPresent(ctx); err != nil {
		return Summary{}, err
	}
	err := j.recordStream(ctx, true)
	for {
		switch {
		case errors.Is(err, changestream.ErrHistoryReplaced):
			j.ReportWarning(fmt.Sprintf("copying every key again: %v", err))
			err = j.recordStream(ctx, false)
		case errors.Is(err, errFenced) && j.Follows:
			j.ReportWarning(fmt.Sprintf("%v; this one continues when that ends", err))
			if err = j.waitForOtherRun(ctx); err == nil {
				err = j.recordStream(ctx, true)
			}
		case err != nil:
			return Summary{}, cmp.Or(context.Cause(ctx), err)
		default:
			return j.loadCheckedSummary(ctx)
		}
	}
}

// loadCheckedSummary follows the last commit. The listing grows with the backup, so stopTimeout may end it without a failure.
func (j *CreateJob) loadCheckedSummary(ctx context.Context) (Summary, error) {
	c, err := openCheckedCatalog(ctx, j.Store)
	if c != nil && err != nil && !errors.Is(err, ErrDamaged) && errors.Is(context.Cause(ctx), errStopTimeout) {
		j.ReportWarning(fmt.Sprintf("every write is committed, but the check for missing files did not end within %v of the signal; run backup verify", stopTimeout))
	} else if err != nil {
		return Summary{}, err
	}
	return c.buildSummary(), nil
}

// deferCancellation turns the end of parent into a target time. The result ends stopTimeout later.
func (j *CreateJob) deferCancellation(parent context.Context) (context.Context, context.CancelCauseFunc) {
	j.targetTime.Store(math.MaxInt64)
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() {
		time.AfterFunc(stopTimeout, func() { cancel(errStopTimeout) })
		if err := j.setTargetToPresent(ctx); err != nil {
			cancel(err)
		}
	})
	return ctx, func(cause error) { stop(); cancel(cause) }
}

func (j *CreateJob) setTargetToPresent(ctx context.Context) error {
	cursor, err := j.Cluster.GetCurrentCursor(ctx)
	if err == nil {
		j.targetTime.Store(int64(getLatestTime(cursor)))
	}
	return err
}

func getLatestTime(cursor *changestream.Cursor) (latestTime changestream.Time) {
	for _, next := range cursor.Ranges {
		latestTime = max(latestTime, next.CompleteTime)
	}
	return latestTime
}

func (j *CreateJob) waitForOtherRun(ctx context.Context) error {
	j.Progress.beginStep("waiting for the other run", 0)
	previous, commitTime := new(manifest), time.Now()
	for time.Since(commitTime) < takeoverTimeout && !previous.IsFinished {
		if err := retry.Sleep(ctx, j.commitInterval); err != nil {
			return err
		}
		current, err := loadManifest(ctx, j.Store)
		if err != nil {
			return err
		}
		if current.Creator != previous.Creator || current.CommitCount != previous.CommitCount {
			previous, commitTime = current, time.Now()
		}
	}
	return nil
}

// takeOverBackup fences off the earlier runs, and deletes what they have not committed.
func (j *CreateJob) takeOverBackup(ctx context.Context, runID string) (*manifest, error) {
	names, err := j.Store.ListObjects(ctx)
	if err != nil {
		return nil, err
	}
	present, err := j.Cluster.GetCurrentCursor(ctx)
	if err != nil {
		return nil, err
	}
	m, err := updateManifest(ctx, j.Store, func(m *manifest) error {
		if m.Creator == "" {
			if len(createRun.selectNames(names))+len(pruneRun.selectNames(names)) > 0 {
				return fmt.Errorf("%w: %s is missing", ErrDamaged, manifestName)
			}
			m.ClusterID, m.RangeCount, m.KeyPatterns = j.Cluster.GetClusterID(), j.Cluster.GetRangeCount(), j.Cluster.GetKeyPatterns()
			m.FirstExactTime, m.Coverage = 1, j.Cluster.GetCoverage()
			if m.GetRegionalName() != "" {
				m.FormatVersion = keyspaceFormatVersion
			}
			if m.RecipientFingerprints = j.Recipients.fingerprints; m.isEncrypted() {
				m.FormatVersion = encryptedFormatVersion
			}
		}
		// Both times have passed, and the run covers its target time.
		m.FirstExactTime = cmp.Or(m.FirstExactTime, min(getLatestTime(present), changestream.Time(j.targetTime.Load())))
		m.Creator, m.CommitCount, m.IsFinished = runID, 0, false
		return j.checkSource(m)
	})
	if err != nil {
		return nil, err
	}
	current, err := openCatalog(ctx, j.Store)
	if err == nil {
		err = current.checkFilesExist(ctx, names)
	}
	if err != nil {
		return nil, err
	}
	return m, current.deleteUnreferenced(ctx, createRun.selectNames(names))
}

func (j *CreateJob) checkSource(m *manifest) error {
	if clusterID := j.Cluster.GetClusterID(); m.ClusterID != clusterID {
		return fmt.Errorf("the backup is of cluster %s, not %s; use another location", topology.FormatID(m.ClusterID), topology.FormatID(clusterID))
	}
	if name := j.Cluster.GetCoverage().GetName(); m.GetName() != name {
		return fmt.Errorf("the backup is of keyspace %s, not %s; use another location", m.GetName(), name)
	}
	if patterns := j.Cluster.GetKeyPatterns(); !slices.Equal(m.KeyPatterns, patterns) {
		return fmt.Errorf("the backup has %s, but the user reads %s; use another location", describeKeys(m.KeyPatterns), describeKeys(patterns))
	}
	return m.checkRecipients(j.Recipients)
}

func (j *CreateJob) recordStream(ctx context.Context, usesCursor bool) error {
	j.Progress.beginStep("reading the cluster", 0)
	objects := newObjectWriter(j.Store, j.Recipients, createRun)
	m, err := j.takeOverBackup(ctx, objects.runID)
	if err != nil {
		return err
	}
	options := changestream.ReadOptions{AcceptsSnapshots: true, IncludesDeadlines: true}
	if usesCursor {
		options.Cursor = m.Cursor
	}
	r := newRecorder(j, newUploader(ctx, objects))
	err = j.Cluster.Read(r.uploader.ctx, options, changestream.Consumer{
		BeginSnapshot: r.beginSnapshot, AddRecords: r.addRecords, EndSnapshot: r.endSnapshot, AddChanges: r.addChanges, Checkpoint: r.startCommit,
	})
	if err = cmp.Or(r.uploader.group.Wait(), err); errors.Is(err, errFinished) {
		return nil
	}
	return err
}
