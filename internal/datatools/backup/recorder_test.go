package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
)

// scriptedRun drives a recorder of one range with the key "k".
type scriptedRun struct {
	*testing.T
	*recorder
}

func startScriptedRun(t *testing.T, cluster *modelCluster, store *memoryStore) scriptedRun {
	job, objects := cluster.newCreateJob(store), newObjectWriter(store, Recipients{}, createRun)
	_, err := job.takeOverBackup(t.Context(), objects.runID)
	require.NoError(t, err)
	return scriptedRun{t, newRecorder(job, newUploader(t.Context(), objects))}
}

func newTestRecord(value string) changestream.Record {
	return changestream.Record{Key: []byte("k"), Value: []byte(value), Exists: true}
}

func (r scriptedRun) sendSnapshot(value string, snapshotTime changestream.Time) {
	snapshot := changestream.Snapshot{Time: snapshotTime}
	require.NoError(r, errors.Join(r.beginSnapshot(snapshot), r.addRecords(0, []changestream.Record{newTestRecord(value)}), r.endSnapshot(snapshot)))
}

func (r scriptedRun) sendChange(value string, changeTime changestream.Time) {
	require.NoError(r, r.addChanges([]changestream.Change{{Record: newTestRecord(value), Time: changeTime}}))
}

func (r scriptedRun) commitUpTo(completeTime changestream.Time) error {
	r.finishChanges()
	segments := r.segments
	r.segments, r.commitCount = nil, r.commitCount+1
	return r.commitSegments(segments, &changestream.Cursor{Ranges: []changestream.RangeCursor{{CompleteTime: completeTime}}}, r.commitCount, false)
}

func requireLatestValue(t *testing.T, store *memoryStore, expected string) {
	t.Helper()
	target := newModelCluster(1)
	runRestore(t, target.newRestoreJob(store, nil))
	target.requireValues(t, "k", expected)
}

func TestSnapshotSupersedesEarlierChangeOfSameCommit(t *testing.T) {
	store := newMemoryStore()
	store.repeatsUpdates = true
	run := startScriptedRun(t, newModelCluster(1), store)
	run.sendSnapshot("first", 10)
	run.sendChange("second", 20)
	run.sendSnapshot("third", 30)
	require.NoError(t, run.commitUpTo(30))
	requireLatestValue(t, store, "third")
	summary, err := (&CreateJob{Store: store}).loadCheckedSummary(t.Context())
	require.NoError(t, err)
	require.Equal(t, 3, summary.FileCount)
}

func TestBaseSupersedesEarlierChangeOfKeptSegment(t *testing.T) {
	store := newMemoryStore()
	run := startScriptedRun(t, newModelCluster(1), store)
	run.sendSnapshot("first", 10)
	run.sendChange("second", 20)
	require.NoError(t, run.addChanges([]changestream.Change{{Record: changestream.Record{Key: []byte("of a range that is ahead")}, Time: 50}}))
	require.NoError(t, run.commitUpTo(20))
	run.sendChange("third", 30)
	require.NoError(t, run.commitUpTo(50))
	_, err := Prune(t.Context(), store, Identities{}, Recipients{}, time.UnixMilli(40), new(Progress))
	require.NoError(t, err)
	requireLatestValue(t, store, "third")
}

func TestEarlierRunCannotCommitAfterTakeover(t *testing.T) {
	cluster, store := newModelCluster(1), newMemoryStore()
	earlier := startScriptedRun(t, cluster, store)
	earlier.sendSnapshot("old", 10)
	later := startScriptedRun(t, cluster, store)
	later.sendSnapshot("new", 20)
	require.NoError(t, later.commitUpTo(20))
	require.ErrorIs(t, earlier.commitUpTo(30), errFenced)
	requireLatestValue(t, store, "new")
}
