package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
)

func TestRestoreChangesOnlyKeysThatBothSidesCover(t *testing.T) {
	global, india := changestream.KeyspaceName{Name: "global"}, changestream.KeyspaceName{Name: "india", Prefix: "in:"}
	onlyGlobal := changestream.Coverage{Keyspace: global, Omitted: []changestream.KeyspaceName{india}}
	onlyIndia := changestream.Coverage{Keyspace: india, Omitted: []changestream.KeyspaceName{global}}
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
	cluster.setValues("in:card", "saved")
	cluster.createBackup(t, store)
	cluster.setValues("in:card", "")
	cluster.coverage = changestream.Coverage{Keyspace: changestream.KeyspaceName{Name: "india", Prefix: "in:"}}
	job := cluster.newRestoreJob(store, nil)
	_, err := job.Run(t.Context())
	require.ErrorContains(t, err, "omit --overwrite")
	job = cluster.newRestoreJob(store, nil)
	job.Overwrites = false
	runRestore(t, job)
	cluster.requireValues(t, "in:card", "saved")
}
