package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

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
