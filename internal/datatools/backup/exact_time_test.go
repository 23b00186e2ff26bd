package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/objectstore"
)

func clearFirstExactTime(t *testing.T, store objectstore.Store) {
	_, err := updateManifest(t.Context(), store, func(m *manifest) error { m.FirstExactTime = 0; return nil })
	require.NoError(t, err)
}

func TestRestoreReportsThatAnUnrecordedRenewalMayBeMissing(t *testing.T) {
	store := newMemoryStore()
	run := startScriptedRun(t, newModelCluster(1), store)
	run.sendSnapshot("first", 10)
	require.NoError(t, run.addChanges([]changestream.Change{
		{Record: newExpiringRecord("hold", "1", 30), Time: 20},
		{Record: newExpiringRecord("hold", "1", 0), Time: 50}, // At release 15a9483, a PERSIST at time 29 or a SET at time 45.
	}))
	require.NoError(t, run.commitUpTo(50))
	clearFirstExactTime(t, store)
	job := newModelCluster(1).newRestoreJob(store, nil)
	job.Time, job.Match = time.UnixMilli(40), "hold"
	report, _ := runRestore(t, job)
	require.Equal(t, RestoreReport{MayOmitRenewals: true}, report)
}

func TestContinuedBackupOfAnEarlierReleaseIsExactFromThatRun(t *testing.T) {
	cluster, store := newModelCluster(2), newMemoryStore()
	cluster.setValues("a", "1")
	cluster.createBackup(t, store)
	clearFirstExactTime(t, store)
	earlier, err := loadManifest(t.Context(), store)
	require.NoError(t, err)
	cluster.setValues("a", "2")
	cluster.createBackup(t, store)
	for target, expected := range map[time.Time]bool{earlier.Windows[0].To: true, {}: false} {
		job := newModelCluster(2).newRestoreJob(store, nil)
		job.Time = target
		report, _ := runRestore(t, job)
		require.Equal(t, RestoreReport{Created: 1, MayOmitRenewals: expected}, report)
	}
}
