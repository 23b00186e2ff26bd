package node

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// A reader asks only the nodes that run during its read to retain the change history. A node that was added, has lost its
// disk or was down then adopts the retention of its site and, in a voter site, that of the other voter sites.

const (
	retentionPath = "/changes/v1/retention"
	// retentionRetryInterval applies until a peer has answered, and doubles up to retentionPollInterval.
	retentionPollInterval, retentionRetryInterval = time.Minute, 100 * time.Millisecond
	retentionPeersPerSite                         = 2
)

type retentionReply struct {
	Remaining time.Duration `json:"remaining_ns"`
}

func (s *server) getRetention(context.Context, struct{}) (retentionReply, error) {
	return retentionReply{max(time.Until(s.changes.archive.GetRetentionDeadline()), 0)}, nil
}

// listRetentionPeers returns the oldest other nodes of the sites whose retention self shares.
func listRetentionPeers(cluster *topology.Cluster, self *topology.Node) (peers []*topology.Node) {
	for _, site := range cluster.Sites {
		votesInSameKeyspace := slices.ContainsFunc(cluster.Keyspaces, func(keyspace topology.Keyspace) bool {
			return slices.Contains(keyspace.VoterSites, site.Name) && slices.Contains(keyspace.VoterSites, self.Site)
		})
		if site.Name != self.Site && (!site.IsVoter || !cluster.FindSite(self.Site).IsVoter) && !votesInSameKeyspace {
			continue
		}
		ids := slices.DeleteFunc(slices.Sorted(slices.Values(cluster.GetSiteNodes(site.Name))), func(id topology.NodeID) bool { return id == self.ID })
		for _, id := range ids[:min(len(ids), retentionPeersPerSite)] {
			peers = append(peers, cluster.GetNode(id))
		}
	}
	return peers
}

func (s *server) followPeerRetention(ctx context.Context) {
	s.changes.archive.SetUndecided(true)
	for interval := retentionRetryInterval; ; {
		if retry.Sleep(ctx, interval) != nil {
			return
		}
		if reply, err := (changeSource{s}).DescribeCluster(); err == nil {
			if interval = min(2*interval, retentionPollInterval); s.adoptPeerRetention(ctx, reply.Cluster) {
				interval = retentionPollInterval
				s.changes.archive.SetUndecided(false)
			}
		}
	}
}

// adoptPeerRetention reports whether a peer has answered, or there is none.
func (s *server) adoptPeerRetention(ctx context.Context, cluster *topology.Cluster) bool {
	self := cluster.GetNode(s.self.ID)
	if self == nil {
		return false
	}
	var requests sync.WaitGroup
	var hasAnswer atomic.Bool
	peers := listRetentionPeers(cluster, self)
	for _, peer := range peers {
		requests.Go(func() {
			var reply retentionReply
			requestedAt := time.Now() // Counting from the reply, nodes would extend each other's retention for ever.
			if admin.NewNodeClient(s.credentials, s.options.Config.DeploymentID, peer).Call(ctx, http.MethodGet, retentionPath, nil, &reply) != nil {
				return
			}
			if hasAnswer.Store(true); reply.Remaining <= retentionPollInterval { // An export's retention concerns only its own nodes.
				return
			}
			if err := s.changes.archive.ExtendRetention(requestedAt.Add(min(reply.Remaining, changelog.MaxRetention))); err != nil {
				s.logger.Warn("extending the retention of the change history failed", "error", err)
			}
		})
	}
	requests.Wait()
	return hasAnswer.Load() || len(peers) == 0
}
