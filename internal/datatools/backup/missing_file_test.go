package backup

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

func (s *memoryStore) deleteDataFiles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.objects, func(name string, _ []byte) bool { return strings.HasSuffix(name, ".data") })
}

func TestCreateAndPruneRefuseMissingDataFile(t *testing.T) {
	source, store := newModelCluster(1), newMemoryStore()
	source.setValues("a", "1")
	source.createBackup(t, store)
	intact := maps.Clone(store.objects)
	store.deleteDataFiles()
	source.setValues("b", "1")
	_, err := source.newCreateJob(store).Run(t.Context())
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorContains(t, err, ".data is missing")
	_, err = Prune(t.Context(), store, Identities{}, Recipients{}, time.UnixMilli(1), new(Progress))
	require.ErrorIs(t, err, ErrDamaged)

	delete(intact, manifestName)
	maps.Copy(store.objects, intact)
	source.createBackup(t, store)
	requireKeyCount(t, store, 2)
}

// idleCluster delivers a checkpoint every second.
type idleCluster struct{ *modelCluster }

func (c idleCluster) Read(ctx context.Context, options changestream.ReadOptions, consumer changestream.Consumer) error {
	saveCheckpoint := consumer.Checkpoint
	consumer.Checkpoint = func(cursor *changestream.Cursor) error {
		time.Sleep(time.Second)
		return saveCheckpoint(cursor)
	}
	return c.modelCluster.Read(ctx, options, consumer)
}

func TestFollowerNoticesMissingDataFile(t *testing.T) {
	for _, isStopped := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			source, store := newModelCluster(1), newMemoryStore()
			source.setValues("a", "1")
			ctx, stop := context.WithTimeout(t.Context(), 2*time.Hour)
			defer stop()
			result := startCreateJob(ctx, &CreateJob{Cluster: idleCluster{source}, Store: store, Follows: true})
			time.Sleep(time.Minute)
			if store.deleteDataFiles(); isStopped {
				stop()
			}
			require.ErrorIs(t, <-result, ErrDamaged)
			require.Equal(t, isStopped, ctx.Err() != nil)
		})
	}
}

// laggingStore lists no object, and calls beforeDataRead before each read of a data file.
type laggingStore struct {
	objectstore.Store
	beforeDataRead func()
}

func (laggingStore) ListObjects(context.Context) ([]string, error) { return nil, nil }

func (s laggingStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	if strings.HasSuffix(name, ".data") {
		s.beforeDataRead()
	}
	return s.Store.GetObject(ctx, name)
}

func TestUnlistedOrPrunedFileIsNotMissing(t *testing.T) {
	source, store := newModelCluster(1), newMemoryStore()
	for _, value := range []string{"1", "2"} {
		source.setValues("a", value)
		source.createBackup(t, store)
	}
	pruneErr := errInjected
	source.createBackup(t, laggingStore{store, sync.OnceFunc(func() { _, pruneErr = Prune(t.Context(), store, Identities{}, Recipients{}, time.Now(), new(Progress)) })})
	require.NoError(t, pruneErr)
	requireKeyCount(t, store, 1)
}

// A copy that is made during CreateJob.Follows can have a later manifest than data files.
func TestCopyWithoutOneFileRestoresExactlyOrIsRefused(t *testing.T) {
	source, store := newModelCluster(2), newMemoryStore()
	var summary Summary
	for _, value := range []string{"1", "2", "", "3"} {
		source.setValues("a", value, "b", value+"0")
		summary = source.createBackup(t, store)
	}
	var restoredCount, refusedCount int
	for _, name := range slices.Collect(maps.Keys(store.objects)) {
		copied := &memoryStore{objects: maps.Clone(store.objects)}
		delete(copied.objects, name)
		for cutTime := convertTime(summary.Intervals[0].From); cutTime <= convertTime(summary.Intervals[0].To); cutTime++ {
			target := newModelCluster(1)
			job := target.newRestoreJob(copied, nil)
			job.Time = cutTime.ConvertToTime()
			if report, err := job.Run(t.Context()); err == nil {
				restoredCount++
				require.Equal(t, source.getValues(cutTime, cutTime), target.getValues(target.now, target.now))
			} else {
				refusedCount++
				require.True(t, IsRefusal(err) && report == nil, err)
			}
		}
	}
	require.Positive(t, restoredCount)
	require.Positive(t, refusedCount)
}

// stalledListingStore answers only its first listing in time.
type stalledListingStore struct {
	objectstore.Store
	listingCount atomic.Int64
}

func (s *stalledListingStore) ListObjects(ctx context.Context) ([]string, error) {
	if s.listingCount.Add(1) > 1 {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(2 * time.Minute):
		}
	}
	return s.Store.ListObjects(ctx)
}

func TestStalledListingDoesNotDelayStopOfFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var warnings []string
		job := &CreateJob{Cluster: idleCluster{newModelCluster(1)}, Store: &stalledListingStore{Store: newMemoryStore()}, Follows: true,
			ReportWarning: func(message string) { warnings = append(warnings, message) }}
		ctx, stop := context.WithCancel(t.Context())
		stop()
		stoppedAt := time.Now()
		summary, err := job.Run(ctx)
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(stoppedAt), stopTimeout)
		require.Len(t, summary.Intervals, 1)
		require.Len(t, warnings, 1)
	})
}
