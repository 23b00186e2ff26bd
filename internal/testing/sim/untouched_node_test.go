package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// falsePositiveDelay exceeds the silence timeout of the scenarios' lease period.
const falsePositiveDelay = 400 * time.Millisecond

// untouchedNodeScenarios require that a fault neither fails a command nor ends a lease at the nodes that it does not touch.
var untouchedNodeScenarios = []scenario{
	{"backoff-at-a-minority-of-voters", 5, 1, nil, func(s *simulation) {
		s.repeatCut(6, nodeIDs{4, 5})
		s.crashNode(s.getNode(3))
		s.requireLease(6, s.leasePeriod)
	}},
	{"backoff-at-a-majority-of-voters", 5, 1, nil, func(s *simulation) {
		s.repeatCut(6, nodeIDs{3, 4, 5})
		if s.canReadLocally(s.getNode(6).process, s.slots[0]) {
			s.failf("backoff", "node 6 has a lease right after its second lapse, expected withheld grants")
		}
	}},
	{"raft-snapshot-at-a-needed-voter", 3, 1, useSnapshots, func(s *simulation) {
		// Node 4 needs the grants of node 3, whose snapshot raises the base of its cover above node 4's log.
		s.dropMessages(nodeIDs{4}, nodeIDs{2})
		s.dropFeed(4)
		s.addLinkFault(s.leasePeriod, linkFault{lossChance: 1, isAffected: func(_, to *node, channel transport.Channel) bool {
			return to.id == 3 && channel == transport.RaftChannel
		}})
		s.repeatWrites(1, s.leasePeriod/2)
		oldLastIndex := s.getStoredLog(3).Base.Index + uint64(len(s.getStoredLog(3).Entries))
		s.runUntil(func() bool { return s.getStoredLog(3).Base.Index > oldLastIndex })
		s.requireLease(4, s.leasePeriod/20)
		s.runFor(s.leasePeriod / 4)
		if s.getNode(4).process.engine.GetStatus().LeasedRangeCount != 0 {
			s.failf("lease", "node 4 counts grants from after the snapshot, expected none until its log reaches the base")
		}
	}},
	{"write-after-crash-of-neighbor", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.getHolderAndNeighbor()
		s.crashNode(s.getNode(holder))
		s.requireSuccess(s.startWrite(neighbor, 0), s.startWrite(neighbor, 0))
	}},
	{"commands-across-quick-restart-of-neighbor", 3, 1, addNeighbor, func(s *simulation) {
		// The holder never times out. Only the write that it had at the crash may fail.
		holder, neighbor := s.getHolderAndNeighbor()
		s.startWrite(neighbor, 0)
		s.runFor(3 * time.Millisecond)
		s.restartNode(s.getNode(holder), 20*time.Millisecond)
		read := s.startCommand(s.getNode(neighbor).process, s.slots[0], step{kind: getAllStep})
		s.requireSuccess(s.startWrite(neighbor, 1), read)
	}},
	{"write-through-live-neighbor", 3, 1, addNeighbor, func(s *simulation) {
		const writeCount = 20
		holder, neighbor := s.getHolderAndNeighbor()
		measureMean := func(id topology.NodeID) time.Duration {
			start := s.now
			for range writeCount {
				s.requireSuccess(s.startWrite(id, 0))
			}
			return (s.now - start) / writeCount
		}
		if direct, forwarded := measureMean(holder), measureMean(neighbor); forwarded > direct+10*time.Millisecond {
			s.failf("latency", "a forwarded write takes %v and a direct one %v, expected no wait for a tick", forwarded, direct)
		}
	}},
	{"stall-of-the-last-majority", 5, 1, nil, func(s *simulation) {
		s.crashNode(s.getNode(4))
		s.crashNode(s.getNode(5))
		s.runFor(s.leasePeriod)
		s.stallMessagesTo(6)
		s.runFor(falsePositiveDelay * 9 / 10)
		read := s.startCommand(s.getNode(6).process, s.slots[0], step{kind: getAllStep})
		s.requireSuccess(read, s.startWrite(6, 0))
	}},
	{"stall-of-a-forwarding-target", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.getHolderAndNeighbor()
		s.crashNode(s.getNode(holder))
		s.runFor(s.leasePeriod)
		s.repeatWrites(neighbor, s.leasePeriod)
		s.stallMessagesTo(neighbor)
		first := s.startWrite(neighbor, 0)
		s.runFor(falsePositiveDelay * 9 / 10)
		s.requireSuccess(first, s.startWrite(neighbor, 0))
	}},
	{"refusal-without-a-majority", 3, 1, nil, func(s *simulation) {
		s.isolateNode(4)
		s.runFor(falsePositiveDelay)
		op := s.startWrite(4, 0)
		s.runFor(s.leasePeriod / 4)
		if op.outcome != refused {
			s.failf("availability", "the outcome at an isolated node is %d, expected a refusal", op.outcome)
		}
	}},
}

// requireLease requires that a node has the leases of all of its ranges throughout duration.
func (s *simulation) requireLease(id topology.NodeID, duration time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(time.Millisecond) {
		if status := s.getNode(id).process.engine.GetStatus(); status.LeasedRangeCount < status.RangeCount {
			s.failf("availability", "node %d has leases of %d of its %d ranges", id, status.LeasedRangeCount, status.RangeCount)
		}
	}
}

// repeatCut cuts a holder off from voters twice, each time until its grants lapse.
func (s *simulation) repeatCut(holder topology.NodeID, voters nodeIDs) {
	for range 2 {
		s.runFor(s.leasePeriod / 2)
		s.dropMessages(nodeIDs{holder}, voters)
		s.runFor(s.leasePeriod / 2)
		s.healLinks()
	}
	s.runFor(s.leasePeriod / 4)
}

// addNeighbor gives the last site a second node, and so a node without a copy.
func addNeighbor(chosen *settings) {
	chosen.rangeCount, chosen.siteNodeCounts[len(chosen.siteNodeCounts)-1] = 2, 2
}

func (s *simulation) getHolderAndNeighbor() (holder, neighbor topology.NodeID) {
	first, second := s.nodes[len(s.nodes)-2], s.nodes[len(s.nodes)-1]
	if s.cluster.GetHolders(first.site, s.slots[0].id.GetRange(s.rangeCount))[0] == first.id {
		return first.id, second.id
	}
	return second.id, first.id
}

func (s *simulation) stallMessagesTo(id topology.NodeID) {
	s.addLinkFault(falsePositiveDelay, linkFault{isStalled: true, isAffected: func(_, to *node, _ transport.Channel) bool { return to.id == id }})
}

func (s *simulation) requireSuccess(operations ...*operation) {
	for index, op := range operations {
		s.runUntil(func() bool { return op.outcome != pending })
		if op.outcome != succeeded {
			s.failf("availability", "the outcome of command %d is %d, expected success", index, op.outcome)
		}
	}
}
