package node

import (
	"context"
	"math/rand/v2"

	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/slotmap"
)

// reapplyAddressChange applies the file's new addresses again after each automatic move that lacks them. The peers that have
// such a move send to the old address, so this node gets no lease, and can learn of the move only from an admin port.
func (s *server) reapplyAddressChange(ctx context.Context) {
	base, edited := s.GetCluster(), s.options.Config.Cluster
	if base.HasStandbys() && base.OperatorRank == 0 && base.IsNewerThan(edited) && s.slotMonitor.GetHealth() >= slotmap.Unleased {
		base = s.fetchNewerCluster(ctx, base)
	}
	// ApplyMove accepts only automatic successors of the file, so never the configuration of a recovery that this node has missed.
	moved, err := base.ApplyMove(edited, s.self.ID)
	if err != nil || moved == base || base.OperatorRank == 0 {
		return
	}
	s.logger.Warn("an automatic voter move lacks this node's new address, so it adopts every address in the configuration file again", "version", moved.Version)
	s.callShards(func(engine *replica.Engine) { engine.SetCluster(moved) })
	for _, id := range moved.ListCandidateVoters(command.LocateMembershipKey(moved)) {
		if id != s.self.ID {
			s.sendConfiguration(id)
		}
	}
}

// fetchNewerCluster returns the configuration of a random candidate voter if that is newer than own, and otherwise own.
func (s *server) fetchNewerCluster(ctx context.Context, own *topology.Cluster) *topology.Cluster {
	candidates := own.ListCandidateVoters(command.LocateMembershipKey(own))
	peer := own.GetNode(candidates[rand.IntN(len(candidates))])
	fetched, err := membership.QueryCluster(ctx, peer, s.getConnector())
	if err != nil || !fetched.IsNewerThan(own) {
		return own
	}
	state := membership.QueryStatuses(ctx, []topology.Node{*peer}, s.getConnector())[peer.ID]
	if state == nil || state.ClusterID != topology.FormatID(s.directory.GetClusterID()) {
		return own
	}
	return fetched
}
