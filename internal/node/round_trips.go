package node

import (
	"cmp"
	"context"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/engine/replica"
)

const (
	probeInterval = 100 * time.Millisecond
	// minProbeReplyCount leaves enough samples after those that waited for the connection, and have its setup in their time.
	minProbeReplyCount = 15
)

func (s *server) startRoundTripRoute() (func() error, error) {
	s.adminRoutes = append(s.adminRoutes, admin.NewJSONRoute("GET "+admin.RoundTripsPath, s.measureRoundTrips))
	return nil, nil
}

// measureRoundTrips probes two nodes of each other site, and keeps the minimum, which excludes queueing delay.
func (s *server) measureRoundTrips(ctx context.Context, _ struct{}) (admin.RoundTrips, error) {
	ctx, cancel := context.WithTimeout(ctx, admin.MaxProbeDuration)
	defer cancel()
	cluster, roundTrips, replyCounts := s.GetCluster(), admin.RoundTrips{}, map[string]int{}
	for isComplete := false; !isComplete && retry.Sleep(ctx, probeInterval) == nil; {
		isComplete = true
		s.callShards(func(engine *replica.Engine) {
			if engine != s.getEngines().GetEngine(0) {
				return
			}
			for _, site := range cluster.Sites {
				if site.Name == s.self.Site || replyCounts[site.Name] >= minProbeReplyCount {
					continue
				}
				nodes, hasReply := cluster.GetSiteNodes(site.Name), false
				for _, id := range nodes[:min(len(nodes), 2)] {
					if sampleMs := float64(engine.ProbeRoundTrip(id).Microseconds()) / 1000; sampleMs > 0 {
						roundTrips[site.Name], hasReply = min(cmp.Or(roundTrips[site.Name], sampleMs), sampleMs), true
					}
				}
				if isComplete = false; hasReply {
					replyCounts[site.Name]++
				}
			}
		})
	}
	return roundTrips, nil
}
