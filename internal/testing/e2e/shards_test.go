package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/config"
)

func (d *deployment) setShardCount(shardCount int) {
	path := filepath.Join(d.directory, "cluster.toml")
	file, err := config.ReadFile(path)
	require.NoError(d.t, err)
	file.ShardCount = shardCount
	require.NoError(d.t, file.Write(path))
}

func (d *deployment) requireShardCount(expected int) {
	d.waitUntilReady()
	configuration := d.loadConfig()
	for _, node := range configuration.Cluster.Nodes {
		client, err := admin.NewToolConnector(configuration)(&node)
		require.NoError(d.t, err)
		state, err := client.GetStatus(d.t.Context())
		require.NoError(d.t, err)
		require.Equal(d.t, expected, state.ShardCount, node.Name)
		require.Equal(d.t, configuration.Cluster.RangeCount, state.RangeCount, node.Name)
		require.Zero(d.t, state.RejectedMessageCount, node.Name)
	}
}

func TestEmptyNodeAdoptsShardCountAndRestartChangesIt(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, []string{"a", "b", "c"})
	keys := d.writeKeys("a-0", 200)

	d.setShardCount(0)
	dataDirectory := filepath.Join(d.directory, fmt.Sprint("data-", d.processes["c-0"].id))
	d.stopNode("c-0", syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(dataDirectory))
	d.startNode("c-0")
	d.requireShardCount(testShardCount)
	d.requireKeys("c-0", keys)

	d.setShardCount(testShardCount + 1)
	for _, name := range []string{"a-0", "b-0", "c-0"} {
		d.stopNode(name, syscall.SIGKILL)
		d.startNode(name)
	}
	d.requireShardCount(testShardCount + 1)
	d.requireKeys("b-0", keys)
}
