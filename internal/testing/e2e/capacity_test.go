package e2e

import (
	"fmt"
	"net"
	"os/exec"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// TestNodeSurvivesItsLimits fills the index while idle clients hold every file descriptor that they can get.
func TestNodeSurvivesItsLimits(t *testing.T) {
	const fileLimit = 256
	node, client := startSmallNode(t, fileLimit)
	setValue(t, client, "card", "ok")
	for range 2 * fileLimit {
		connection, err := net.Dial("tcp", node.ClientAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
	}

	fillIndex(t, client)
	setValue(t, client, "card", "frozen")
	requireValue(t, client, "card", "frozen")
	waitUntil(t, func() error { return client.Del(t.Context(), "{0}0").Err() })
	answer, err := admin.NewClient(node.AdminAddress).GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, status.CapacityExhausted, answer.Shortage.Kind)
	require.GreaterOrEqual(t, answer.IndexUsageRatio, 1.0)
}

// startSmallNode starts a cluster of one node, with a memory_limit of 64 MiB and fileLimit file descriptors.
func startSmallNode(t *testing.T, fileLimit int) (topology.Node, *redis.Client) {
	d := newDeployment(t)
	d.runTool("init", "--site=a:a:127.0.0.1", "--ranges=4", fmt.Sprint("--base-port=", findBasePort()),
		"--insecure", "--clock=none", "--set=memory_limit=64MiB")
	node := d.loadConfig().Cluster.Nodes[0]
	command := exec.Command("sh", "-c", fmt.Sprint("ulimit -n ", fileLimit, ` && exec "$0" serve --node=a-0 --data-dir=data --runtime-dir=runtime 2>nodes.log`), executable)
	command.Dir = d.directory
	require.NoError(t, command.Start())
	d.processes[node.Name] = &nodeProcess{id: node.ID, command: command}
	d.runTool("bootstrap")
	d.waitUntilReady()
	return node, d.connectToNode(node.Name)
}

// fillIndex adds keys until the node answers OOM.
func fillIndex(t *testing.T, client *redis.Client) {
	const batchKeyCount = 1000
	var err error
	for batchIndex := 0; err == nil; batchIndex++ {
		require.Less(t, batchIndex, 650, "the index has no limit")
		var arguments []any
		for index := range batchKeyCount {
			arguments = append(arguments, fmt.Sprintf("{%d}%d", batchIndex, index), 1)
		}
		waitUntil(t, func() error { // Only a batch that took effect counts toward the limit.
			err = client.MSet(t.Context(), arguments...).Err()
			if redis.HasErrorPrefix(err, "TRYAGAIN") || redis.HasErrorPrefix(err, "UNCERTAIN") {
				return err
			}
			return nil
		})
	}
	require.ErrorContains(t, err, "OOM the command would add data, but node a-0 is out of index memory")
}
