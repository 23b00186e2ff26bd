package slotmonitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// leasedNode has every lease, and is excluded from one keyspace. Only the voters of that keyspace have confirmed its configuration.
type leasedNode struct {
	cluster  *topology.Cluster
	excluded topology.KeyspaceID
}

func (n leasedNode) GetCluster() *topology.Cluster                        { return n.cluster }
func (leasedNode) IsReady() bool                                          { return true }
func (leasedNode) HasLease(topology.RangeID) bool                         { return true }
func (n leasedNode) IsExcluded(id topology.KeyspaceID) bool               { return id == n.excluded }
func (n leasedNode) IsConfigurationConfirmed(id topology.KeyspaceID) bool { return id == n.excluded }

func TestExclusionConcernsOnlyItsKeyspace(t *testing.T) {
	self := topology.Node{ID: 1, Name: "paris-0", Site: "paris", ClientAddress: "paris:1", PeerAddress: "paris:2", AdminAddress: "paris:3"}
	cluster, err := topology.NewCluster(4, 1, []topology.Site{{Name: "paris", Region: "eu", IsVoter: true}}, []topology.Node{self})
	require.NoError(t, err)
	cluster, err = cluster.WithKeyspaces([]topology.Keyspace{{Name: "eu", Prefix: "eu:", Sites: []string{"paris"}}})
	require.NoError(t, err)
	for _, excluded := range cluster.ListKeyspaceIDs() {
		node, monitor := leasedNode{cluster, excluded}, new(Monitor)
		u := &updater{monitor: monitor, options: Options{Node: node, Self: self}, peers: peerMonitors{}, health: slotmap.HealthMonitor{HasLease: node.HasLease}}
		u.updateSlotMap(t.Context())
		require.False(t, monitor.GetSlotMap().CanServeKeyspace(excluded))
		require.True(t, monitor.GetSlotMap().CanServeKeyspace(1-excluded))
		require.Equal(t, []topology.KeyspaceID{1 - excluded}, monitor.GetSlotMap().UnconfirmedKeyspaces)
	}
}
