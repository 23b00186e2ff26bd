//go:build long

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

func TestChangeStreamFollowsMembershipChanges(t *testing.T) {
	d := startDeployment(t, []string{"a", "b", "c"})
	access, err := security.LoadClientAccess(d.loadConfig().CredentialsDirectory, security.ApplicationUserName)
	require.NoError(t, err)
	c := startChainChecker(t, changestream.Options{Config: d.loadConfig(), Access: access, Site: "a"}, d.connectToNode("b-0"))
	d.changeMembership([]string{"a-1"}, "node", "add", "a-1", "--site=a", d.allocateHost())
	c.requireProgress()
	d.changeMembership(nil, "node", "remove", "a-0")
	c.requireProgress()
}

func TestChangeStreamReportsAHistoryThatARecoveryHasReplaced(t *testing.T) {
	c := startRecoveryCluster(t, devcluster.Options{Topology: writeLowLatencyTopology(t), Settings: []string{"lease_period=1s"}})
	configuration, err := config.Load(c.GetConfigPath())
	require.NoError(t, err)
	client, err := changestream.Connect(t.Context(), changestream.Options{Config: configuration, Site: "sydney"})
	require.NoError(t, err)
	require.NoError(t, c.PartitionSites(t.Context(), "london", "singapore"))
	c.writeCards("sydney-0", "stolen")
	cursor, err := client.GetCurrentCursor(t.Context())
	require.NoError(t, err)
	lostNodes := append([]string{"sydney-0", "tokyo-0", "johannesburg-0"}, world8Voters[:3]...)
	c.applyToNodes(c.eraseDisk, lostNodes...)
	require.NoError(t, c.HealNetwork(t.Context()))
	c.applyToNodes(c.StartNode, lostNodes...)
	c.requireBlocked("a majority of the voters has empty or older disks")
	c.runTool("recover", "--accept-data-loss")
	c.requireKeys("card:", "active")
	for _, acceptsSnapshots := range []bool{false, true} {
		err := client.Read(t.Context(), changestream.ReadOptions{Cursor: cursor, AcceptsSnapshots: acceptsSnapshots}, changestream.Consumer{})
		require.ErrorIs(t, err, changestream.ErrHistoryReplaced)
	}
}
