package sim

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"leasekv/internal/message"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
)

// These faults follow the protocol's own events. One at a random time rarely falls between an election and its first append.

// failLeaders lets two or three consecutive leaders of one range append entries that no follower receives, so that the
// voters' logs conflict. It returns them in order.
func (s *simulation) failLeaders(written *slot) (leaders []*node) {
	rangeID, muted := written.id.GetRange(s.rangeCount), map[*node]*process{}
	var sender *node
	isSelecting := true
	s.addLinkFault(3*s.leasePeriod, linkFault{isLost: func(from, _ *node, channel transport.Channel, payload []byte) bool {
		if channel == transport.RaftChannel && isSelecting && sender == nil && s.hasAppend(payload, rangeID) {
			sender, muted[from] = from, from.process
		}
		return channel == transport.RaftChannel && muted[from] == from.process
	}})
	s.startSet(drawElement(s.random, s.nodes...), written) // Its append identifies the leader.
	for remainingCount := 2 + s.random.IntN(2); remainingCount > 0; remainingCount-- {
		sender = nil
		for deadline := s.now + s.leasePeriod*3/4; sender == nil && s.now < deadline; {
			s.runFor(s.leasePeriod / 100)
		}
		if sender == nil {
			break
		}
		leader := sender
		leaders = append(leaders, leader)
		s.tracef("leader %d of range %d replicates nothing", leader.id, rangeID)
		for range 1 + s.random.IntN(4) {
			s.startSet(leader, written)
		}
		s.runFor(s.drawDuration(0, s.leasePeriod/8))
		s.restartNode(leader, s.drawDuration(0, s.leasePeriod/2))
	}
	isSelecting = false
	return leaders
}

func (s *simulation) startSet(n *node, written *slot) {
	if n.process != nil {
		s.startCommand(n.process, written, step{kind: setStep})
	}
}

func (s *simulation) hasAppend(payload []byte, rangeID topology.RangeID) bool {
	for d := message.NewDecoder(payload, s.rangeCount); d.ReadNext(); {
		if d.Kind == message.RaftKind && d.Range == rangeID && d.ReadRaft().GetType() == pb.MsgApp {
			return true
		}
	}
	return false
}

// rebootDuringElection makes the recovery round of a voter span an election. From about the time of its queries, only one
// candidate reaches the other voters. One of those receives only its first appends, and answers late.
func (s *simulation) rebootDuringElection(target *node, _ time.Duration) {
	written := drawElement(s.random, s.slots...)
	// The roles go to the failed leaders first, whose logs differ most.
	nodes := s.failLeaders(written)
	slices.Reverse(nodes)
	rangeID := written.id.GetRange(s.rangeCount)
	voters := s.cluster.GetVoters(rangeID)
	for _, index := range s.random.Perm(len(voters)) {
		nodes = append(nodes, s.getNode(voters[index]))
	}
	takeNode := func() *node {
		taken := append(nodes, target)[0]
		nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n == taken })
		return taken
	}
	rebooted, candidate, late, candidacy := takeNode(), takeNode(), takeNode(), s.leasePeriod/2
	s.tracef("node %d reboots, node %d can be elected, and node %d answers late", rebooted.id, candidate.id, late.id)
	s.cutPower(rebooted, time.Millisecond)
	addRaftFault := func(duration time.Duration, fault linkFault, isAffected func(from, to *node) bool) {
		fault.isAffected = func(from, to *node, channel transport.Channel) bool {
			return channel == transport.RaftChannel && isAffected(from, to)
		}
		s.addLinkFault(duration, fault)
	}
	stall := linkFault{isStalled: true}
	isElectionLink := func(from, to *node) bool { return from != rebooted && to != rebooted }
	addRaftFault(candidacy+s.drawDuration(0, candidacy/4), stall, isElectionLink)
	addRaftFault(2*candidacy, stall, func(from, to *node) bool { return isElectionLink(from, to) && from != candidate && to != candidate })
	addRaftFault(candidacy+s.drawDuration(candidacy*3/4, candidacy), stall, func(from, to *node) bool { return from == rebooted && to == late })
	s.runFor(candidacy)
	remainingCount := 1 + s.random.IntN(2)
	s.addLinkFault(candidacy, linkFault{isLost: func(_, to *node, channel transport.Channel, payload []byte) bool {
		if to == late && channel == transport.RaftChannel && s.hasAppend(payload, rangeID) {
			remainingCount--
			return remainingCount < 0
		}
		return to == late && channel == transport.FeedChannel
	}})
	s.runFor(s.drawDuration(0, 3*candidacy))
}
