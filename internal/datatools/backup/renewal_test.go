package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
)

func TestCutIncludesRenewalOfPassedDeadline(t *testing.T) {
	store := newMemoryStore()
	run := startScriptedRun(t, newModelCluster(1), store)
	run.sendSnapshot("first", 10)
	for _, change := range []changestream.Change{
		{Record: newExpiringRecord("hold", "1", 30), Time: 20},
		{Record: newTestRecord("before the renewal"), Time: 40},
		{Record: newExpiringRecord("hold", "1", 0), Time: 50, ChangeDeadlines: changestream.ChangeDeadlines{RenewedExpiration: 30}},
		{Record: newTestRecord("after the renewal"), Time: 50},
	} {
		require.NoError(t, run.addChanges([]changestream.Change{change}))
		require.NoError(t, run.commitUpTo(change.GetCutTime()-1))
	}
	require.NoError(t, run.commitUpTo(50))
	requireCut := func(cutTime int64, expected string) {
		t.Helper()
		target := newModelCluster(1)
		job := target.newRestoreJob(store, nil)
		job.Time = time.UnixMilli(cutTime)
		runRestore(t, job)
		target.requireValues(t, "hold", "1", "k", expected)
	}
	for _, cutoff := range []int64{10, 30, 35, 45} {
		_, err := Prune(t.Context(), store, Identities{}, Recipients{}, time.UnixMilli(cutoff), new(Progress))
		require.NoError(t, err)
		requireCut(max(cutoff, 30), "before the renewal")
		requireCut(49, "before the renewal")
		requireCut(50, "after the renewal")
	}
}

func TestWindowEndsAtSettledTime(t *testing.T) {
	var m manifest
	m.appendSegments([]segment{{Kind: kindSnapshot, LastTime: 10}}, &changestream.Cursor{Ranges: []changestream.RangeCursor{{CompleteTime: 50}}, SettlingLag: 20})
	require.Equal(t, changestream.Time(30), convertTime(m.Windows[0].To))
}
