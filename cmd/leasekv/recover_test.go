package main

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestDestroyedNodeMustBeSilent(t *testing.T) {
	var state admin.Status
	state.Name, state.Peers = "london-0", []status.Peer{{Name: "tokyo-0"}, {Name: "ashburn-0", IsLive: true}}
	statuses := map[topology.NodeID]admin.Status{1: state}
	require.NoError(t, checkPeersAreSilent(statuses, []string{"tokyo-0"}))
	require.ErrorContains(t, checkPeersAreSilent(statuses, []string{"tokyo-0", "ashburn-0"}), "ashburn-0, from which node london-0")
}

func TestRefusalWithoutNonVoterSitesNamesReasonAndFlag(t *testing.T) {
	report := recoveryReport{MissingNodes: []string{"tokyo-0"}, Ranges: []forcedrecovery.Plan{{MissingNodes: []topology.NodeID{3}, NeedsEveryVoter: true}}}
	require.Regexp(t, "no non-voter site.*start tokyo-0.*--destroyed", report.describeRefusal())
}

func TestRecoveryKeepsNewerFileOfConcurrentCommand(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, runArguments(t, "init", "--insecure", "--config", path))
	initial, err := config.Load(path)
	require.NoError(t, err)
	fetched, newest := *initial.Cluster, *initial.Cluster
	fetched.Version, newest.Version = initial.Cluster.Version+1, initial.Cluster.Version+2
	require.NoError(t, config.WriteForCluster(path, initial, &newest))

	run := recoveryRun{recoverCommand: &recoverCommand{ConfigPath: path}, client: &admin.RecoveryClient{Cluster: &fetched}, textOutput: io.Discard}
	require.NoError(t, run.updateFiles(initial, initial.Cluster.Nodes))
	written, err := config.Load(path)
	require.NoError(t, err)
	require.Equal(t, newest.Version, written.Cluster.Version)
}

func TestReplacedNodeIsDeclaredDestroyedByItsID(t *testing.T) {
	node := nodeHost{"host", defaultClientPort}.buildNode("a-0")
	node.ID, node.Site = 1, "a"
	cluster, err := topology.NewCluster(1, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}}, []topology.Node{node})
	require.NoError(t, err)
	node.ID = 2
	cluster, err = cluster.ReplaceNode(1, node)
	require.NoError(t, err)
	for text, expected := range map[string]topology.NodeID{"1": 1, "2": 0, "3": 0, "-1": 0, "a": 0} {
		require.Equal(t, expected, findRemovedNode(cluster, text), text)
	}
	cluster, err = cluster.RemoveDestroyedNodes([]topology.NodeID{1}, nil)
	require.NoError(t, err)
	node.ID = 3
	cluster, err = cluster.ReplaceNode(2, node)
	require.NoError(t, err)
	stored, err := topology.Decode(cluster.Encode())
	require.NoError(t, err)
	require.Equal(t, []topology.NodeID{1}, stored.DestroyedNodeIDs)
}
