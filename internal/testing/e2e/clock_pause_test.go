package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/client"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// startPausableCluster gives d-0 clocks that stop while it is paused, and lets it read the value "old" of the key "freeze".
func startPausableCluster(t *testing.T) *devcluster.Cluster {
	t.Helper()
	cluster, ctx := startClockCluster(t), t.Context()
	require.NoError(t, cluster.KillNode(ctx, "d-0"))
	require.NoError(t, cluster.SetPausingClock(ctx, "d-0", true))
	require.NoError(t, cluster.StartNode(ctx, "d-0"))
	waitUntil(t, func() error { return cluster.WaitUntilReady(ctx) })
	setValue(t, connectToNode(t, cluster, "d-0"), "freeze", "old")
	return cluster
}

// writeDuringPause sets "freeze" to "new" while d-0 is paused, and resumes d-0 inside a partition.
func writeDuringPause(t *testing.T, cluster *devcluster.Cluster) {
	t.Helper()
	ctx := t.Context()
	require.NoError(t, cluster.PauseNode(ctx, "d-0"))
	require.NoError(t, cluster.PartitionSites(ctx, "d")) // No voter's message reveals the pause.
	setValue(t, connectToNode(t, cluster, "a-0"), "freeze", "new")
	require.NoError(t, cluster.ResumeNode(ctx, "d-0"))
}

func TestGoClientReadsNoStaleValueAfterMachinePause(t *testing.T) {
	cluster, ctx := startPausableCluster(t), t.Context()
	reader, err := client.Connect(ctx, client.Options{ConfigPath: cluster.GetConfigPath(), Site: "d"})
	require.NoError(t, err)
	defer reader.Close()
	readFreeze := func() string {
		var value []byte
		waitUntil(t, func() (err error) {
			value, err = reader.Get(ctx, "freeze")
			return err
		})
		return string(value)
	}
	require.Equal(t, "old", readFreeze())
	writeDuringPause(t, cluster)
	require.Equal(t, "new", readFreeze())
}
