package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
)

// slowCursorCluster advances the time by a second after it has taken each cursor.
type slowCursorCluster struct{ *modelCluster }

func (c slowCursorCluster) GetCurrentCursor(ctx context.Context) (*changestream.Cursor, error) {
	cursor, err := c.modelCluster.GetCurrentCursor(ctx)
	c.setTime(cursor.GetCompleteTime() + 1000)
	return cursor, err
}

func TestOnlyExpiryAfterReportedStartIsWrite(t *testing.T) {
	const now, beganAt = 1e8, 1e8 + 1002 // Each cursor also takes a millisecond.
	for _, isResumed := range []bool{false, true} {
		cluster, store := newModelCluster(1), newMemoryStore()
		cluster.setValues("before", "old", "after", "old")
		cluster.writeRecord(newExpiringRecord("expired-in-backup", "old", beganAt))
		cluster.createBackup(t, store)
		cluster.setValues("expired-in-backup", "new")
		cluster.writeRecord(newExpiringRecord("before", "new", beganAt))
		cluster.writeRecord(newExpiringRecord("after", "new", beganAt+1))
		cluster.setTime(now)

		job := cluster.newRestoreJob(store, nil)
		job.Cluster = slowCursorCluster{cluster}
		job.ReportStart = func(start *changestream.Cursor, reportedTime changestream.Time) error {
			require.EqualValues(t, beganAt, reportedTime)
			if isResumed && job.Start == nil {
				job.Start, job.BeganAt = start, reportedTime
				return errInjected
			}
			return nil
		}
		if isResumed {
			_, err := job.Run(t.Context())
			require.ErrorIs(t, err, errInjected)
			job.IsDryRun = true // The cluster has not deleted the expired keys yet.
			counts, _ := runRestore(t, job)
			require.Equal(t, RestoreReport{IsDryRun: true, Created: 1, Deleted: 1, Skipped: 1}, counts)
			job.IsDryRun = false
		}
		counts, _ := runRestore(t, job)
		require.Equal(t, RestoreReport{Created: 1, Deleted: 1, Skipped: 1}, counts)
		cluster.requireValues(t, "before", "old")
	}
}
