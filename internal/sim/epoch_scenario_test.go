package sim

import (
	"time"

	"leasekv/internal/replica"
	"leasekv/internal/transport"
)

var epochScenarios = []scenario{
	{"epoch-begins-during-log-write", 3, 0, nil, func(s *simulation) {
		// Only node 3 reaches every voter. It has decided on the old epoch when it hears of the new one.
		s.dropMessages(nodeIDs{1}, nodeIDs{2})
		s.rebootAndDeclare(1, 2, 3)
		s.getNode(3).diskStalledUntil[replica.LogQueue] = s.now + 6*time.Second
		s.runUntil(func() bool { return s.hasDecidedRecovery(3) })
		s.healLinks()
		s.addLinkFault(5*time.Second, linkFault{lossChance: 1, isAffected: func(from, _ *node, channel transport.Channel) bool {
			return from.id == 3 && channel == transport.RaftChannel
		}})
		s.runFor(6 * time.Second)
		s.waitUntilServing()
		s.retireNode(2)
	}},
	{"declared-voter-missed-epoch", 3, 0, nil, func(s *simulation) {
		s.cutPower(s.getNode(1), time.Hour)
		s.rebootAndDeclare(2, 3)
		s.runUntil(func() bool { return isLeader(s.getNode(2)) || isLeader(s.getNode(3)) })
		s.runFor(time.Second)
		s.retireNode(3)
		s.rebootAndDeclare(2)
		s.startNode(s.getNode(1))
		s.runFor(3 * time.Second)
		s.declareIntact(s.getNode(1))
	}},
	{"only-holder-knows-epoch", 3, 1, nil, func(s *simulation) {
		// Node 3 opens an epoch, tells only the holder, and loses its disk.
		backup := s.backUpDisk(3)
		s.cutPower(s.getNode(1), time.Hour)
		s.rebootAndDeclare(2, 3)
		s.getNode(2).diskStalledUntil[replica.LogQueue] = s.now + 4*time.Second
		s.runFor(3 * time.Second)
		s.crashNode(s.getNode(2))
		s.restoreDisk(3, backup)
	}},
	{"survivor-covers-lost-entries", 3, 1, nil, func(s *simulation) {
		splitDeclaredVoters(s)
		s.dropFeed(1)
		s.dropMessages(nodeIDs{1}, nodeIDs{2, 3}, transport.RaftChannel)
		s.runFor(8 * time.Second)
		s.healLinks()
		s.waitUntilServing()
		s.runFor(3 * time.Second)
		s.retireNode(2) // Node 1 must now be a working voter, also beyond the end of the lost entries.
		s.waitUntilServing()
		s.repeatWrites(3, 2*time.Second)
		s.repeatWrites(3, 2*time.Second)
		s.checkWrites()
		s.getNode(2).isRetired = false
		s.startNode(s.getNode(2))
		s.checkConvergence()
	}},
	{"survivor-feeds-lost-entries", 3, 1, nil, func(s *simulation) {
		splitDeclaredVoters(s)
		s.dropMessages(allNodes, allNodes, transport.RaftChannel)
		s.runFor(8 * time.Second)
		s.healLinks()
		s.isolateNode(1)
		s.runFor(3 * time.Second)
		s.healLinks()
		s.checkConvergence()
	}},
}

func (s *simulation) rebootAndDeclare(ids ...int) {
	for _, id := range ids {
		n := s.nodes[id-1]
		s.cutPower(n, time.Hour)
		s.startNode(n)
		s.declareIntact(n)
	}
}

// splitDeclaredVoters loses acknowledged writes by a false declaration. Nodes 2 and 3 enter the new epoch without
// them, and node 1 enters it with them before any leader is elected.
func splitDeclaredVoters(s *simulation) {
	s.isHistoryIgnored = true
	backup := s.backUpDisk(2)
	s.isolateNode(3)
	s.repeatWrites(1, 3*time.Second)
	s.backUpDisk(1)
	s.cutPower(s.getNode(1), time.Hour)
	s.restoreDisk(2, backup)
	s.rebootAndDeclare(2, 3)
	s.healLinks()
	for _, n := range s.nodes[1:3] {
		n.diskStalledUntil[replica.LogQueue] = s.now + 5*time.Second
	}
	s.runUntil(func() bool { return s.hasDecidedRecovery(2) && s.hasDecidedRecovery(3) })
	s.startNode(s.getNode(1))
	s.runUntil(func() bool { return s.hasDecidedRecovery(1) })
}
