package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A full cluster accepts deletions, and refuses the other writes until they have freed space.
func TestRestoreDeletesBeforeItCreates(t *testing.T) {
	cluster, store := newModelCluster(1), newMemoryStore()
	cluster.setValues("card", "frozen")
	cluster.createBackup(t, store)
	cluster.setValues("card", "", "surplus", "1")
	startIndex := len(cluster.log)
	runRestore(t, cluster.newRestoreJob(store, nil))
	require.Equal(t, "surplus", string(cluster.log[startIndex].Key))
	cluster.requireValues(t, "card", "frozen")
}
