package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestCutIncludesRenewalAtLeaderOfEarlierRelease(t *testing.T) {
	store := newMemoryStore()
	run := startScriptedRun(t, newModelCluster(1), store)
	run.sendSnapshot("first", 10)
	require.NoError(t, run.addChanges([]changestream.Change{
		{Record: newExpiringRecord("hold", "1", 30), Time: 20},
		{Record: newExpiringRecord("hold", "1", 0), Time: 50}, // A PERSIST at time 29, without RenewedDeadline.
	}))
	require.NoError(t, run.commitUpTo(50))
	job := newModelCluster(1).newRestoreJob(store, nil)
	job.Time, job.Match = time.UnixMilli(40), "hold"
	report, _ := runRestore(t, job)
	assert.EqualValues(knownissue.ExpectFailure(t, "cuts-at-earlier-release"), 1, report.Created)
}
