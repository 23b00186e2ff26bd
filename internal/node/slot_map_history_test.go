package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/datadir"
)

func TestSlotMapHistoryIsCompleteOnlyAfterAnUnbrokenChainOfStops(t *testing.T) {
	self := topology.Node{ID: 1, Name: "a-0", Site: "a", PeerAddress: "a:1", ClientAddress: "a:2", AdminAddress: "a:3"}
	neighbor := topology.Node{ID: 2, Name: "a-1", Site: "a", PeerAddress: "b:1", ClientAddress: "b:2", AdminAddress: "b:3"}
	newCluster := func(version topology.ClusterVersion, nodes ...topology.Node) *topology.Cluster {
		cluster, err := topology.NewCluster(4, 1, []topology.Site{{Name: "a", Region: "a", IsVoter: true}}, nodes)
		require.NoError(t, err)
		cluster.ClusterVersion = version
		return cluster
	}
	startProcess := func(s *server) *slotMapHistory {
		s.announcedClusterID.Store(0)
		s.mayHaveMissedSlotMap.Store(false)
		s.processID += "+"
		history, err := s.takeSlotMapHistory()
		require.NoError(t, err)
		require.False(t, history.isComplete(), "the configuration is not confirmed")
		history.checkInheritance()
		return history
	}
	// runWithChanges runs a process that adopts each of clusters, with a version that is higher by versionStep.
	runWithChanges := func(s *server, versionStep uint64, clusters ...*topology.Cluster) {
		history := startProcess(s)
		for _, cluster := range clusters {
			next := *cluster
			next.Version = s.GetCluster().Version + versionStep
			s.checkConfigurationChange(&next)
			s.cluster.Store(&next)
		}
		history.saveRecord([]int{1, 3})
	}
	for name, c := range map[string]struct {
		changeNode func(s *server)
		isComplete bool
	}{
		"one stop":         {func(*server) {}, true},
		"two stops":        {func(s *server) { startProcess(s).saveRecord([]int{1, 3}) }, true},
		"crash":            {func(s *server) { startProcess(s) }, false},
		"crash, then stop": {func(s *server) { startProcess(s); startProcess(s).saveRecord([]int{1, 3}) }, false},
		"reboot":           {func(s *server) { s.options.RuntimeDirectory = t.TempDir() }, false},
		"declared restore": {func(s *server) { s.options.IsRestored = true }, false},
		"other holders":    {func(s *server) { s.cluster.Store(newCluster(topology.ClusterVersion10, self, neighbor)) }, false},
		"missed change":    {func(s *server) { s.GetCluster().Version++ }, false},
		"reversed change": {func(s *server) {
			runWithChanges(s, 1, newCluster(topology.ClusterVersion10, self, neighbor), s.GetCluster())
		}, false},
		"skipped version":  {func(s *server) { runWithChanges(s, 2, s.GetCluster()) }, false},
		"unrelated change": {func(s *server) { runWithChanges(s, 1, s.GetCluster()) }, true},
		"earlier cluster version": {func(s *server) {
			s.GetCluster().ClusterVersion = topology.ClusterVersion9
			startProcess(s).saveRecord([]int{1, 3})
		}, false},
		"old data directory": {func(s *server) {
			path := s.listSlotMapRecordPaths()[0]
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			startProcess(s).saveRecord([]int{1, 3})
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}, false},
	} {
		cluster := newCluster(topology.ClusterVersion10, self)
		s := &server{self: self, options: Options{Config: &config.Config{Cluster: cluster}, RuntimeDirectory: t.TempDir()}}
		var err error
		s.directory, err = datadir.Open(t.TempDir(), datadir.Options{NodeID: 1, NodeName: self.Name, DeploymentID: 1, RuntimeDirectory: s.options.RuntimeDirectory})
		require.NoError(t, err)
		require.NoError(t, s.directory.SetClusterID(1))
		s.cluster.Store(cluster)
		first := startProcess(s)
		s.announcedClusterID.Store(1)
		first.saveRecord([]int{1, 3})

		c.changeNode(s)
		last := startProcess(s)
		if require.Equal(t, c.isComplete, last.isComplete(), name); c.isComplete {
			require.Equal(t, []int{1, 3}, last.inherited.Ranges, name)
		}
		require.NoError(t, s.directory.Close())
	}
}
