package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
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

// writeDuringPause sets "freeze" to "new" while d-0 is paused, and resumes d-0 once the caller's read waits in its socket.
func writeDuringPause(t *testing.T, cluster *devcluster.Cluster) {
	t.Helper()
	ctx := t.Context()
	require.NoError(t, cluster.PauseNode(ctx, "d-0"))
	require.NoError(t, cluster.PartitionSites(ctx, "d")) // No voter's message reveals the pause.
	setValue(t, connectToNode(t, cluster, "a-0"), "freeze", "new")
	resumed := make(chan error)
	time.AfterFunc(100*time.Millisecond, func() { resumed <- cluster.ResumeNode(context.WithoutCancel(ctx), "d-0") })
	t.Cleanup(func() { assert.NoError(t, <-resumed) })
}

func TestClockBoundPreventsStaleReadAfterMachinePause(t *testing.T) {
	cluster, ctx := startPausableCluster(t), t.Context()
	reader := connectToNode(t, cluster, "d-0").Conn()
	sample, err := reader.Do(ctx, "CLIENT", "CLOCK").Int64Slice()
	require.NoError(t, err)
	sampledAt := time.Now()
	writeDuringPause(t, cluster)
	pipeline := reader.Pipeline()
	pipeline.Do(ctx, "CLIENT", "CLOCK", sample[0], sample[1]+int64(float64(time.Since(sampledAt).Microseconds())*(1-clock.MaxDrift)))
	read := pipeline.Get(ctx, "freeze")
	_, _ = pipeline.Exec(ctx) // The read has the error.
	require.Regexp(t, "^(CLUSTERDOWN|TRYAGAIN)", read.Err(), "the read returned %q", read.Val())
	require.NoError(t, cluster.HealNetwork(ctx))
	requireValue(t, reader, "freeze", "new")
}
