package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// slowNodeScenarios require that a node that flaps or pauses delays the others little, and loses its roles no longer than that needs.
var slowNodeScenarios = []scenario{
	{"returning-candidate-keeps-winner", 5, 0, nil, func(s *simulation) {
		// Node 5 is the first successor, and is cut off with a term that no other voter has seen.
		s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, _ *node, channel transport.Channel) bool {
			return from.id == 5 && channel == transport.RaftChannel
		}})
		term := s.getStoredTerm(5)
		s.crashNodes(1)
		s.startWrite(2, 0)
		s.runUntil(func() bool { return s.getStoredTerm(5) > term })
		s.isolateNode(5)
		s.runUntil(func() bool { return len(s.selectNodes(isLeader)) > 0 })
		winner := s.selectNodes(isLeader)[0].id
		if term = s.getStoredTerm(winner); term > s.getStoredTerm(5) {
			s.failf("precondition", "node 5 does not have the highest term")
		}
		s.healLinks()
		s.runFor(s.leasePeriod / 4)
		if s.getStoredTerm(winner) != term {
			s.failf("availability", "node 5 has ended the term of node %d at once", winner)
		}
	}},
	{"delayed-voter-is-not-elected", 5, 0, nil, func(s *simulation) {
		addRoundTrip(140*time.Millisecond)(s, s.getNode(5), 2*s.leasePeriod) // It is the first successor.
		s.runFor(s.leasePeriod * 3 / 2)
		s.crashNodes(1)
		s.requireSuccess(s.startWrite(2, 0))
		if isLeader(s.getNode(5)) {
			s.failf("availability", "node 5 leads, expected a voter whose replies are not delayed")
		}
	}},
	{"flapping-holder-regains-lease", 3, 1, nil, func(s *simulation) {
		for range 4 {
			s.repeatCut(4, allNodes)
		}
		s.runFor(s.leasePeriod)
		s.requireLease(4, s.leasePeriod)
	}},
	{"one-pause-keeps-grants", 3, 1, nil, func(s *simulation) {
		s.pauseProcess(s.getNode(4).process, s.leasePeriod)
		s.runFor(s.leasePeriod * 11 / 10)
		s.requireLease(4, s.leasePeriod)
	}},
	{"pausing-holder-is-excluded-and-returns", 3, 1, nil, func(s *simulation) {
		s.requireExclusionCount(1, 4)
		s.runFor(s.leasePeriod * 3 / 2)
		s.requireLease(4, s.leasePeriod)
	}},
	{"pausing-minority-is-excluded", 3, 13, nil, func(s *simulation) { s.requireExclusionCount(4, 4, 5, 6, 7) }},
	{"pausing-half-is-not-excluded", 3, 3, nil, func(s *simulation) { s.requireExclusionCount(0, 4, 5, 6) }},
	{"common-pauses-exclude-nobody", 3, 1, nil, func(s *simulation) { s.requireExclusionCount(0, 1, 2, 3, 4) }},
	{"both-pausing-copies-are-excluded", 3, 13, func(chosen *settings) {
		addNeighbor(chosen)
		chosen.copiesPerSite = 2
	}, func(s *simulation) {
		s.requireExclusionCount(2, 16, 17)
		s.requireSuccess(s.startCommand(s.getNode(16).process, s.slots[0], step{kind: getStep}))
	}},
	{"pausing-voters-replace-crashed-leader", 3, 0, nil, func(s *simulation) {
		for _, n := range s.nodes[1:] {
			s.repeatPauses(n, s.leasePeriod/12, s.leasePeriod/8, 6*s.leasePeriod)
		}
		s.runFor(s.leasePeriod)
		s.crashNodes(1)
		s.requireWriteWithin(2, s.leasePeriod*3/2)
	}},
	{"starved-voters-keep-their-leader", 3, 0, nil, func(s *simulation) {
		s.requireExclusionCount(0, 1, 2, 3)
		term := s.getStoredTerm(1)
		s.getNode(1).diskStalledUntil[replica.LogQueue] = s.now + 400*time.Millisecond
		s.getNode(1).unboundedUntil = s.now + 400*time.Millisecond
		s.requireSuccess(s.startWrite(2, 0))
		s.runFor(s.leasePeriod / 2)
		if s.getStoredTerm(1) != term {
			s.failf("availability", "node 1 has handed over its leadership to a voter that is as slow")
		}
	}},
	{"starved-leader-sheds-writes", 3, 0, nil, func(s *simulation) {
		for _, n := range s.nodes {
			n.schedulingDelay = 10 * time.Millisecond
		}
		s.requireExclusionCount(0, 1, 2, 3)
		s.stallMessages(s.leasePeriod/2, nodeIDs{1}, allNodes, transport.RaftChannel)
		late := s.startWrite(2, 0)
		s.runFor(s.leasePeriod * 9 / 20)
		excess := s.startWrite(3, 0)
		if s.requireSuccess(late); excess.outcome != refused {
			s.failf("availability", "the outcome of the second write is %d, expected a refusal", excess.outcome)
		}
		s.runFor(s.leasePeriod / 10)
		s.requireSuccess(s.startWrite(3, 0))
	}},
	{"saturated-holder-keeps-grants", 3, 1, nil, func(s *simulation) {
		p := s.getNode(4).process
		for range 5 {
			p.node.cpuCosts.perCall = time.Microsecond
			p.callEngine(localSource, func() { p.uncharged += 300 * time.Millisecond })
			s.runFor(time.Second)
		}
		s.requireLease(4, s.leasePeriod)
	}},
}

// requireExclusionCount pauses the nodes five times in five seconds, and then counts those without a lease.
func (s *simulation) requireExclusionCount(expectedCount int, paused ...topology.NodeID) {
	for range 5 {
		for _, id := range paused {
			s.pauseProcess(s.getNode(id).process, 300*time.Millisecond)
		}
		s.runFor(time.Second)
	}
	count := 0
	for _, id := range paused {
		count += chooseValue(s.canReadLocally(s.getNode(id).process, s.slots[0]), 0, 1)
	}
	if count != expectedCount {
		s.failf("exclusion", "%d of the nodes %v have no lease, expected %d", count, paused, expectedCount)
	}
}
