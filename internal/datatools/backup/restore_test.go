package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/datatools/bulk"
)

// runRestore returns the report, without its time and outcomes, and the text of the outcomes.
func runRestore(t *testing.T, job *RestoreJob) (counts RestoreReport, outcomes []string) {
	t.Helper()
	job.ReportOutcome = func(outcome KeyOutcome) error {
		outcomes = append(outcomes, outcome.String())
		return nil
	}
	report, err := job.Run(t.Context())
	require.NoError(t, err)
	require.Len(t, report.Outcomes, len(outcomes))
	_, err = json.Marshal(report)
	require.NoError(t, err)
	report.Time, report.Outcomes = counts.Time, nil
	return *report, outcomes
}

func TestDryRunListsWhatOverwriteChanges(t *testing.T) {
	cluster, store := newModelCluster(2), newMemoryStore()
	cluster.setValues("c:deleted", "1", "c:changed", "1", "c:equal", "1", "c:expiring", "1", "other", "1")
	cluster.createBackup(t, store)
	cluster.setValues("c:deleted", "", "c:changed", "2", "c:added\n", "2", "other", "2")
	cluster.writeRecord(changestream.Record{Key: []byte("c:expiring"), Value: []byte("1"), ExpiresAt: 1e9, Exists: true})

	job := cluster.newRestoreJob(store, t.FailNow)
	job.Match, job.Overwrites = "c:*", false
	_, err := job.Run(t.Context())
	require.ErrorContains(t, err, "pass --overwrite")

	job.IsDryRun = true
	counts, outcomes := runRestore(t, job)
	require.Equal(t, RestoreReport{IsDryRun: true, Created: 1, Replaced: 2, Deleted: 1, Unchanged: 1}, counts)
	require.ElementsMatch(t, []string{`create "c:deleted" = "1"`, `replace "c:changed" = "1"`, `replace "c:expiring" = "1"`, `delete "c:added\n"`}, outcomes)

	job = cluster.newRestoreJob(store, nil)
	job.Match = "c:*"
	counts, _ = runRestore(t, job)
	require.Equal(t, RestoreReport{Created: 1, Replaced: 2, Deleted: 1, Unchanged: 1}, counts)
	cluster.requireValues(t, "c:deleted", "1", "c:changed", "1", "c:equal", "1", "c:expiring", "1", "other", "2")
}

func TestRestoreKeepsWritesMadeAfterItBegan(t *testing.T) {
	for _, purgesTombstones := range []bool{false, true} {
		cluster, store := newModelCluster(1), newMemoryStore()
		cluster.setValues("untouched", "old", "rewritten", "old", "recreated", "old", "deleted", "old")
		cluster.createBackup(t, store)
		cluster.setValues("untouched", "", "rewritten", "bad", "recreated", "", "deleted", "bad", "added", "bad")
		counts, outcomes := runRestore(t, cluster.newRestoreJob(store, func() {
			cluster.setValues("rewritten", "bad", "recreated", "new", "added", "new", "deleted", "")
			if cluster.mutex.Lock(); purgesTombstones {
				cluster.tombstoneFloor = cluster.getLastIndex()
			}
			cluster.mutex.Unlock()
		}))
		require.Equal(t, RestoreReport{Created: 1, Skipped: 4}, counts)
		require.Subset(t, outcomes, []string{`skip "deleted": deleted after the restore began`, `skip "added": written after the restore began`})
		cluster.requireValues(t, "untouched", "old", "rewritten", "bad", "recreated", "new", "added", "new")
	}
}

func TestRestoreStopsWhenItCannotFollowDeletions(t *testing.T) {
	cluster, store := newModelCluster(1), newMemoryStore()
	cluster.createBackup(t, store)
	job := cluster.newRestoreJob(store, nil)
	job.ConnectWriter = func(ctx context.Context) (bulk.Submitter, error) {
		cluster.mutex.Lock()
		cluster.term++
		cluster.mutex.Unlock()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	_, err := job.Run(t.Context())
	require.ErrorIs(t, err, changestream.ErrHistoryReplaced)
}

func TestRestoreRefusesStartOfReplacedHistory(t *testing.T) {
	cluster, store := newModelCluster(1), newMemoryStore()
	cluster.createBackup(t, store)
	job := cluster.newRestoreJob(store, t.FailNow)
	job.Start, _ = cluster.GetCurrentCursor(t.Context())
	cluster.term++
	_, err := job.Run(t.Context())
	require.ErrorIs(t, err, changestream.ErrHistoryReplaced)
}

func TestRestoreOmitsKeysThatHaveExpiredSince(t *testing.T) {
	source, target, store := newModelCluster(1), newModelCluster(1), newMemoryStore()
	source.writeRecord(changestream.Record{Key: []byte("expired"), Value: []byte("1"), ExpiresAt: 1e8, Exists: true})
	source.writeRecord(changestream.Record{Key: []byte("valid"), Value: []byte("1"), ExpiresAt: 3e8, Exists: true})
	source.createBackup(t, store)
	target.now = 2e8
	counts, _ := runRestore(t, target.newRestoreJob(store, nil))
	require.Equal(t, RestoreReport{Created: 1}, counts)
	require.Equal(t, map[string]modelValue{"valid": {"1", 3e8}}, target.getValues(target.now, 0))
}

func TestRestoreStaysWithinKeyPatterns(t *testing.T) {
	cluster, store := newModelCluster(1), newMemoryStore()
	cluster.setValues("a:1", "old", "b:1", "old")
	cluster.keyPatterns = []string{"a:*"}
	cluster.createBackup(t, store)
	cluster.setValues("a:1", "new", "a:2", "new", "b:1", "new")

	cluster.keyPatterns = []string{"b:*"}
	_, err := cluster.newRestoreJob(store, t.FailNow).Run(t.Context())
	require.ErrorContains(t, err, `no permission for key "a:1"`)

	cluster.keyPatterns = nil
	runRestore(t, cluster.newRestoreJob(store, nil))
	cluster.requireValues(t, "a:1", "old", "b:1", "new")
}

func TestRestoreTakesExpiryAsWriteAtItsDeadline(t *testing.T) {
	cluster, store := newModelCluster(1), newMemoryStore()
	cluster.setValues("early-stored", "old", "early-deleted", "old", "late", "old", "rewritten", "old")
	cluster.createBackup(t, store)
	for key, expiresAt := range map[string]changestream.Time{"early-stored": 1e8, "early-deleted": 1e8, "late": 3e8} {
		cluster.writeRecord(newExpiringRecord(key, "old", expiresAt))
	}
	cluster.setValues("rewritten", "wrong")
	cluster.setTime(2e8)
	counts, _ := runRestore(t, cluster.newRestoreJob(store, func() {
		cluster.appendChange(changestream.Change{Record: changestream.Record{Key: []byte("early-deleted")}, ChangeDeadlines: changestream.ChangeDeadlines{ExpiredAt: 1e8}})
		cluster.writeRecord(newExpiringRecord("rewritten", "new", 3e8))
		cluster.setTime(4e8)
	}))
	require.Equal(t, RestoreReport{Created: 2, Skipped: 2}, counts)
	cluster.requireValues(t, "early-stored", "old", "early-deleted", "old")
}

// For a value of 16 bytes, XXH3 adds its seed to a constant that it XORs into the input.
func TestRestoreDistinguishesChangeOfValueAndDeadline(t *testing.T) {
	const keyCount, bitCount = 256, 4
	cluster, store := newModelCluster(1), newMemoryStore()
	for index := range keyCount {
		cluster.writeRecord(newExpiringRecord(fmt.Sprint(index), string(make([]byte, 16)), changestream.Time(1e9+index/(bitCount*bitCount))))
	}
	cluster.createBackup(t, store)
	for index := range keyCount {
		value := make([]byte, 16)
		value[8] = 1<<(1+index%bitCount) - 1
		value[0] = value[8] ^ (1<<(1+index/bitCount%bitCount) - 1)
		cluster.writeRecord(newExpiringRecord(fmt.Sprint(index), string(value), changestream.Time(1e9+1+index/(bitCount*bitCount))))
	}
	counts, _ := runRestore(t, cluster.newRestoreJob(store, nil))
	require.Equal(t, RestoreReport{Replaced: keyCount}, counts)
}

// recoveredCluster has a forced recovery that its readers do not notice.
type recoveredCluster struct {
	*modelCluster
	epoch lineage.Epoch
}

func (c *recoveredCluster) GetCurrentCursor(ctx context.Context) (*changestream.Cursor, error) {
	cursor, err := c.modelCluster.GetCurrentCursor(ctx)
	cursor.Ranges[1].Term = c.epoch.GetFirstTerm()
	return cursor, err
}

func TestRestoreFailsAfterForcedRecovery(t *testing.T) {
	cluster, store := &recoveredCluster{modelCluster: newModelCluster(2)}, newMemoryStore()
	cluster.createBackup(t, store)
	job := cluster.newRestoreJob(store, func() { cluster.epoch++ })
	job.Cluster = cluster
	_, err := job.Run(t.Context())
	require.ErrorContains(t, err, "range 1 has had a forced recovery")
}

// staggeredCluster calls betweenRanges after it has taken the position of range 0, and before those of the others.
type staggeredCluster struct {
	*modelCluster
	betweenRanges func()
}

func (c staggeredCluster) GetCurrentCursor(ctx context.Context) (*changestream.Cursor, error) {
	early, _ := c.modelCluster.GetCurrentCursor(ctx)
	c.betweenRanges()
	cursor, err := c.modelCluster.GetCurrentCursor(ctx)
	cursor.Ranges[0] = early.Ranges[0]
	return cursor, err
}

func TestReportedStartFollowsEveryWriteThatRestoreUndoes(t *testing.T) {
	cluster, store := newModelCluster(2), newMemoryStore()
	cluster.createBackup(t, store)
	var writeTime, reportedTime changestream.Time
	job := cluster.newRestoreJob(store, nil)
	job.Cluster = staggeredCluster{cluster, sync.OnceFunc(func() { writeTime = cluster.setValues("a", "1") })}
	job.ReportStart = func(_ *changestream.Cursor, currentTime changestream.Time) error {
		reportedTime = currentTime
		return nil
	}
	runRestore(t, job)
	cluster.requireValues(t)
	require.GreaterOrEqual(t, reportedTime, writeTime)
}

func TestDryRunOfResumedRestoreMatchesRealRun(t *testing.T) {
	cluster, store := newModelCluster(2), newMemoryStore()
	cluster.setValues("missing", "old", "wrong", "old", "restored", "old", "rewritten", "old", "recreated", "old", "deleted", "old")
	cluster.createBackup(t, store)
	cluster.setValues("missing", "", "wrong", "bad", "restored", "bad", "recreated", "", "extra", "bad")
	start, _ := cluster.GetCurrentCursor(t.Context())
	cluster.setValues("restored", "old", "rewritten", "new", "recreated", "new", "deleted", "", "added", "new")
	for _, isDryRun := range []bool{true, false} {
		job := cluster.newRestoreJob(store, nil)
		job.Start, job.IsDryRun = start, isDryRun
		counts, outcomes := runRestore(t, job)
		require.Equal(t, RestoreReport{IsDryRun: isDryRun, Created: 1, Replaced: 1, Deleted: 1, Unchanged: 1, Skipped: 4}, counts)
		require.Subset(t, outcomes, []string{`skip "deleted": deleted after the restore began`, `skip "added": written after the restore began`})
	}
}

// The real run will begin later, and so undo that write.
func TestDryRunOfNewRestoreListsConcurrentWrite(t *testing.T) {
	cluster, store := newModelCluster(1), newMemoryStore()
	cluster.setValues("deleted", "old")
	cluster.createBackup(t, store)
	job := cluster.newRestoreJob(store, t.FailNow)
	job.IsDryRun, job.ReportStart = true, func(*changestream.Cursor, changestream.Time) error {
		cluster.setValues("deleted", "", "added", "new")
		return nil
	}
	counts, _ := runRestore(t, job)
	require.Equal(t, RestoreReport{IsDryRun: true, Created: 1, Deleted: 1}, counts)
}
