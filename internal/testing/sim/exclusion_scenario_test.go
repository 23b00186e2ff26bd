package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// exclusionScenarios require that the voters exclude the holders that cannot keep up, and only those.
var exclusionScenarios = []scenario{
	{"lagging-holder-is-excluded-with-its-grants", 3, 2, nil, func(s *simulation) {
		s.stallFeeds(4)
		s.requireExclusion(4, "network", true)
		s.requireExclusion(5, "", true)
		s.requireSuccess(s.startWrite(4, 0))
		s.healLinks()
		s.repeatWrites(1, 3*s.leasePeriod)
		s.requireExclusion(4, "", true)
	}},
	{"waiting-read-is-forwarded-once-the-feed-is-late", 3, 2, nil, func(s *simulation) {
		s.dropFeed(4)
		s.requireSuccess(s.startWrite(1, 0))
		s.requireSuccess(s.startCommand(s.getNode(4).process, s.slots[len(s.slots)-1], step{kind: getStep}))
	}},
	{"forwarded-read-uses-the-feed-if-that-is-sooner", 3, 2, nil, func(s *simulation) {
		s.dropMessages(allNodes, nodeIDs{4}, transport.RequestChannel)
		s.delayFeed(s.getNode(4), s.leasePeriod, time.Hour)
		s.requireSuccess(s.startWrite(1, 0))
		s.runFor(s.leasePeriod / 2)
		s.requireSuccess(s.startCommand(s.getNode(4).process, s.slots[len(s.slots)-1], step{kind: getStep}))
	}},
	{"late-acknowledgements-end-the-grants", 3, 2, nil, func(s *simulation) {
		s.addSiteRoundTrip(s.getNode(4).site, 120*time.Millisecond, time.Hour)
		s.stallFeeds(4)
		s.runFor(7 * s.leasePeriod)
		s.requireExclusion(4, "network", false)
		s.requireWriteWithin(1, 60*time.Millisecond)
	}},
	{"distant-holder-is-excluded", 3, 2, nil, func(s *simulation) {
		// A majority of the voters stays within the longest round trip.
		s.addSiteRoundTrip(s.getNode(4).site, 420*time.Millisecond, time.Hour)
		s.addPathDelay(3, 4, 130*time.Millisecond)
		s.runFor(s.leasePeriod * 3 / 2)
		s.requireExclusion(4, "round_trip", false)
		s.runFor(7 * s.leasePeriod)
		s.requireExclusion(4, "round_trip", false)
		s.requireWriteWithin(1, 60*time.Millisecond)
	}},
	{"one-long-path-ends-only-its-grants", 3, 2, nil, func(s *simulation) {
		s.addPathDelay(3, 4, 510*time.Millisecond)
		s.runFor(6 * s.leasePeriod)
		s.requireExclusion(4, "", true)
		for _, peer := range s.getNode(3).process.engine.GetStatus().Peers {
			if peer.Site == s.getNode(4).site && peer.IsGranted {
				s.failf("exclusion", "node 3 grants over a round trip of %.0f ms", peer.RoundTripMs)
			}
		}
	}},
	{"distant-voter-excludes-no-other-voter", 3, 3, nil, func(s *simulation) {
		// Node 1 stays impaired after its pauses, so node 2 is the only healthy voter that node 3 measures.
		s.requireExclusionCount(1, 1)
		s.runFor(2 * s.leasePeriod)
		s.addSiteRoundTrip(s.getNode(2).site, 550*time.Millisecond, time.Hour)
		s.runFor(2 * s.leasePeriod)
		s.requireExclusion(2, "round_trip", false)
		s.requireExclusion(3, "", true)
	}},
	{"isolated-voter-does-not-exclude-itself", 3, 2, nil, func(s *simulation) {
		s.dropMessages(nodeIDs{3}, allNodes, transport.RaftChannel, transport.FeedChannel)
		s.requireSuccess(s.startWrite(1, 0))
		s.runFor(s.leasePeriod / 20)
		s.isolateNode(3)
		s.runFor(2 * s.leasePeriod)
		if count := s.getNode(3).process.engine.GetStatus().ExclusionCount; count != 0 {
			s.failf("exclusion", "node 3 has an ExclusionCount of %d, expected 0", count)
		}
	}},
	{"interrupted-outage-is-no-long-round-trip", 3, 2, nil, func(s *simulation) {
		// The replies that arrive between the two stalls are a second late.
		for _, duration := range []time.Duration{time.Second, 1200 * time.Millisecond} {
			s.addLinkFault(duration, linkFault{isStalled: true, isAffected: func(from, to *node, _ transport.Channel) bool { return from.id == 4 || to.id == 4 }})
			s.runFor(duration + time.Millisecond)
		}
		s.runFor(s.leasePeriod / 2)
		if count := s.getNode(4).process.engine.GetStatus().ExclusionCount; count != 0 {
			s.failf("exclusion", "node 4 has an ExclusionCount of %d, expected 0", count)
		}
	}},
	{"holder-with-steal-is-excluded", 3, 3, nil, func(s *simulation) {
		s.stealCPUTime(s.getNode(4), 0.6, 5*s.leasePeriod)
		s.runFor(4 * s.leasePeriod)
		s.requireExclusion(4, "cpu", false)
		s.requireWriteWithin(1, 60*time.Millisecond)
		s.runFor(5 * s.leasePeriod)
		s.requireExclusion(4, "", true)
	}},
	{"steal-that-the-median-holder-shares-excludes-nobody", 3, 3, nil, func(s *simulation) {
		for _, n := range s.nodes {
			s.stealCPUTime(n, chooseValue(n.id == 4, 0.5, 0.3), 5*s.leasePeriod)
		}
		s.runFor(5 * s.leasePeriod)
		if count := s.getNode(4).process.engine.GetStatus().ExclusionCount; count != 0 {
			s.failf("exclusion", "node 4 has an ExclusionCount of %d, expected 0", count)
		}
	}},
	{"common-lag-excludes-nobody", 3, 3, nil, func(s *simulation) {
		s.stallFeeds(4, 5, 6)
		for _, id := range (nodeIDs{4, 5, 6}) {
			s.requireExclusion(id, "", true)
		}
	}},
	{"short-common-lag-ends-no-exclusion-of-a-holder-that-is-far-behind", 3, 5, nil, func(s *simulation) {
		s.stallFeeds(4)
		s.requireExclusion(4, "network", true)
		for _, n := range s.nodes[4:] {
			s.delayFeed(n, s.leasePeriod*2/5, s.leasePeriod/2)
		}
		for range 20 {
			s.startWrite(1, 0)
			s.runFor(s.leasePeriod / 20)
			s.requireExclusion(4, "network", true)
		}
	}},
	{"relapse-extends-the-exclusion", 3, 2, nil, func(s *simulation) {
		for range 5 {
			s.stallMessages(s.leasePeriod, allNodes, nodeIDs{4}, transport.FeedChannel)
			s.repeatWrites(1, s.leasePeriod*5/2)
		}
		if count := s.getNode(4).process.engine.GetStatus().ExclusionCount; count != 2 {
			s.failf("exclusion", "five stalls of its feed have excluded node 4 %d times, expected 2", count)
		}
	}},
}

// stallFeeds returns once the holders have lacked a released entry for a lease period.
func (s *simulation) stallFeeds(holders ...topology.NodeID) {
	for _, id := range holders {
		s.dropFeed(id)
	}
	s.requireSuccess(s.startWrite(1, 0))
	s.runFor(s.leasePeriod)
}

// addPathDelay lengthens the round trip between two nodes.
func (s *simulation) addPathDelay(first, second topology.NodeID, roundTrip time.Duration) {
	s.addLinkFault(time.Hour, linkFault{delay: roundTrip / 2, isAffected: func(from, to *node, _ transport.Channel) bool {
		return from.id == first && to.id == second || from.id == second && to.id == first
	}})
}

// requireExclusion takes an empty expectedCause for a node that is ready.
func (s *simulation) requireExclusion(id topology.NodeID, expectedCause string, expectsLease bool) {
	status := s.getNode(id).process.engine.GetStatus()
	if hasLease := status.LeasedRangeCount > 0; status.ExclusionCause != expectedCause || status.IsReady != (expectedCause == "") || hasLease != expectsLease {
		s.failf("exclusion", "node %d has cause %q, isReady %v and hasLease %v; expected cause %q and hasLease %v",
			id, status.ExclusionCause, status.IsReady, hasLease, expectedCause, expectsLease)
	}
}
