package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// availabilityScenarios require that writes resume.
var availabilityScenarios = []scenario{
	{"write-follows-lost-forward", 3, 1, nil, func(s *simulation) {
		s.startForwarding(4)
		s.repeatWrites(4, s.leasePeriod/10)
		lost := s.loseWrite(4, allNodes)
		s.runUntil(func() bool { return lost.outcome != pending })
		next := s.startWrite(4, 0)
		s.runUntil(func() bool { return next.outcome != pending })
		if lost.outcome != uncertain || next.outcome != succeeded {
			s.failf("availability", "the outcomes are %d and %d, expected an uncertain write and then a successful one", lost.outcome, next.outcome)
		}
	}},
	{"forwards-keep-timing-out", 3, 1, nil, func(s *simulation) {
		s.startForwarding(4)
		s.loseWrite(4, nodeIDs{2, 3})
		s.dropMessages(nodeIDs{4}, nodeIDs{2, 3}, transport.RequestChannel)
		s.requireWriteWithin(4, 15*time.Second)
	}},
	{"leader-restarts-as-voter-returns", 2, 0, func(chosen *settings) { chosen.checkpointInterval = 100 * time.Millisecond }, func(s *simulation) {
		// Node 2 is removed with an unsynced store, and the leader compacts its log beyond the removal.
		original, sites := s.cluster.Sites, slices.Clone(s.cluster.Sites)
		sites[1].IsVoter = false
		s.getNode(2).diskStalledUntil[replica.SyncQueue] = s.now + 4*time.Second
		s.applyConfiguration(sites, s.cluster.Nodes)
		s.repeatWrites(1, 3*time.Second)
		// A restart before the next checkpoint leaves the leader's log base between the removal and the addition.
		s.getNode(1).diskStalledUntil[replica.SyncQueue] = s.now + time.Second
		s.applyConfiguration(original, s.cluster.Nodes)
		s.restoreDisk(1, s.backUpDisk(1))
		s.runFor(2 * time.Second)
		s.requireWriteWithin(1, 5*time.Second)
	}},
	{"voter-returns-with-old-log", 3, 0, func(chosen *settings) { chosen.checkpointInterval = time.Second }, func(s *simulation) {
		// Node 3 misses its removal and keeps its Raft log, and the leader compacts its own log beyond the removal.
		original, sites := s.cluster.Sites, slices.Clone(s.cluster.Sites)
		sites[2].IsVoter = false
		s.dropMessages(nodeIDs{3}, allNodes, transport.RaftChannel, transport.FeedChannel, transport.SnapshotChannel)
		s.applyConfiguration(sites, s.cluster.Nodes)
		s.repeatWrites(1, 3*time.Second)
		s.healLinks()
		s.dropMessages(nodeIDs{3}, allNodes, transport.RaftChannel)
		s.applyConfiguration(original, s.cluster.Nodes)
		s.runFor(300 * time.Millisecond)
		if s.getStoredTerm(3) == 0 || slices.Contains(s.getStoredLog(1).Base.Voters, 3) {
			s.failf("precondition", "node 3 has discarded its Raft log, or is a voter at the leader's log base")
		}
		// Without node 2 no recovery can finish, so node 3 must accept a snapshot from before its second addition.
		s.crashNodes(2)
		s.healLinks()
		s.requireWriteWithin(1, s.leasePeriod)
	}},
}

// startForwarding makes a holder lag, so that it forwards its writes.
func (s *simulation) startForwarding(id topology.NodeID) {
	s.dropFeed(id)
	s.startWrite(1, 1)
	s.runFor(s.leasePeriod)
}

// loseWrite starts a write whose request to any of targets is dropped, and heals all links.
func (s *simulation) loseWrite(id topology.NodeID, targets nodeIDs) *operation {
	s.dropMessages(nodeIDs{id}, targets, transport.RequestChannel)
	op := s.startWrite(id, 0)
	s.runFor(s.leasePeriod / 10)
	s.healLinks()
	return op
}

// requireWriteWithin sends a write every 100 ms until one succeeds.
func (s *simulation) requireWriteWithin(id topology.NodeID, timeout time.Duration) {
	write, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("counter")})
	s.requireNoError(err)
	p, hasSucceeded := s.getNode(id).process, false
	for deadline := s.now + timeout; !hasSucceeded; s.runFor(100 * time.Millisecond) {
		if s.now > deadline {
			s.failf("availability", "no write of node %d succeeds within %v", id, timeout)
		}
		p.callEngine(localSource, func() {
			p.engine.Submit(write, func(reply []byte, _ bool) { hasSucceeded = hasSucceeded || !bytes.HasPrefix(reply, []byte("-")) })
		})
	}
}
