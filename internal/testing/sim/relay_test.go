package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// The roles in range 0, which the clients use, after addRelayedSite or addRegion.
const relayID, relayFollowerID topology.NodeID = 4, 5

var threeVoters = nodeIDs{1, 2, 3}

// addRelayedSite gives the last site two copies. It is 100 ms from the leader, node 1, and 10 ms from node 2.
func addRelayedSite(chosen *settings) {
	chosen.rangeCount, chosen.copiesPerSite, chosen.siteNodeCounts[3], chosen.visibility.Mode = 2, 2, 2, replica.ScheduleAll
	chosen.getLatency = func(from, to int) time.Duration {
		return chooseValue(min(from, to) == 1 && max(from, to) >= 3, 10*time.Millisecond, 100*time.Millisecond)
	}
}

// addRegion puts three non-voter sites 10 ms from each other. They are nearest to node 2, and node 4 is the nearest of them.
func addRegion(chosen *settings) {
	chosen.usesRegionalRelays, chosen.visibility.Mode = true, replica.ScheduleAll
	chosen.getLatency = func(from, to int) time.Duration {
		switch low, high := min(from, to), max(from, to); {
		case low == 1 && high == 3:
			return 5 * time.Millisecond
		case low == 1 && high > 3, low >= 3:
			return 10 * time.Millisecond
		default:
			return 100 * time.Millisecond
		}
	}
}

var relayScenarios = []scenario{
	{"value-enters-a-region-once", 3, 3, addRegion, func(s *simulation) {
		s.waitUntilRelayed()
		s.requireFeedSenders(relayID, 2)
		s.requireFeedSenders(relayFollowerID, relayID)
		s.requireFeedSenders(6, relayID)
	}},
	{"regional-relay-withholds-entries", 3, 3, addRegion, func(s *simulation) {
		s.waitUntilRelayed()
		s.stallMessages(s.leasePeriod, nodeIDs{relayID}, allNodes, transport.FeedChannel)
		s.requireNoWaitAtRelayFollower()
	}},
	{"region-replaces-its-relay", 3, 3, addRegion, func(s *simulation) {
		s.waitUntilRelayed()
		s.crashNode(s.getNode(relayID))
		s.repeatWrites(1, 3*s.leasePeriod)
		s.requireFeedSenders(6, relayFollowerID)
	}},
	{"value-enters-a-site-once", 3, 1, addRelayedSite, func(s *simulation) {
		s.waitUntilRelayed()
		s.requireFeedSenders(relayFollowerID, relayID)
	}},
	{"second-copy-follows-the-voter-of-its-site", 3, 0, func(chosen *settings) {
		chosen.rangeCount, chosen.copiesPerSite, chosen.siteNodeCounts[2] = 2, 2, 2
	}, func(s *simulation) {
		s.runFor(4 * s.leasePeriod)
		s.requireFeedSenders(4, 3)
	}},
	{"relay-needs-version-9", 3, 1, func(chosen *settings) {
		addRelayedSite(chosen)
		chosen.startsAtVersion8 = true
	}, func(s *simulation) {
		s.runFor(4 * s.leasePeriod)
		s.requireFeedSenders(relayFollowerID, 2)
		s.finishUpgrade(s.getNode(1))
		s.waitUntilRelayed()
	}},
	{"relay-acknowledges-and-withholds-entries", 3, 1, addRelayedSite, func(s *simulation) {
		s.waitUntilRelayed()
		s.stallMessages(s.leasePeriod, nodeIDs{relayID}, nodeIDs{relayFollowerID}, transport.FeedChannel)
		s.requireNoWaitAtRelayFollower()
	}},
	{"feed-of-relay-stalls", 3, 1, addRelayedSite, func(s *simulation) {
		s.waitUntilRelayed()
		s.stallMessages(s.leasePeriod, threeVoters, nodeIDs{relayID}, transport.FeedChannel)
		s.requireNoWaitAtRelayFollower()
	}},
	{"relay-loses-entries", 3, 1, addRelayedSite, func(s *simulation) {
		s.waitUntilRelayed()
		s.dropMessages(nodeIDs{relayID}, nodeIDs{relayFollowerID}, transport.FeedChannel)
		s.requireNoWaitAtRelayFollower()
		s.requireSuccess(s.startWrite(relayFollowerID, 0))
	}},
	{"relay-restarts", 3, 1, addRelayedSite, func(s *simulation) {
		s.waitUntilRelayed()
		s.crashNode(s.getNode(relayID))
		s.requireSuccess(s.startWrite(relayFollowerID, 0))
		s.startNode(s.getNode(relayID))
		s.waitUntilRelayed()
		s.requireFeedSenders(relayFollowerID, relayID)
	}},
	{"relay-restarts-behind-its-follower", 3, 1, addRelayedSite, func(s *simulation) {
		s.waitUntilRelayed()
		backup := s.backUpDisk(relayID)
		s.crashNode(s.getNode(1)) // The backup then lacks a term.
		s.repeatWrites(2, 2*s.leasePeriod)
		s.startNode(s.getNode(1))
		s.restoreDisk(relayID, backup)
		s.requireSuccess(s.startWrite(relayFollowerID, 0))
		s.readAfterWrite(s.startWrite(2, 0))
		s.waitUntilRelayed()
		s.requireFeedSenders(relayFollowerID, relayID)
	}},
	{"relay-forwards-new-terms-and-rosters", 3, 2, addRelayedSite, func(s *simulation) {
		s.waitUntilRelayed()
		s.crashNode(s.getNode(6))
		s.startNode(s.getNode(6))
		s.waitUntilServing()
		s.crashNode(s.getNode(1))
		s.requireSuccess(s.startWrite(relayFollowerID, 0))
		if !s.isRelayed(relayFollowerID) {
			s.failf("relay", "node %d follows a voter after a new roster and a new term", relayFollowerID)
		}
	}},
	{"relayed-entry-is-replaced", 3, 1, func(chosen *settings) {
		addRelayedSite(chosen)
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue(min(from, to) == 0, 5*time.Millisecond, 80*time.Millisecond) // Node 1 feeds the relay.
		}
	}, func(s *simulation) {
		s.waitUntilRelayed()
		s.dropMessages(nodeIDs{1}, nodeIDs{2, 3})
		relayedCount := s.getNode(relayID).process.engine.GetStatus().RelayedEntryCount
		s.startWrite(relayFollowerID, 0)
		s.startWrite(relayFollowerID, 1)
		s.runUntil(func() bool { return s.getNode(relayID).process.engine.GetStatus().RelayedEntryCount == relayedCount+2 })
		s.crashNode(s.getNode(1))
		s.repeatWrites(2, 2*s.leasePeriod)
		s.requireSuccess(s.startWrite(relayFollowerID, 0))
	}},
	{"excluded-node-relays-nothing", 3, 3, addRelayedSite, func(s *simulation) {
		s.waitUntilRelayed()
		s.addLinkFault(time.Hour, linkFault{delay: 275 * time.Millisecond, isAffected: func(from, to *node, _ transport.Channel) bool {
			return from.site != to.site && (from.id == relayID || to.id == relayID)
		}})
		s.runUntil(func() bool { return s.getNode(relayID).process.engine.GetStatus().IsExcluded })
		relayedCount := s.getNode(relayID).process.engine.GetStatus().RelayedEntryCount
		s.repeatWrites(1, 4*s.leasePeriod)
		if count := s.getNode(relayID).process.engine.GetStatus().RelayedEntryCount - relayedCount; count != 0 {
			s.failf("relay", "the excluded node %d has relayed %d entries", relayID, count)
		}
		s.requireExclusion(relayFollowerID, "", true)
	}},
	{"copies-swap-their-roles", 3, 1, addRelayedSite, func(s *simulation) {
		s.waitUntilRelayed()
		s.swapVotersOfSite(s.getNode(relayID).site)
		s.distributeConfiguration()
		s.repeatWrites(1, 2*s.leasePeriod)
		s.requireFeedSenders(relayID, relayFollowerID)
		s.requireFeedSenders(relayFollowerID, 2)
	}},
}

func (s *simulation) isRelayed(id topology.NodeID) bool {
	return s.getNode(id).process.engine.GetStatus().RelayedRangeCount > 0
}

// waitUntilRelayed also lets the lead settle.
func (s *simulation) waitUntilRelayed() {
	s.repeatWrites(1, 3*s.leasePeriod)
	s.runUntil(func() bool { return s.isRelayed(relayFollowerID) })
}

// requireFeedSenders fails unless only expected sends entries to receiver during some writes.
func (s *simulation) requireFeedSenders(receiver, expected topology.NodeID) {
	var senders nodeIDs
	s.addLinkFault(s.leasePeriod, linkFault{isLost: func(from, to *node, channel transport.Channel, payload []byte) bool {
		if to.id == receiver && channel == transport.FeedChannel && len(payload) > 0 && !slices.Contains(senders, from.id) {
			senders = append(senders, from.id)
		}
		return false
	}})
	if s.repeatWrites(1, s.leasePeriod); !slices.Equal(senders, nodeIDs{expected}) {
		s.failf("relay", "node %d gets entries from the nodes %v, expected only node %d", receiver, senders, expected)
	}
}

func (s *simulation) requireNoWaitAtRelayFollower() {
	s.startWrite(1, 0)
	s.requireReadsWithin(relayFollowerID, 5*time.Millisecond)
}

// TestRelaySeeds gives non-voter sites several copies, and changes their order during the random faults. Half of the seeds use regional relays.
func TestRelaySeeds(t *testing.T) {
	runSeeds(t, max(*seedCount/50, 2), func(seed uint64) {
		chosen := drawSettings(seed)
		chosen.voterSiteCount, chosen.rangeCount, chosen.copiesPerSite, chosen.standbySettings = 3, 4, 2+int(seed%6/5), standbySettings{}
		chosen.siteNodeCounts = []int{1, 1, 1 + int(seed%2), 2 + int(seed%3/2), 2}[:4+seed%4/3]
		if chosen.usesRegionalRelays = seed%4 >= 2; chosen.usesRegionalRelays {
			chosen.siteNodeCounts = append(chosen.siteNodeCounts, 1, 1)
		}
		violation := runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
			s.schedule(s.drawDuration(0, s.faultPhase), func() {
				if !s.isReplacingVoter {
					s.swapVotersOfSite("site-4")
					s.announceCluster()
				}
			})
			s.runRandomFaults()
		}).Violation
		if violation != nil {
			t.Errorf("seed %d: %v\nreplay: go test ./internal/testing/sim -run TestRelaySeeds -first-seed %d -seed-count 1 -trace-events", seed, violation, seed)
		}
	})
}
