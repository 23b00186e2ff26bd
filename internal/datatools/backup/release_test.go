package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

type mixedCluster struct {
	*modelCluster
	hasEarlierRelease atomic.Bool
}

func (c *mixedCluster) CheckReleases(context.Context) error {
	if c.hasEarlierRelease.Load() {
		return changestream.ErrEarlierRelease
	}
	return nil
}

func TestEarlierReleaseAllowsBackupButNoRestore(t *testing.T) {
	cluster, store := &mixedCluster{modelCluster: newModelCluster(2)}, newMemoryStore()
	cluster.hasEarlierRelease.Store(true)
	cluster.setValues("a", "1")
	var warnings []string
	create := cluster.newCreateJob(store)
	create.Cluster, create.ReportWarning = cluster, func(message string) { warnings = append(warnings, message) }
	_, err := create.Run(t.Context())
	require.NoError(t, err)
	assert.Len(t, warnings, 1)

	cluster.setValues("a", "2")
	job := cluster.newRestoreJob(store, nil)
	job.Cluster = cluster
	_, err = job.Run(t.Context())
	require.ErrorIs(t, err, changestream.ErrEarlierRelease)
	require.True(t, IsRefusal(err))
	cluster.requireValues(t, "a", "2")

	cluster.hasEarlierRelease.Store(false)
	runRestore(t, job)
	cluster.requireValues(t, "a", "1")
}

func TestRestoreFailsAfterDowngrade(t *testing.T) {
	cluster, store := &mixedCluster{modelCluster: newModelCluster(2)}, newMemoryStore()
	cluster.createBackup(t, store)
	job := cluster.newRestoreJob(store, func() { cluster.hasEarlierRelease.Store(true) })
	job.Cluster = cluster
	_, err := job.Run(t.Context())
	require.ErrorIs(t, err, changestream.ErrEarlierRelease)
}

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
