package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/datatools/bulk"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
	"github.com/leasekv/leasekv/internal/datatools/spill"
	"github.com/leasekv/leasekv/internal/redis/glob"
)

const coverageCheckInterval = 100 * time.Millisecond

// RestoreJob makes the matching keys of a cluster what they were at one time. It leaves those that are written after it begins.
type RestoreJob struct {
	Cluster    Cluster
	Store      objectstore.Store
	Identities Identities
	// ConnectWriter returns a writer that stops when ctx ends.
	ConnectWriter func(ctx context.Context) (bulk.Submitter, error)
	// Time is zero for the latest.
	Time time.Time
	// Match is a Redis glob pattern. Empty matches all keys.
	Match string
	// Without Overwrites, the job fails if a matching key exists.
	Overwrites bool
	// IsKeyspaceNamed is set if the operator has chosen the keyspace of Cluster, which is the only one that the job changes.
	IsKeyspaceNamed bool
	// IsDryRun reports what the job would change with Overwrites.
	IsDryRun bool
	// NodeCount is the number of nodes of a site, each of which needs several files in progress.
	NodeCount int
	// Start is nil, or with BeganAt what ReportStart received in the run that this one continues. A checkpoint may lack BeganAt.
	Start   *changestream.Cursor
	BeganAt changestream.Time
	// ReportStart is called when the job has begun: it replaces no write that follows beganAt, which precedes the call.
	// A key that has expired by beganAt counts as absent.
	ReportStart func(start *changestream.Cursor, beganAt changestream.Time) error
	// ReportSource, if not nil, is called before the first write with the backup's cluster ID and keys, and the time that the job restores.
	ReportSource func(clusterID uint64, keys KeySelection, restoredTime changestream.Time) error
	// ReportOutcome is called, one at a time, for each key that is skipped or rejected, or that a dry run would change.
	ReportOutcome func(KeyOutcome) error
	Progress      Progress

	cancel context.CancelCauseFunc
	// coverage is that of Cluster before the start was read.
	coverage changestream.Coverage
	// runStart precedes this run's reads and writes.
	runStart *changestream.Cursor
	fence    *writeFence
	mutex    sync.Mutex
	report   *RestoreReport
}

// Run writes nothing until it has verified every file that it needs. It succeeds once each key has an outcome.
// The report is nil if it failed before the first write.
func (j *RestoreJob) Run(ctx context.Context) (_ *RestoreReport, err error) {
	j.coverage = j.Cluster.GetCoverage()
	if err := j.coverage.CheckPattern(j.Match); err != nil {
		return nil, refusalError{err}
	}
	j.Progress.beginStep("reading the cluster's position", 0)
	start := j.Start
	if start == nil {
		if start, err = j.Cluster.GetCurrentCursor(ctx); err != nil {
			return nil, err
		}
	}
	// Each range of start has its own time, which precedes the writes that it was last to include.
	if j.runStart, err = j.Cluster.GetCurrentCursor(ctx); err != nil {
		return nil, err
	}
	beganAt := j.runStart.GetCompleteTime()
	if j.Start != nil {
		beganAt = cmp.Or(j.BeganAt, start.GetCompleteTime())
	}
	if err := j.ReportStart(start, beganAt); err != nil {
		return nil, err
	}
	if j.fence, err = newWriteFence(start, beganAt, j.isResumedDryRun()); err != nil {
		return nil, err
	}
	defer j.fence.Close()
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, j.cancel = context.WithCancelCause(ctx)
	defer j.cancel(nil)
	follower.Go(func() {
		j.cancel(fmt.Errorf("follow the cluster's deletions: %w", j.fence.followDeletions(ctx, j.Cluster, j.Match)))
	})
	follower.Go(func() {
		for retry.Sleep(ctx, coverageCheckInterval) == nil {
			if err := j.checkCoverage(); err != nil {
				j.cancel(err)
			}
		}
	})
	err = j.restoreKeys(ctx)
	return j.report, cmp.Or(context.Cause(ctx), j.checkCoverage(), err)
}

func (j *RestoreJob) restoreKeys(ctx context.Context) error {
	state, err := openState(ctx, j.Store, j.Identities, j.Time, &j.Progress)
	if err != nil {
		return err
	}
	defer state.Close()
	scope, err := j.createScope(state.catalog.manifest)
	if err != nil {
		return err
	}
	if j.ReportSource != nil {
		if err := j.ReportSource(state.catalog.ClusterID, state.catalog.getKeySelection(), state.point.time); err != nil {
			return err
		}
	}
	state.expiryTime = max(state.expiryTime, j.fence.beganAt)
	isMatch := func(key []byte) bool {
		return (j.Match == "" || glob.Match([]byte(j.Match), key)) && matchesPatterns(state.catalog.KeyPatterns, key) && scope.hasKey(key)
	}
	if err := j.indexLiveKeys(ctx, state, scope, isMatch); err != nil {
		return err
	}
	if err := state.indexRecords(ctx, isMatch); err != nil {
		return err
	}
	plan := restorePlan{state: state, scope: scope}
	if plan.deletions, err = spill.NewTable(); err != nil {
		return err
	}
	defer plan.deletions.Close()
	userPatterns := j.Cluster.GetKeyPatterns()
	if err := state.visitKeys(ctx, func(key []byte, found *keyState) error {
		if !matchesPatterns(userPatterns, key) {
			return refusalError{fmt.Errorf("the user has no permission for key %.200q of the backup; pass --match, or another --user", key)}
		}
		return plan.addKey(key, found)
	}); err != nil {
		return err
	}
	if err := plan.resolveOmissions(j.acceptsLiveKeys()); err != nil {
		return err
	}
	if scope.fillsOnly && j.Overwrites {
		return refusalError{fmt.Errorf("the backup began before keyspace %s existed, so it may only fill absent keys of that keyspace; omit --overwrite", scope.target.GetName())}
	}
	requiredCursor := j.fence.start
	if j.isResumedDryRun() {
		requiredCursor = j.runStart
	}
	if err := j.fence.waitUntilVerified(ctx, requiredCursor); err != nil {
		return err
	}
	return j.applyPlan(ctx, plan)
}

// matchesPatterns takes an empty list for all keys.
func matchesPatterns(patterns []string, key []byte) bool {
	return len(patterns) == 0 || slices.ContainsFunc(patterns, func(pattern string) bool { return glob.Match([]byte(pattern), key) })
}

// indexLiveKeys needs no consistent cut. Each snapshot has the writes before the start, and the restore skips the later ones.
func (j *RestoreJob) indexLiveKeys(ctx context.Context, state *stateReader, scope *restoreScope, isMatch func([]byte) bool) error {
	j.Progress.beginStep("reading the cluster", 0)
	isRead := make(map[topology.RangeID]bool)
	err := j.Cluster.Read(ctx, changestream.ReadOptions{Match: j.Match, AcceptsSnapshots: true}, changestream.Consumer{
		AddRecords: func(rangeID topology.RangeID, records []changestream.Record) error {
			j.Progress.addRecords(len(records))
			for _, record := range records {
				if isRead[rangeID] || !isMatch(record.Key) || state.hasExpired(record) {
					continue
				}
				if !j.acceptsLiveKeys() && scope.findOmission(record.Key) == nil {
					return newLiveKeyError(record.Key)
				}
				// The real run would delete this expired record itself, and then skip the key.
				if j.isResumedDryRun() && record.ExpiresAt != 0 && record.ExpiresAt <= j.runStart.Ranges[rangeID].CompleteTime {
					if err := j.fence.deletedKeys.AddKey(record.Key); err != nil {
						return err
					}
				}
				if err := state.addRecord(liveAddress, record); err != nil {
					return err
				}
			}
			return nil
		},
		EndSnapshot: func(snapshot changestream.Snapshot) error {
			if isRead[snapshot.Range] = true; len(isRead) == j.Cluster.GetRangeCount() {
				return errFinished
			}
			return nil
		},
	})
	if errors.Is(err, errFinished) {
		return nil
	}
	return err
}

func (j *RestoreJob) acceptsLiveKeys() bool { return j.Overwrites || j.IsDryRun }

func (j *RestoreJob) applyPlan(ctx context.Context, plan restorePlan) (err error) {
	var writer bulk.Submitter
	if !j.IsDryRun {
		if writer, err = j.ConnectWriter(ctx); err != nil {
			return err
		}
		defer writer.Close()
	}
	j.report = &RestoreReport{Time: plan.state.point.time.ConvertToTime(), IsDryRun: j.IsDryRun, Unchanged: plan.unchangedCount}
	j.report.MayOmitRenewals = !plan.state.catalog.isKnownExact(plan.state.point.time)
	j.report.OmittedKeyspaces, j.report.FillsOnly = plan.scope.listOmittedKeyspaces(), plan.scope.fillsOnly
	j.Progress.beginStep("restoring", plan.state.selectedCount+plan.deletionCount)
	// The deletions go first, because a full cluster refuses the other writes.
	if err := plan.deletions.VisitPartitions(func(key, _ []byte) error {
		if plan.scope.isOmitted(key) {
			return nil
		}
		return j.submitRecord(writer, changestream.Record{Key: key}, ActionDelete)
	}, ctx.Err); err != nil {
		return err
	}
	if !j.IsDryRun {
		if err := writer.Flush(); err != nil {
			return err
		}
	}
	if err := plan.state.visitSelectedRecords(ctx, max(transferCount, 2*j.NodeCount), func(record changestream.Record, isLive bool) error {
		switch {
		case !isLive:
			return j.submitRecord(writer, record, ActionCreate)
		case plan.scope.fillsOnly:
			j.addOutcome(KeyOutcome{ActionSkip, record, "the keyspace has another value"})
			return nil
		default:
			return j.submitRecord(writer, record, ActionReplace)
		}
	}); err != nil || j.IsDryRun {
		return err
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	return j.checkEpochs(ctx)
}

// checkEpochs fails if a forced recovery may have discarded what this run has read or written. The fence cannot show
// that, because it may be behind those writes.
func (j *RestoreJob) checkEpochs(ctx context.Context) error {
	end, err := j.Cluster.GetCurrentCursor(ctx)
	if err != nil {
		return err
	}
	return end.CheckEpochs(j.runStart)
}

func (j *RestoreJob) submitRecord(writer bulk.Submitter, record changestream.Record, action Action) error {
	record.Key, record.Value = bytes.Clone(record.Key), bytes.Clone(record.Value)
	operation := &restoreOperation{job: j, record: record, action: action}
	switch {
	case j.isResumedDryRun():
		return operation.predictOutcome()
	case j.IsDryRun: // The real run will have a later start, so this one's fence does not apply.
		j.addOutcome(KeyOutcome{Action: action, Record: record})
	case operation.prepareAttempt():
		return writer.Submit(record, operation)
	}
	return nil
}

func (j *RestoreJob) isResumedDryRun() bool { return j.IsDryRun && j.Start != nil }
