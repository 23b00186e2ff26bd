package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// useLongGrants makes a grant last over a second, and every delay negligible.
func useLongGrants(chosen *settings) {
	chosen.leasePeriod, chosen.diskLatency = 8*time.Second, time.Microsecond
	chosen.minLatency, chosen.maxLatency = 10*time.Microsecond, 10*time.Microsecond
}

var leaseScenarios = []scenario{
	{"fast-voter-clock", 1, 1, func(chosen *settings) { useLongGrants(chosen); chosen.leasePeriod *= 3 }, func(s *simulation) {
		// A drift applies to the whole uptime, so both nodes restart with theirs.
		for index, drift := range []float64{clock.MaxDrift, 0} {
			s.restartNode(s.nodes[index], time.Millisecond)
			s.nodes[index].drift = drift
		}
		s.waitUntilServing()
		s.checkWrites()
		s.isolateNode(2)
		s.runFor(time.Second) // The grant's age is now reported, which makes the release as early as it can be.
		s.repeatWrites(1, time.Second)
	}},
	{"voter-restarts-during-lease", 1, 1, useLongGrants, func(s *simulation) {
		s.isolateNode(2)
		s.crashNode(s.getNode(1))
		s.startNode(s.getNode(1))
		for range 8 {
			s.runFor(100 * time.Millisecond)
			s.startWrite(1, 0)
		}
		s.runFor(time.Second)
	}},
	{"follower-restarts-during-lease", 3, 1, func(chosen *settings) {
		// The distance makes the lease of node 4 outlast that of the follower's old process, which writes also wait for.
		useLongGrants(chosen)
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue(max(from, to) == 3, 300*time.Millisecond, 10*time.Microsecond)
		}
	}, func(s *simulation) {
		s.dropMessages(nodeIDs{1}, nodeIDs{4})
		s.runFor(2 * time.Second)
		s.isolateNode(4)
		// No age exceeds the elapsed time, so the origin of the new process's clock must precede the grant.
		for isOriginEarly := false; !isOriginEarly; isOriginEarly = s.getNode(2).process.clockOrigin > s.leasePeriod {
			s.crashNode(s.getNode(2))
			s.startNode(s.getNode(2))
		}
		for range 30 {
			s.runFor(50 * time.Millisecond)
			s.startWrite(1, 0)
		}
		s.runFor(time.Second)
	}},
	{"replaced-process-still-reads", 1, 1, useLongGrants, func(s *simulation) {
		old := s.getNode(2).process
		s.restoreDisk(2, s.backUpDisk(2))
		for range 20 {
			s.startWrite(1, 0)
			s.runFor(50 * time.Millisecond)
			s.probeReads(old)
		}
	}},
	{"removed-holder-misses-feed", 1, 1, func(chosen *settings) { useLongGrants(chosen); chosen.rangeCount, chosen.slotCount = 2, 2 }, func(s *simulation) {
		s.dropFeed(2)
		s.applyConfiguration(s.cluster.Sites, append(slices.Clone(s.cluster.Nodes), s.createNode(s.getNode(2).site)))
		s.runFor(time.Second)
		s.isolateNode(2)
		s.repeatWrites(1, time.Second)
	}},
	// The second holder answers the leader's pause check, which would otherwise outlast the longer grant.
	{"shortened-grant-misses-feed", 1, 2, useLongGrants, func(s *simulation) {
		s.addLinkFault(time.Hour, linkFault{delay: 400 * time.Millisecond, isAffected: func(_, _ *node, _ transport.Channel) bool { return true }})
		hasLongGrant := func() bool { return s.getNode(2).process.engine.GetStatus().GrantDurationMs > 1500 }
		s.runUntil(hasLongGrant)
		s.runFor(3 * time.Second)
		s.healLinks()
		s.dropFeed(2)
		s.runUntil(func() bool { return !hasLongGrant() })
		s.runFor(time.Second)
		s.isolateNode(2)
		s.repeatWrites(1, time.Second)
	}},
	{"voter-changes-miss-feed", 3, 3, nil, func(s *simulation) {
		sites := slices.Clone(s.cluster.Sites)
		sites[3].IsVoter, sites[4].IsVoter = true, true
		s.dropFeed(6)
		s.applyConfiguration(sites, s.cluster.Nodes)
		s.runFor(5 * time.Second)
		s.dropMessages(nodeIDs{1, 2, 6}, nodeIDs{3, 4, 5})
		s.repeatWrites(3, 2*time.Second)
	}},
	{"replaced-suffix", 3, 1, nil, func(s *simulation) {
		// Node 1 announces entries for another key, which no other voter gets.
		s.dropMessages(nodeIDs{1}, nodeIDs{2, 3})
		for range 6 {
			s.startWrite(1, 1)
		}
		s.runUntil(func() bool { return isLeader(s.getNode(2)) || isLeader(s.getNode(3)) })
		s.runFor(100 * time.Millisecond)
		leader, follower := topology.NodeID(2), topology.NodeID(3)
		if !isLeader(s.getNode(leader)) {
			leader, follower = follower, leader
		}
		// The new leader commits with node 1, and the holder has grants of node 1 and of the follower.
		s.healLinks()
		s.dropFeed(4)
		s.dropMessages(nodeIDs{follower}, nodeIDs{1, leader})
		s.dropMessages(nodeIDs{leader}, nodeIDs{4})
		s.startWrite(leader, 0)
		s.runFor(2 * time.Second)
	}},
	{"transfer-target-misses-raft", 3, 0, nil, func(s *simulation) {
		// Node 1 prefers node 2 as the leader, but cannot hand over the range.
		s.dropMessages(nodeIDs{1}, nodeIDs{2}, transport.RaftChannel)
		for _, id := range (nodeIDs{3, 1}) {
			s.getNode(id).process.engine.Drain()
			s.runFor(150 * time.Millisecond)
		}
		op := s.startWrite(2, 0)
		if s.runFor(s.leasePeriod); op.outcome != succeeded {
			s.failf("unavailable", "%v did not succeed within the lease period", op)
		}
		s.restartNode(s.getNode(1), 0)
		s.restartNode(s.getNode(3), 0)
	}},
	{"acknowledgement-of-replaced-suffix", 3, 1, useLongGrants, func(s *simulation) {
		s.dropMessages(nodeIDs{1}, nodeIDs{2, 3})
		for range 6 {
			s.startWrite(1, 1)
		}
		s.runFor(700 * time.Millisecond)
		s.isolateNode(4)
		s.startWrite(2, 0)
		s.runFor(2 * time.Second)
	}},
	{"forwarded-read-after-pause", 3, 1, nil, func(s *simulation) {
		// Node 4 can forward only to node 3, which has no lease when it resumes and must ask for fresh replies.
		s.dropMessages(nodeIDs{3, 4}, nodeIDs{1, 2})
		s.pauseProcess(s.getNode(3).process, time.Second)
		s.startWrite(1, 0)
		s.runFor(1020 * time.Millisecond)
		s.startCommand(s.getNode(4).process, s.slots[0], step{key: 0})
		s.runFor(time.Second)
	}},
	{"intent-of-voter-without-cover", 3, 1, func(chosen *settings) {
		// The latency keeps node 3 from being the feed source of node 4.
		useLongGrants(chosen)
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue(min(from, to) == 2, 30*time.Millisecond, 10*time.Microsecond)
		}
	}, func(s *simulation) {
		dropLeaseMessages := func(senders nodeIDs, receiver topology.NodeID) {
			s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, to *node, channel transport.Channel) bool {
				return slices.Contains(senders, from.id) && to.id == receiver && channel == transport.LeaseChannel
			}})
		}
		// The holder unsubscribes from node 3, which learns neither of that nor of its removal, and so keeps its Raft log.
		original, sites := s.cluster.Sites, slices.Clone(s.cluster.Sites)
		sites[2].IsVoter = false
		dropLeaseMessages(nodeIDs{4}, 3)
		s.addLinkFault(300*time.Millisecond, linkFault{lossChance: 1, isAffected: func(_, to *node, channel transport.Channel) bool {
			return to.id == 3 && channel != transport.LeaseChannel
		}})
		s.applyConfiguration(sites, s.cluster.Nodes)
		s.runFor(300 * time.Millisecond)
		// Node 3 returns as a voter. The holder keeps the grants of nodes 1 and 2, but gets only the intents of
		// node 3: that of key 0 before it subscribes again, and that of key 1 afterwards.
		s.dropFeed(4)
		dropLeaseMessages(nodeIDs{1, 2}, 4)
		s.configureCluster(original, s.cluster.Nodes)
		s.giveConfiguration(s.getNode(3).process)
		for key, receiver := range (nodeIDs{1, 4}) {
			s.giveConfiguration(s.getNode(receiver).process)
			s.runFor(200 * time.Millisecond)
			s.startWrite(1, key)
			s.runFor(100 * time.Millisecond)
		}
		s.runFor(time.Second)
	}},
	{"discarded-intents", 1, 1, nil, func(s *simulation) {
		s.dropFeed(2)
		s.startWrite(1, 0)
		s.runFor(12 * time.Second)
	}},
}
