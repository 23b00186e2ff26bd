package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
)

var recoveryScenarios = []scenario{
	{"crash-before-log-write", 3, 0, nil, func(s *simulation) {
		for _, n := range s.nodes {
			n.diskStalledUntil[replica.LogQueue], n.diskStalledUntil[replica.StateQueue] = s.now+time.Second, s.now+time.Second
		}
		s.startWrite(1, 0)
		s.runFor(150 * time.Millisecond)
		for _, n := range s.nodes {
			s.crashNode(n)
		}
	}},
	{"rollback-without-feed", 3, 0, nil, func(s *simulation) {
		backup := s.backUpDisk(2)
		s.repeatWrites(1, time.Second)
		s.dropFeed(2)
		s.restoreDisk(2, backup)
		s.repeatWrites(1, 4*time.Second)
		if count := s.getNode(2).process.engine.GetStatus().LostLogCount; count > 0 {
			s.failf("lost-write", "the recovered log lacked acknowledged entries %d times", count)
		}
	}},
	{"rollback-meets-deposed-leader", 3, 0, nil, func(s *simulation) {
		backup := s.backUpDisk(2)
		s.isolateNode(1)
		s.repeatWrites(2, 2*time.Second)
		s.healLinks()
		s.isolateNode(3)
		s.restoreDisk(2, backup)
		s.repeatWrites(1, 4*time.Second)
	}},
	{"leader-counts-lost-acknowledgement", 5, 0, nil, func(s *simulation) {
		backup := s.backUpDisk(2)
		s.dropMessages(allNodes, allNodes, transport.FeedChannel, transport.SnapshotChannel)
		s.dropMessages(nodeIDs{1}, nodeIDs{4, 5}, transport.RaftChannel)
		s.addLinkFault(2*time.Second, linkFault{isStalled: true, isAffected: func(from, to *node, channel transport.Channel) bool {
			return from.id == 1 && to.id == 3 && channel == transport.RaftChannel
		}})
		s.startWrite(1, 0)
		s.runFor(100 * time.Millisecond)
		s.dropMessages(nodeIDs{1}, nodeIDs{2})
		s.restoreDisk(2, backup)
		s.runFor(3 * time.Second)
		s.dropMessages(nodeIDs{1, 3}, nodeIDs{2, 4, 5})
		s.repeatWrites(4, 2*time.Second)
	}},
	{"removed-voter-loses-unsynced-store", 1, 1, nil, func(s *simulation) {
		sites := slices.Clone(s.cluster.Sites)
		sites[0].IsVoter, sites[1].IsVoter = false, true
		old := s.getNode(1)
		s.requireNoError(old.disk.store.Sync())
		s.runFor(time.Second)
		s.applyConfiguration(sites, s.cluster.Nodes)
		s.runUntil(func() bool { return old.process.engine.GetStatus().VoterRangeCount == 0 })
		s.runFor(100 * time.Millisecond)
		backup := old.disk.cloneDisk()
		s.isolateNode(1)
		s.restoreDisk(1, backup)
		s.repeatWrites(2, 4*time.Second)
	}},
	{"added-voter-drops-copy", 1, 1, func(chosen *settings) { chosen.rangeCount, chosen.slotCount = 2, 2 }, func(s *simulation) {
		// Node 2 becomes a voter and forgets it, and the next configuration moves one of its ranges away.
		sites := slices.Clone(s.cluster.Sites)
		sites[1].IsVoter = true
		original, backup := s.cluster.Sites, s.backUpDisk(2)
		s.dropFeed(2)
		s.applyConfiguration(sites, s.cluster.Nodes)
		s.runFor(2 * time.Second)
		s.crashNodes(2)
		s.applyConfiguration(original, append(slices.Clone(s.cluster.Nodes), s.createNode(s.getNode(2).site)))
		s.runFor(100 * time.Millisecond)
		backup.cluster = s.cluster
		s.restoreDisk(2, backup)
		s.runFor(time.Second)
	}},
	{"lost-vote-is-requested-again", 3, 0, func(chosen *settings) { chosen.hasEqualNonces = true }, func(s *simulation) {
		// Node 1 asks node 3 to campaign, which is the last that node 3 hears of it or of the next term.
		backup := s.backUpDisk(2)
		s.addLinkFault(6*time.Second, linkFault{isStalled: true, isAffected: func(from, to *node, channel transport.Channel) bool {
			return from.id == 1 && to.id == 3 && channel == transport.RaftChannel
		}})
		requestArrivesAt := s.now + 6*time.Second
		s.getNode(1).process.engine.Drain()
		s.runFor(150 * time.Millisecond)
		s.healLinks()
		s.dropMessages(nodeIDs{1, 2}, nodeIDs{3}, transport.RaftChannel)
		// Node 1 wins that term with the vote of node 2, and crashes before it stores or sends an entry.
		// It campaigns for the same term as node 3 only after two failed candidacies of node 2.
		first, second := s.getNode(1), s.getNode(2)
		s.crashNode(first)
		s.startNode(first)
		s.runUntilVoting(1)
		isMuted := true
		s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, _ *node, _ transport.Channel) bool { return from == first && isLeader(first) }})
		firstTerm, electionCount := s.getStoredTerm(2), second.process.engine.GetStatus().ElectionCount
		var requestedAt time.Duration
		s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(from, _ *node, channel transport.Channel) bool {
			if !isMuted || channel != transport.RaftChannel {
				return false
			}
			if from == second && requestedAt == 0 && second.process.engine.GetStatus().ElectionCount > electionCount {
				requestedAt = s.now
				return false // Node 1 learns of the first candidacy, and its vote is lost.
			}
			return from == second || from == first && s.now-requestedAt < 20*time.Millisecond
		}})
		s.runUntil(func() bool { return s.getStoredTerm(2) > lineage.GetNextTerm(firstTerm, 0, 0) })
		isMuted = false
		s.runUntil(func() bool { return first.process.engine.GetStatus().ElectionCount > 0 })
		s.runFor(500 * time.Microsecond)
		first.diskStalledUntil[replica.LogQueue] = s.now + 100*time.Millisecond
		s.runUntil(func() bool { return isLeader(first) })
		s.crashNode(first)
		s.startNode(first)
		s.runUntilVoting(1)
		term := s.getStoredTerm(1)
		// Node 2 forgets its vote, and recovers a log that has no entry of the term.
		s.restoreDisk(2, backup)
		s.healLinks()
		s.dropMessages(nodeIDs{1}, nodeIDs{3}, transport.RaftChannel)
		s.runUntil(func() bool { return s.hasDecidedRecovery(2) })
		s.dropMessages(nodeIDs{1}, nodeIDs{2}, transport.RaftChannel)
		s.runFor(requestArrivesAt - s.now + 50*time.Millisecond)
		if s.getStoredTerm(3) != term {
			s.failf("precondition", "node 3 has term %d, expected %d", s.getStoredTerm(3), term)
		} else if isLeader(s.getNode(3)) {
			s.failf("two-leaders", "nodes 1 and 3 have both won term %d", term)
		}
	}},
	{"lost-vote-arrives-late", 5, 0, nil, func(s *simulation) { delayLostVote(s, 1700*time.Millisecond) }},
	{"lost-vote-arrives-in-time", 5, 0, nil, func(s *simulation) { delayLostVote(s, 900*time.Millisecond) }},
}

// delayLostVote delivers a vote, after delay, that its voter has forgotten and then helped the old leader to commit.
// That voter gets nothing on droppedChannels.
func delayLostVote(s *simulation, delay time.Duration, droppedChannels ...transport.Channel) {
	cutOff := nodeIDs{3, 4, 5}
	backups, electionCounts := map[topology.NodeID]disk{}, map[topology.NodeID]uint64{}
	for _, id := range cutOff {
		backups[id], electionCounts[id] = s.backUpDisk(id), s.getNode(id).process.engine.GetStatus().ElectionCount
	}
	var candidate topology.NodeID
	var others nodeIDs
	// The first message of a candidacy stalls all of the candidate's traffic, except its request to others[0].
	s.addLinkFault(time.Hour, linkFault{isAffected: func(from, _ *node, _ transport.Channel) bool {
		if candidate == 0 && slices.Contains(cutOff, from.id) && from.process.engine.GetStatus().ElectionCount > electionCounts[from.id] {
			candidate, others = from.id, slices.DeleteFunc(slices.Clone(cutOff), func(id topology.NodeID) bool { return id == from.id })
			s.linkFaults[len(s.linkFaults)-1].endsAt = s.now + delay
		}
		return false
	}})
	s.dropMessages(nodeIDs{1, 2}, cutOff)
	s.dropMessages(nodeIDs{1}, nodeIDs{2}, transport.RaftChannel) // Node 1 must not hand over the range.
	s.dropMessages(nodeIDs{3}, nodeIDs{4}, transport.RaftChannel) // Only node 5 gets a majority of reports.
	s.addLinkFault(time.Hour, linkFault{isStalled: true, isAffected: func(from, to *node, channel transport.Channel) bool {
		// others[1] would ignore the request of a candidate that has timed out.
		if candidate == 0 || channel == transport.LeaseChannel && (from.id == others[1] || to.id == others[1]) {
			return false
		}
		return to.id == candidate || from.id == candidate && to.id != others[0]
	}})
	s.runUntil(func() bool { return candidate != 0 })
	voteArrivesAt := s.now + delay
	s.runFor(100 * time.Millisecond)
	s.linkFaults = s.linkFaults[len(s.linkFaults)-1:]
	// The candidate's later Raft messages are lost too, so that only its request reaches others[1].
	s.addLinkFault(delay, linkFault{lossChance: 1, isAffected: func(from, to *node, channel transport.Channel) bool {
		return from.id == candidate && (to.id != others[1] || channel == transport.RaftChannel) ||
			from.id == 1 && to.id == others[1] || channel == transport.RaftChannel && from.id == others[1] && to.id == 2
	}})
	for _, channel := range droppedChannels {
		s.dropMessages(others[:1], allNodes, channel)
	}
	s.restoreDisk(others[0], backups[others[0]])
	s.runFor(delay / 4)
	s.startWrite(1, 0)
	s.runFor(voteArrivesAt - s.now)
	s.crashNode(s.getNode(1))
	s.crashNode(s.getNode(2))
	s.runFor(s.leasePeriod)
}
