package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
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
	{"shortened-grant-misses-feed", 1, 1, useLongGrants, func(s *simulation) {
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

func useDigests(chosen *settings) { chosen.digestInterval = 500 * time.Millisecond }

func useSnapshots(chosen *settings) {
	chosen.checkpointInterval, chosen.hasPaddedSnapshots = 50*time.Millisecond, true
}

var snapshotScenarios = []scenario{
	{"interrupted-delta-ahead-of-next-leader", 3, 0, func(chosen *settings) {
		useSnapshots(chosen)
		chosen.diskLatency = 40 * time.Millisecond
	}, func(s *simulation) {
		getKnownIndex := func(id topology.NodeID) uint64 { return s.getNode(id).process.engine.ListCopies()[0].Known.Index }
		s.isolateNode(3)
		s.startWrite(1, 0)
		s.startWrite(1, 1)
		s.runFor(3 * s.leasePeriod)
		// Node 2 acknowledges the entry at lastIndex, and does not learn of its commit.
		lastIndex := getKnownIndex(1) + 1
		write := s.startWrite(1, 0)
		s.runUntil(func() bool { return getKnownIndex(2) == lastIndex })
		s.healLinks()
		s.dropMessages(nodeIDs{2}, nodeIDs{3})
		chunkCount := 0
		s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(_, to *node, channel transport.Channel) bool {
			if to.id == 3 && channel == transport.SnapshotChannel {
				chunkCount++
				return chunkCount > 1
			}
			return to.id == 2 || to.id == 3 && write.outcome == pending
		}})
		s.runUntil(func() bool { return getKnownIndex(3) == lastIndex })
		s.retireNode(1)
		s.healLinks()
		s.checkWrites()
		s.getNode(1).isRetired = false
	}},
	{"lost-chunk", 1, 1, useSnapshots, func(s *simulation) {
		s.isolateNode(2)
		s.startWrite(1, 0)
		s.startWrite(1, 1)
		s.runFor(2 * time.Second)
		s.healLinks()
		chunkCount := 0
		s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(_, _ *node, channel transport.Channel) bool {
			if channel == transport.SnapshotChannel {
				chunkCount++
			}
			return channel == transport.SnapshotChannel && chunkCount == 2
		}})
		s.runUntil(func() bool { return chunkCount > 2 })
	}},
	{"purged-deletion", 1, 1, useSnapshots, func(s *simulation) {
		s.startWrite(1, 0)
		s.runFor(time.Second)
		s.isolateNode(2)
		s.startCommand(s.getNode(1).process, s.slots[0], step{kind: deleteStep})
		s.runFor(2 * time.Second)
		s.getNode(1).disk.store.PurgeTombstones()
	}},
	{"snapshot-changes-types", 1, 1, useSnapshots, func(s *simulation) {
		client := sequentialClient{simulation: s, records: map[string]storage.Record{}}
		client.runCommands(1, "HSET first a 1", "SET second 2")
		s.isolateNode(2)
		client.runCommands(1, "SET first 3", "DEL second", "HSET second b 4")
		s.runFor(2 * time.Second)
		s.healLinks()
		s.waitUntilServing()
		client.runCommands(2, "GET first", "HGETALL second")
	}},
	{"copy-arrives-during-forward", 3, 1, nil, func(s *simulation) {
		s.addLinkFault(time.Second, linkFault{isStalled: true, isAffected: func(_, _ *node, channel transport.Channel) bool {
			return channel == transport.SnapshotChannel
		}})
		s.addLinkFault(2*time.Second, linkFault{isStalled: true, isAffected: func(_, to *node, channel transport.Channel) bool {
			return channel == transport.RequestChannel && to.id != 1
		}})
		s.addLinkFault(700*time.Millisecond, linkFault{lossChance: 1, isAffected: func(from, to *node, _ transport.Channel) bool {
			return from.id == 4 && to.id == 1
		}})
		s.restoreDisk(4, newDisk(s.cluster))
		for range 3 {
			s.runFor(600 * time.Millisecond)
			s.startWrite(4, 0)
		}
		s.runFor(time.Second)
	}},
	{"relay-restarts-during-forward", 1, 0, func(chosen *settings) {
		chosen.siteNodeCounts, chosen.rangeCount, chosen.slotCount = []int{1, 2}, 2, 2
	}, func(s *simulation) {
		// One node of the site forwards to the other, whose proposal is delayed past its restart.
		relay := s.cluster.GetHolders(s.getNode(2).site, 1)[0]
		s.addLinkFault(time.Second, linkFault{isStalled: true, isAffected: func(_, to *node, channel transport.Channel) bool {
			return to.id == 1 && channel == transport.RequestChannel
		}})
		s.backUpDisk(relay)
		s.startWrite(5-relay, 0)
		s.runFor(10 * time.Millisecond)
		s.healLinks()
		s.restartNode(s.getNode(relay), 0)
		// The connection of the new process does not wait for that of the old one.
		s.getLink(s.getNode(relay), s.getNode(1)).lastDeliveryAt[transport.RequestChannel] = 0
		s.runFor(300 * time.Millisecond)
		s.startWrite(5-relay, 0)
		s.runFor(time.Second)
	}},
	{"remote-relay-restarts-during-forward", 3, 1, nil, (*simulation).restartRemoteRelay},
	{"raft-snapshot-without-keys", 5, 0, useSnapshots, func(s *simulation) {
		// Nodes 4 and 5 are offered Raft's snapshot but get no keys, so they must not replace nodes 2 and 3.
		s.dropMessages(nodeIDs{4, 5}, allNodes)
		s.repeatWrites(1, 2*time.Second)
		s.runFor(time.Second)
		s.healLinks()
		s.dropFeed(4)
		s.dropFeed(5)
		sites := slices.Clone(s.cluster.Sites)
		sites[1].IsVoter, sites[2].IsVoter = false, false
		s.applyConfiguration(sites, s.cluster.Nodes)
		s.runFor(10 * time.Second)
		s.crashNode(s.getNode(1))
		s.healLinks()
		s.runFor(10 * time.Second)
		op := s.startWrite(4, 0)
		if s.runFor(answerTimeout); op.outcome != succeeded {
			s.failf("unavailable", "%v did not succeed with one voter down", op)
		}
	}},
	{"copy-discarded-during-read", 1, 1, useDigests, func(s *simulation) {
		s.startWrite(1, 0)
		s.runFor(time.Second)
		s.dropMessages(nodeIDs{1}, nodeIDs{2}, transport.SnapshotChannel)
		s.corruptRange(s.getNode(2), 0)
		s.preemptions = []time.Duration{0, time.Second} // After the clock, and before the store.
		s.startCommand(s.getNode(2).process, s.slots[0], step{key: 0})
	}},
	{"snapshot-precedes-discarded-log", 1, 1, func(chosen *settings) {
		useDigests(chosen)
		chosen.visibility = replica.VisibilityPolicy{Mode: replica.ScheduleAll, LeadCoversExpiry: true}
	}, func(s *simulation) {
		holder := s.getNode(2)
		// Each repetition begins at another time between two digests.
		for repetition := range time.Duration(8) {
			s.runFor(2*time.Second + repetition*s.digestInterval/8)
			divergenceCount := holder.process.engine.GetStatus().DivergenceCount
			s.corruptRange(holder, 0)
			for deadline := s.now + time.Second; holder.process.engine.GetStatus().DivergenceCount == divergenceCount && s.now < deadline; {
				s.startWrite(1, 0)
				s.runFor(40 * time.Millisecond)
				s.addLinkFault(time.Second, linkFault{lossChance: 1, isAffected: func(_, to *node, channel transport.Channel) bool {
					return channel == transport.FeedChannel && to.process.engine.GetStatus().DivergenceCount > divergenceCount
				}})
			}
			s.runFor(time.Second)
		}
	}},
	{"digest-after-interrupted-delta", 3, 1, func(chosen *settings) {
		chosen.digestInterval, chosen.checkpointInterval, chosen.hasPaddedSnapshots = 15*time.Second, 50*time.Millisecond, true
	}, func(s *simulation) {
		// Only node 1 compacts its log, which has a digest entry and then a write that the holder lacks.
		s.runFor(14*time.Second - s.now)
		for _, id := range (nodeIDs{2, 3}) {
			s.getNode(id).diskStalledUntil[replica.SyncQueue] = s.now + 12*time.Second
		}
		s.dropFeed(4)
		s.runFor(1500 * time.Millisecond)
		s.dropMessages(nodeIDs{1}, nodeIDs{4})
		s.startWrite(1, 0)
		s.runFor(time.Second)
		s.healLinks()
		s.dropMessages(nodeIDs{4}, allNodes, transport.FeedChannel)
		chunkCount := 0
		s.addLinkFault(time.Hour, linkFault{lossChance: 1, isAffected: func(_, to *node, channel transport.Channel) bool {
			if to.id != 4 || channel != transport.SnapshotChannel {
				return false
			}
			chunkCount++
			return chunkCount > 1
		}})
		s.runUntil(func() bool { return chunkCount > 1 })
		s.healLinks()
		s.dropMessages(nodeIDs{1}, nodeIDs{4})
		s.runFor(2 * time.Second)
	}},
}

func (s *simulation) restartRemoteRelay() {
	// The second write reaches the new process of node 2 before node 4 learns of the restart.
	s.dropMessages(nodeIDs{4}, nodeIDs{1, 3})
	s.startForwarding(4)
	s.backUpDisk(2)
	s.addLinkFault(2*time.Second, linkFault{isStalled: true, isAffected: func(_, to *node, channel transport.Channel) bool {
		return to.id == 1 && channel == transport.RequestChannel
	}})
	s.startWrite(4, 0)
	s.runFor(10 * time.Millisecond)
	s.healLinks()
	s.restartNode(s.getNode(2), 0)
	s.getLink(s.getNode(2), s.getNode(1)).lastDeliveryAt[transport.RequestChannel] = 0
	s.startWrite(4, 0)
	s.runFor(3 * time.Second)
}
