package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
)

var (
	global, india = changestream.KeyspaceName{Name: "global"}, changestream.KeyspaceName{Name: "india", Prefix: "in:"}
	onlyGlobal    = changestream.Coverage{Keyspace: global, Omitted: []changestream.KeyspaceName{india}}
	onlyIndia     = changestream.Coverage{Keyspace: india, Omitted: []changestream.KeyspaceName{global}}
)

func TestRestoreChangesOnlyKeysThatBothSidesCover(t *testing.T) {
	for name, c := range map[string]struct {
		source, target changestream.Coverage
		// The values of the keys "card" and "in:card" after the restore, or none if it is refused.
		expectedValues []string
	}{
		"all keys into the region": {changestream.Coverage{}, onlyIndia, []string{"live", "saved"}},
		"all keys into the rest":   {changestream.Coverage{}, onlyGlobal, []string{"saved", "live"}},
		"the rest into all keys":   {onlyGlobal, changestream.Coverage{}, []string{"saved", "live"}},
		"the region into all keys": {onlyIndia, changestream.Coverage{}, []string{"live", "saved"}},
		"the rest into the region": {onlyGlobal, onlyIndia, nil},
		"the region into the rest": {onlyIndia, onlyGlobal, nil},
	} {
		source, target, store := newModelCluster(1), newModelCluster(1), newMemoryStore()
		source.coverage, target.coverage, target.id = c.source, c.target, source.id+1
		for _, key := range []string{"card", "in:card"} {
			if target.setValues(key, "live"); c.source.HasKey([]byte(key)) {
				source.setValues(key, "saved")
			}
		}
		require.Equal(t, c.source, source.createBackup(t, store).Coverage, name)
		job := target.newRestoreJob(store, nil)
		if job.IsKeyspaceNamed = true; c.expectedValues == nil {
			_, err := job.Run(t.Context())
			require.ErrorContains(t, err, "has no key of keyspace", name)
			continue
		}
		runRestore(t, job)
		target.requireValues(t, "card", c.expectedValues[0], "in:card", c.expectedValues[1])
	}
}

func TestBackupFromBeforeKeyspaceFillsItButDeletesNothing(t *testing.T) {
	cluster, store := newModelCluster(1), newMemoryStore()
	cluster.setValues("in:card", "saved", "in:changed", "saved")
	cluster.createBackup(t, store)
	cluster.setValues("in:card", "", "in:changed", "")
	cluster.coverage = onlyIndia
	job := cluster.newRestoreJob(store, nil)
	_, err := job.Run(t.Context())
	require.ErrorContains(t, err, "omit --overwrite")
	job.Start, _ = cluster.GetCurrentCursor(t.Context()) // As after a run that failed before it had read the backup.
	_, err = job.Run(t.Context())
	require.ErrorContains(t, err, "omit --overwrite")
	cluster.setValues("in:changed", "live", "in:new", "live")
	job = cluster.newRestoreJob(store, nil)
	job.Overwrites = false
	report, _ := runRestore(t, job)
	require.Equal(t, []int64{1, 1}, []int64{report.Created, report.Skipped})
	cluster.requireValues(t, "in:card", "saved", "in:changed", "live", "in:new", "live")
}

func TestKeyspaceIsOmittedOnlyAtTimesWithoutItsKeys(t *testing.T) {
	source, store := newModelCluster(1), newMemoryStore()
	source.createBackup(t, store)
	earlierTime := source.setValues("card", "saved", "in:card", "saved").ConvertToTime()
	source.setValues("in:card", "")
	source.coverage = onlyGlobal
	laterTime := source.setValues("card", "later").ConvertToTime()
	source.createBackup(t, store)
	for name, c := range map[string]struct {
		time                  time.Time
		target                changestream.Coverage
		overwrites            bool
		expectedValues        []string
		expectedOmitted       []changestream.KeyspaceName
		expectedDeletionCount int64
		expectedErr           string
	}{
		"before, into all keys":       {time: earlierTime, overwrites: true, expectedValues: []string{"card", "saved", "in:card", "saved"}, expectedDeletionCount: 1},
		"before, into the region":     {time: earlierTime, target: onlyIndia, overwrites: true, expectedValues: []string{"in:card", "saved"}, expectedDeletionCount: 1},
		"before, without --overwrite": {time: earlierTime, expectedErr: "the cluster has a matching key"},
		"after, into all keys":        {time: laterTime, overwrites: true, expectedValues: []string{"card", "later", "in:other", "live"}, expectedOmitted: onlyGlobal.Omitted},
		"after, without --overwrite":  {time: laterTime, expectedValues: []string{"card", "later", "in:other", "live"}, expectedOmitted: onlyGlobal.Omitted},
		"after, into the region":      {time: laterTime, target: onlyIndia, overwrites: true, expectedErr: "has no key of keyspace india"},
	} {
		t.Run(name, func(t *testing.T) {
			target := newModelCluster(1)
			target.coverage, target.id = c.target, source.id+1
			target.setValues("in:other", "live")
			job := target.newRestoreJob(store, nil)
			job.Time, job.Overwrites = c.time, c.overwrites
			report, err := job.Run(t.Context())
			if c.expectedErr != "" {
				require.ErrorContains(t, err, c.expectedErr)
				require.True(t, IsRefusal(err))
				target.requireValues(t, "in:other", "live")
				return
			}
			require.NoError(t, err)
			target.requireValues(t, c.expectedValues...)
			require.Equal(t, c.expectedDeletionCount, report.Deleted)
			require.Equal(t, c.expectedOmitted, report.OmittedKeyspaces)
		})
	}
}

func TestRestoreFailsIfAKeyspaceIsCreatedMeanwhile(t *testing.T) {
	cluster, store := newModelCluster(1), newMemoryStore()
	cluster.setValues("in:card", "active")
	cluster.createBackup(t, store)
	cluster.setValues("in:card", "")
	cluster.isUpgradeUnfinished.Store(true) // The upgrade ends during the restore too.
	_, err := cluster.newRestoreJob(store, func() {
		cluster.isUpgradeUnfinished.Store(false)
		cluster.coverageMutex.Lock()
		defer cluster.coverageMutex.Unlock()
		cluster.coverage = onlyGlobal
	}).Run(t.Context())
	require.ErrorContains(t, err, `keyspace india (prefix "in:") was created`)
	cluster.requireValues(t)
}
