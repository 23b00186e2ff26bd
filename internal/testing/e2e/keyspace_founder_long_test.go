//go:build long

package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/storage/datadir"
)

// restartFounders takes the steps of keyspace create itself, so that two of the three voters stop between being named and storing their logs.
func restartFounders(t *testing.T, stopNode func(*recoveryCluster, context.Context, string) error) *recoveryCluster {
	c := &recoveryCluster{startRegions(t, devcluster.Options{}), t}
	nodes := c.newRecoveryClient()
	distributeCluster := func(next *topology.Cluster, err error) {
		require.NoError(t, err)
		nodes.Cluster = next.StampAfter(nodes.Cluster, time.Now())
		require.NoError(t, nodes.DistributeCluster())
	}
	keyspace := topology.Keyspace{Name: "cards", Prefix: "card:", Sites: indiaSites, VoterSites: indiaSites}
	distributeCluster(nodes.Cluster.ReservePrefix(keyspace, "reservation"))
	distributeCluster(nodes.Cluster.EnforceReservation(nodes.Cluster))
	var founders []string
	for _, state := range nodes.CollectStatuses() {
		founders = append(founders, state.ProcessID)
	}
	require.Len(t, founders, len(nodes.Cluster.Nodes))
	c.applyToNodes(func(ctx context.Context, name string) error { return stopNode(c, ctx, name) }, "chennai-0", "delhi-0")
	distributeCluster(nodes.Cluster.AddKeyspace(keyspace, nodes.Cluster, founders))
	c.applyToNodes(c.StartNode, "chennai-0", "delhi-0")
	return c
}

func TestKeyspaceServesAfterItsFoundersReboot(t *testing.T) {
	t.Parallel()
	c := restartFounders(t, (*recoveryCluster).powerOffNode)
	c.writeCards("mumbai-0", "frozen")
	waitUntil(t, func() error { return c.readKeys("delhi-0", "card:", "frozen") })
}

func TestFoundersWithEmptiedLogsCreateNoInitialLog(t *testing.T) {
	t.Parallel()
	c := restartFounders(t, func(c *recoveryCluster, ctx context.Context, name string) error {
		return errors.Join(c.KillNode(ctx, name), os.RemoveAll(filepath.Join(c.getNode(name).DataDirectory, datadir.LogName)))
	})
	waitUntilBlocked := func() {
		waitUntil(t, func() error {
			_, err := c.runPipeline("delhi-0", "SET", "card:", "frozen")
			return checkErrorText(err, "empty or older disks")
		})
	}
	waitUntilBlocked()
	c.applyToNodes(c.KillNode, "chennai-0", "delhi-0") // The next start finds the emptied logs intact.
	c.applyToNodes(c.StartNode, "chennai-0", "delhi-0")
	waitUntilBlocked()
}
