package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
)

const supervisionInterval = time.Second

// supervisionState is what the node's membership.Supervisor has reported.
type supervisionState struct {
	moveCount atomic.Uint64
	obstacle  atomic.Pointer[moveObstacle]
}

// moveObstacle holds for one configuration. A move that another node has written first thus shows as none.
type moveObstacle struct {
	configurationID topology.ConfigurationID
	reason          string
}

// superviseVoters runs a membership.Supervisor while this node votes on the record's range in a cluster with standbys.
func (s *server) superviseVoters(ctx context.Context) {
	var supervisor *membership.Supervisor
	runPeriodically(ctx, supervisionInterval, func() {
		cluster := s.GetCluster()
		if !cluster.HasStandbys() || !cluster.ClusterVersion.SupportsStandbys() || !slices.Contains(cluster.GetVoters(command.LocateMembershipKey(cluster)), s.self.ID) {
			supervisor = nil
			s.supervision.obstacle.Store(nil)
			return
		}
		if supervisor == nil {
			supervisor = &membership.Supervisor{Nodes: localMembership{s}}
		}
		report, isPolled := supervisor.Poll(ctx, cluster, s.settings.getSettings().GetStandbyDelay(s.options.Config.StandbyDelay), time.Now())
		if isPolled {
			s.supervision.obstacle.Store(&moveObstacle{cluster.GetID(), report.Obstacle})
		}
		if report.Move != (membership.VoterMove{}) {
			s.supervision.moveCount.Add(1)
			s.logger.Warn("moved a voter role automatically", "from", report.Move.From, "to", report.Move.To)
		}
	})
}

func (s *server) describeStandbys(cluster *topology.Cluster) status.Standbys {
	result := status.Standbys{AutomaticVoterMoveCount: s.supervision.moveCount.Load()}
	if obstacle := s.supervision.obstacle.Load(); obstacle != nil && obstacle.configurationID == cluster.GetID() {
		result.VoterMoveObstacle = obstacle.reason
	}
	for _, site := range cluster.Sites {
		if site.Name == s.self.Site {
			result.ReplacedSite = site.ReplacedSite
		}
		if site.ReplacedSite != "" {
			result.ReplacedSiteCount++
		} else if site.IsStandby {
			result.UnusedStandbyCount++
		}
	}
	return result
}
