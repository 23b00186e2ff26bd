package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

func requireKeyCount(t *testing.T, store objectstore.Store, expected int) {
	t.Helper()
	verification, err := Verify(t.Context(), store, Identities{}, new(Progress))
	require.NoError(t, err)
	require.EqualValues(t, expected, verification.KeyCount)
}

func TestInterruptedBackupIsRefusedAndResumes(t *testing.T) {
	const keyCount = 400
	source, store := newModelCluster(2*pageFileCount), newMemoryStore()
	for index := range keyCount {
		source.setValues(fmt.Sprint(index), "v")
	}
	job := source.newCreateJob(store)
	job.Cluster = stallingCluster{source, pageFileCount}
	ctx, cancel := context.WithCancelCause(t.Context())
	result := startCreateJob(ctx, job)
	waitForManifest(t, store, func(m *manifest) bool { return m.LastSequence == pageFileCount })
	cancel(errInjected)
	require.ErrorIs(t, <-result, errInjected)
	_, err := Verify(t.Context(), store, Identities{}, new(Progress))
	require.ErrorContains(t, err, "incomplete")
	_, err = newModelCluster(1).newRestoreJob(store, t.FailNow).Run(t.Context())
	require.ErrorContains(t, err, "incomplete")

	store.objects["create-"+strings.Repeat("A", 26)+"-1.data"], store.objects["notes.txt"] = nil, nil
	summary := source.createBackup(t, store)
	require.Equal(t, keyCount, source.snapshotValueCount)
	require.Len(t, store.objects, summary.FileCount+2, "only the manifest and notes.txt are not in the catalog")
	requireKeyCount(t, store, keyCount)
}

// stallingCluster repeats one checkpoint after snapshotCount ranges.
type stallingCluster struct {
	*modelCluster
	snapshotCount int
}

func (c stallingCluster) Read(ctx context.Context, options changestream.ReadOptions, consumer changestream.Consumer) error {
	saveCheckpoint := consumer.Checkpoint
	consumer.Checkpoint = func(cursor *changestream.Cursor) (err error) {
		for cursor.Ranges[c.snapshotCount-1].Index != 0 && err == nil && ctx.Err() == nil {
			err = saveCheckpoint(cursor)
			time.Sleep(time.Millisecond)
		}
		return err
	}
	return c.modelCluster.Read(ctx, options, consumer)
}

func startCreateJob(ctx context.Context, job *CreateJob) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := job.Run(ctx)
		result <- err
	}()
	return result
}

func waitForManifest(t *testing.T, store objectstore.Store, isExpected func(*manifest) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		m, err := loadManifest(t.Context(), store)
		return err == nil && isExpected(m)
	}, time.Minute, time.Millisecond)
}

func TestFollowerContinuesBesideOtherRunsAndCoversItsStop(t *testing.T) {
	source, store := newModelCluster(2), newMemoryStore()
	waitForTime := func(expected changestream.Time) {
		waitForManifest(t, store, func(m *manifest) bool { return len(m.Windows) == 1 && convertTime(m.Windows[0].To) >= expected })
	}
	job := source.newCreateJob(store)
	job.Follows = true
	ctx, stop := context.WithCancel(t.Context())
	result := startCreateJob(ctx, job)
	waitForTime(source.setValues("a", "1"))
	cutoff := source.setValues("b", "1")
	source.createBackup(t, store)
	waitForTime(source.setValues("c", "1"))
	summary, err := Prune(t.Context(), store, Identities{}, Recipients{}, cutoff.ConvertToTime(), new(Progress))
	require.NoError(t, err)
	require.Equal(t, cutoff.ConvertToTime(), summary.Intervals[0].From)
	source.setValues("d", "1")
	stop()
	require.NoError(t, <-result)
	requireKeyCount(t, store, 4)
}

func TestPruneDeletesOldVersions(t *testing.T) {
	source, store := newModelCluster(1), newMemoryStore()
	value := strings.Repeat("v", dataFileSize/4)
	var before Summary
	for range 3 {
		source.setValues("a", value, "b", value, "c", value, "d", value, "e", value)
		before = source.createBackup(t, store)
	}
	require.Equal(t, 6, before.FileCount)
	after, err := Prune(t.Context(), store, Identities{}, Recipients{}, time.Now(), new(Progress))
	require.NoError(t, err)
	require.Equal(t, []Interval{{before.Intervals[0].To, before.Intervals[0].To}}, after.Intervals)
	require.Len(t, store.objects, 4, "the manifest, one page and two data files")
	requireKeyCount(t, store, 5)
	job := source.newRestoreJob(store, t.FailNow)
	job.Time = before.Intervals[0].From
	_, err = job.Run(t.Context())
	require.ErrorContains(t, err, "does not cover")
}

func TestCreateRefusesOtherSource(t *testing.T) {
	source, store := newModelCluster(1), newMemoryStore()
	source.setValues("a", "1")
	source.createBackup(t, store)
	requireRefusal := func(cluster *modelCluster, expected string) {
		objects := maps.Clone(store.objects)
		_, err := cluster.newCreateJob(store).Run(t.Context())
		require.ErrorContains(t, err, expected)
		require.Equal(t, objects, store.objects)
	}
	requireRefusal(newModelCluster(1), "the backup is of cluster")
	source.keyPatterns = []string{"a*"}
	requireRefusal(source, `the backup has all keys, but the user reads the keys ["a*"]`)
	delete(store.objects, manifestName)
	requireRefusal(source, "manifest is missing")
}

func TestDamageToAnyObjectIsRefusedBeforeWrites(t *testing.T) {
	source, store := newModelCluster(2), newMemoryStore()
	source.setValues("a", "1", "b", "2")
	source.createBackup(t, store)
	_, err := Prune(t.Context(), store, Identities{}, Recipients{}, time.Now(), new(Progress))
	require.NoError(t, err)
	source.setValues("c", "3")
	source.createBackup(t, store)
	for name, content := range maps.Clone(store.objects) {
		flipped := slices.Clone(content)
		flipped[len(flipped)/2] ^= 1
		for _, damaged := range [][]byte{nil, {}, content[:len(content)-1], flipped} {
			if store.objects[name] = damaged; damaged == nil {
				delete(store.objects, name)
			}
			_, verifyErr := Verify(t.Context(), store, Identities{}, new(Progress))
			report, restoreErr := newModelCluster(1).newRestoreJob(store, t.FailNow).Run(t.Context())
			require.Nil(t, report)
			require.Regexp(t, "damaged.*"+name+"|has no backup", verifyErr)
			require.Equal(t, verifyErr, restoreErr)
		}
		store.objects[name] = content
	}
}

func TestLaterFormatVersionIsRefused(t *testing.T) {
	content, err := (&manifest{FormatVersion: encryptedFormatVersion + 1}).encodeContent()
	require.NoError(t, err)
	_, err = decodeManifest(content)
	require.ErrorContains(t, err, "format version 5")
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(appendRecord(nil, storedRecord{changestream.Record{Key: []byte("k"), Value: []byte("v"), ExpiresAt: 5, Exists: true}, 4}), 1)
	f.Fuzz(func(t *testing.T, content []byte, recordCount int) {
		var decodedCount int
		if err := (&dataFile{RecordCount: recordCount}).decodeRecords(content, func(int, storedRecord) error {
			decodedCount++
			return nil
		}); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		} else {
			require.Equal(t, max(recordCount, 0), decodedCount)
		}
	})
}

// interruptedStore calls beforePageRead before each read of a page.
type interruptedStore struct {
	objectstore.Store
	beforePageRead func()
}

func (s interruptedStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	if strings.HasSuffix(name, ".page") {
		s.beforePageRead()
	}
	return s.Store.GetObject(ctx, name)
}

func TestCreateStartsWhilePruneReplacesThePages(t *testing.T) {
	source, store := newModelCluster(pageFileCount), newMemoryStore()
	source.createBackup(t, store)
	source.setValues("a", "1")
	source.createBackup(t, store)
	pruneErr := errors.New("no page was read")
	source.createBackup(t, interruptedStore{store, sync.OnceFunc(func() { _, pruneErr = Prune(t.Context(), store, Identities{}, Recipients{}, time.Now(), new(Progress)) })})
	require.NoError(t, pruneErr)
	requireKeyCount(t, store, 1)
}

// slowCluster finds the current cursor only after the timeouts of two silent nodes.
type slowCluster struct{ *modelCluster }

func (c slowCluster) GetCurrentCursor(ctx context.Context) (*changestream.Cursor, error) {
	time.Sleep(7 * time.Second)
	return c.modelCluster.GetCurrentCursor(ctx)
}

func TestFollowerStopsCleanlyBesideSilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job := &CreateJob{Cluster: slowCluster{newModelCluster(1)}, Store: newMemoryStore(), Follows: true}
		ctx, stop := context.WithCancel(t.Context())
		stop()
		_, err := job.Run(ctx)
		require.NoError(t, err)
	})
}
