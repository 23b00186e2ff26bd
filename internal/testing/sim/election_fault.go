package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// These faults follow the protocol's own events. One at a random time rarely falls between an election and its first append.

// failLeaders lets two or three consecutive leaders of one range append entries that no follower receives, so that the
// voters' logs conflict. It returns them in order.
func (s *simulation) failLeaders(written *slot) (leaders []*node) {
	rangeID, isActive := written.rangeID, true
	var sender *node
	s.addLinkFault(3*s.leasePeriod, linkFault{isLost: func(from, _ *node, channel transport.Channel, payload []byte) bool {
		isLost := isActive && channel == transport.RaftChannel && s.hasRecord(payload, rangeID, isAppend)
		if isLost {
			sender = from
		}
		return isLost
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
		s.runFor(s.drawDuration(0, s.leasePeriod/40))
		s.restartNode(leader, s.drawDuration(0, s.leasePeriod/4))
	}
	isActive = false
	return leaders
}

func (s *simulation) startSet(n *node, written *slot) {
	if n.process != nil {
		s.startCommand(n.process, written, step{kind: setStep})
	}
}

func isAppend(d *message.Decoder) bool {
	if d.Kind != message.RaftKind {
		return false
	}
	m, err := d.ReadRaft()
	return err == nil && m.Type == consensus.Append
}

func isLeaderlessReport(d *message.Decoder) bool { return d.Kind == message.LeaderlessKind }

func (s *simulation) hasRecord(payload []byte, rangeID topology.RangeID, isMatch func(*message.Decoder) bool) bool {
	d := message.NewDecoder(payload, s.cluster.CountAllRanges())
	for d.ReadNext() {
		if d.Range == rangeID && isMatch(&d) {
			return true
		}
	}
	return false
}

// rebootDuringElection makes the recovery round of a voter span an election. From about the time of its queries, only one
// candidate gets the reports that it needs. One other voter receives only its first appends, and answers late.
func (s *simulation) rebootDuringElection(target *node, _ time.Duration) {
	written := drawElement(s.random, s.slots...)
	// The roles go to the failed leaders first, whose logs differ most.
	nodes := s.failLeaders(written)
	slices.Reverse(nodes)
	rangeID := written.rangeID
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
	s.addLinkFault(candidacy+s.drawDuration(candidacy*3/4, candidacy), linkFault{isStalled: true, isAffected: func(from, to *node, channel transport.Channel) bool {
		return from == rebooted && to == late && channel == transport.RaftChannel
	}})
	electionAt, remainingAppendCount := s.now+candidacy+s.drawDuration(0, candidacy/4), 1+s.random.IntN(2)
	s.addLinkFault(2*candidacy, linkFault{isLost: func(_, to *node, channel transport.Channel, payload []byte) bool {
		switch {
		case channel != transport.RaftChannel:
			return to == late && channel == transport.FeedChannel
		case to == late && s.hasRecord(payload, rangeID, isAppend):
			remainingAppendCount--
			return remainingAppendCount < 0
		default:
			return (to != candidate || s.now < electionAt) && s.hasRecord(payload, rangeID, isLeaderlessReport)
		}
	}})
	s.runFor(s.drawDuration(candidacy, 4*candidacy))
}
