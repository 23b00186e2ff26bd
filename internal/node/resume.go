package node

import (
	"context"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// isFirstReadyVoter selects the voter of the record's range that continues a change, so that one node polls the others.
func (s *server) isFirstReadyVoter(ctx context.Context) bool {
	cluster := s.GetCluster()
	voters := cluster.GetVoters(command.LocateMembershipKey(cluster))
	ownIndex := slices.Index(voters, s.self.ID)
	if ownIndex < 0 {
		return false
	}
	for _, id := range voters[:ownIndex] {
		if state := membership.QueryStatuses(ctx, []topology.Node{*cluster.GetNode(id)}, s.getConnector())[id]; state != nil && state.CheckReady() == nil {
			return false
		}
	}
	return true
}

// localMembership implements membership.Nodes inside a node.
type localMembership struct{ server *server }

func (m localMembership) ReadRecord(ctx context.Context) (*membership.Record, error) {
	record, _, err := m.server.readMembership(ctx)
	return record, err
}

func (m localMembership) WriteRecord(ctx context.Context, next *membership.Record) error {
	m.server.logger.Info("changing the membership without a command", "revision", next.Revision)
	return m.server.writeMembership(ctx, next)
}

func (m localMembership) ListCopies(ctx context.Context, cluster *topology.Cluster) map[topology.NodeID][]forcedrecovery.Copy {
	return membership.QueryCopies(ctx, cluster, m.server.getConnector())
}

func (m localMembership) CollectStatuses(ctx context.Context, nodes []topology.Node) membership.Statuses {
	return membership.QueryStatuses(ctx, nodes, m.server.getConnector())
}

func (m localMembership) ReadCluster(ctx context.Context, node *topology.Node) (*topology.Cluster, error) {
	return membership.QueryCluster(ctx, node, m.server.getConnector())
}
