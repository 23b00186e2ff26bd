//go:build long

package e2e

import (
	"context"
	"encoding/json"
	"os/exec"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

func TestProxyIsLinearizableAndFailsNoCheckThroughFaults(t *testing.T) {
	cluster, keys := startScannedCluster(t, 3, "copies_per_site=2")
	ctx, address := t.Context(), startProxy(t, cluster.GetConfigPath(), "--site=b")
	var group errgroup.Group
	var output []byte
	group.Go(func() (err error) {
		bench := exec.CommandContext(ctx, executable, "bench", "--data-dir", cluster.Directory, "--proxy=b="+address,
			"--direct", "--control=0", "--keys=300", "--reads=3000", "--writes=200", "--warm-up=0s", "--duration=12s", "--json")
		bench.Stderr = t.Output()
		output, err = bench.Output()
		return err
	})
	injectFault := func(start, end func(context.Context, string) error, name string, duration time.Duration) {
		time.Sleep(2 * duration)
		require.NoError(t, start(ctx, name))
		time.Sleep(duration)
		require.NoError(t, end(ctx, name))
	}
	injectFault(cluster.KillNode, cluster.StartNode, "b-0", time.Second)
	injectFault(cluster.PauseNode, cluster.ResumeNode, "b-1", 1500*time.Millisecond)
	for range 4 {
		injectFault(cluster.PauseNode, cluster.ResumeNode, "b-2", 300*time.Millisecond)
	}
	require.NoError(t, group.Wait())
	var report struct{ Total workload.Outcomes }
	require.NoError(t, json.Unmarshal(output, &report))
	require.Zero(t, report.Total.ViolationCount)
	require.Zero(t, report.Total.RefusedCheckCount+report.Total.UnknownCheckCount)

	require.NoError(t, cluster.PartitionSites(ctx, "b"))
	setValue(t, connectToNode(t, cluster, "a-0"), keys[0], "frozen")
	client := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: 10 * time.Second})
	defer client.Close()
	require.Equal(t, "frozen", client.Get(ctx, keys[0]).Val())
	setValue(t, client, keys[0], "open")
}
