package node

import (
	"context"
	"slices"

	"leasekv/internal/membership"
	"leasekv/internal/replica"
	"leasekv/internal/topology"
)

// fetchMissedConfiguration lets a node rejoin whose peers have all been replaced, so that it refuses every ID that could send it
// the configuration. While no majority answers, each attempt asks the admin port of one peer. A replacement with that peer's name
// has a certificate that this node already trusts.
func (s *server) fetchMissedConfiguration(ctx context.Context, attemptNumber int) {
	held := s.GetCluster()
	if !s.IsReady() || s.isRemoved.Load() || len(held.Nodes) < 2 || s.getConfirmation() == replica.Confirmed {
		return
	}
	peers := slices.DeleteFunc(slices.Clone(held.Nodes), func(node topology.Node) bool { return node.ID == s.self.ID })
	peer := peers[(int(s.self.ID)+attemptNumber)%len(peers)]
	state := membership.QueryStatuses(ctx, []topology.Node{peer}, s.getConnector())[peer.ID]
	if state == nil || state.ClusterID != topology.FormatID(s.directory.GetClusterID()) || state.ConfigurationID.Rank <= held.GetID().Rank {
		return
	}
	if state.CheckReady() != nil || state.LeasedRangeCount == 0 {
		return // A recovery can abandon a configuration of a higher rank. Leases show that a majority still uses it.
	}
	cluster, err := membership.QueryCluster(ctx, &peer, s.getConnector())
	if err != nil || cluster.GetID() != state.ConfigurationID || cluster.GetNode(peer.ID) != nil {
		return
	}
	if self := cluster.GetNode(s.self.ID); self != nil && self.Name == s.self.Name {
		s.callShards(func(engine *replica.Engine) { engine.SetCluster(cluster) })
	}
}
