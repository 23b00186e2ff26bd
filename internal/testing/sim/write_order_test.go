package sim

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// longDelay exceeds the time for which a node remembers an uncertain write.
const longDelay = 15 * time.Second

// writeOrderScenarios deliver a write long after its reply of UNCERTAIN, and after a later write of its key.
var writeOrderScenarios = []scenario{
	{"proposal-arrives-after-uncertain", 3, 1, nil, func(s *simulation) {
		s.stallMessages(longDelay, nodeIDs{4}, allNodes, transport.RequestChannel)
		s.overwriteUncertainWrite(s.startWrite(4, 0), 2)
	}},
	{"restarted-leader-relays-without-clock-reference", 3, 1, nil, func(s *simulation) {
		// Node 1 copies writes to a candidate, before and after it can convert their deadlines to that node's clock.
		s.crashNode(s.getNode(1))
		s.stallMessages(100*time.Millisecond, nodeIDs{2, 3}, nodeIDs{1}, transport.LeaseChannel)
		s.startNode(s.getNode(1))
		term := s.getStoredTerm(2)
		s.runUntil(func() bool { return max(s.getStoredTerm(2), s.getStoredTerm(3)) > term })
		s.stallMessages(120*time.Millisecond, nodeIDs{1, 2, 3}, nodeIDs{2, 3}, transport.RaftChannel) // The votes.
		first := s.startWrite(4, 0)
		s.runFor(100 * time.Millisecond)
		second := s.startWrite(4, 0)
		s.requireSuccess(first)
		s.requireSuccess(second)
	}},
	{"bulk-forwards-outlast-catching-up", 3, 1, nil, func(s *simulation) {
		// Node 4 forwards a write that takes 3 s, and has a current copy again before it ends.
		s.stallMessages(s.leasePeriod+300*time.Millisecond, allNodes, nodeIDs{4}, transport.FeedChannel)
		s.repeatWrites(1, s.leasePeriod)
		s.stallMessages(3*time.Second, allNodes, nodeIDs{4}, transport.RequestChannel)
		forwarded := s.submitValue(4, "forwarded", command.LowPriority)
		s.runFor(800 * time.Millisecond)
		s.requireLaterValue(s.submitValue(4, "later", command.LowPriority))
		if *forwarded != "+OK\r\n" {
			s.failf("availability", "the reply to the forwarded write is %q, expected OK", *forwarded)
		}
	}},
	{"proposal-reaches-resumed-leader", 1, 1, nil, func(s *simulation) {
		s.stallMessages(100*time.Millisecond, nodeIDs{2}, nodeIDs{1}, transport.RequestChannel)
		first := s.startWrite(2, 0)
		s.runFor(20 * time.Millisecond)
		s.suspendProcess(s.getNode(1).process, 50*time.Millisecond, 0)
		s.runFor(150 * time.Millisecond)
		second := s.startWrite(2, 0)
		s.requireSuccess(first)
		s.requireSuccess(second)
	}},
	{"proposal-waits-for-paused-leader", 1, 2, nil, func(s *simulation) {
		// The leader's clock without its suspends has not reached the deadline.
		s.stallMessages(6*time.Second, nodeIDs{2}, allNodes, transport.RequestChannel)
		abandoned := s.startWrite(2, 0)
		s.suspendProcess(s.getNode(1).process, 4*time.Second, 0)
		s.runFor(5 * time.Second)
		s.overwriteUncertainWrite(abandoned, 3)
	}},
	{"origin-overestimates-its-suspend", 3, 1, nil, func(s *simulation) {
		s.stallMessages(2*time.Second, nodeIDs{4}, allNodes, transport.RequestChannel)
		abandoned := s.startWrite(4, 0)
		s.runFor(20 * time.Millisecond)
		s.suspendProcess(s.getNode(4).process, 10*time.Millisecond, 4*time.Second)
		s.overwriteUncertainWrite(abandoned, 2)
	}},
	{"forward-arrives-after-uncertain", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.getHolderAndNeighbor()
		s.stallMessages(longDelay, nodeIDs{neighbor}, nodeIDs{holder}, transport.RequestChannel)
		s.overwriteUncertainWrite(s.startWrite(neighbor, 0), 2)
	}},
	{"proposal-outlives-forward-target", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.getHolderAndNeighbor()
		s.stallMessages(s.leasePeriod, nodeIDs{holder}, nodeIDs{1, 2, 3}, transport.RequestChannel)
		abandoned := s.startWrite(neighbor, 0)
		s.runFor(50 * time.Millisecond)
		s.pauseProcess(s.getNode(holder).process, longDelay)
		pausedAt := s.now
		if duration := s.overwriteUncertainWrite(abandoned, neighbor).returnedAt - pausedAt; duration > s.leasePeriod {
			s.failf("availability", "the key's next write ends %v after the pause, expected at most %v", duration, s.leasePeriod)
		}
	}},
	{"slow-forward-is-renewed", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.getHolderAndNeighbor()
		s.dropMessages(nodeIDs{holder}, nodeIDs{1, 2, 3}, transport.RequestChannel)
		slow := s.startWrite(neighbor, 0)
		s.runFor(s.leasePeriod * 5 / 4)
		s.healLinks()
		s.requireSuccess(slow)
	}},
	{"large-forward-outlasts-slow-link", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.getHolderAndNeighbor()
		s.addLinkFault(answerTimeout, linkFault{delay: s.leasePeriod * 3 / 4, isAffected: func(from, to *node, channel transport.Channel) bool {
			return from.id == holder && to.id != neighbor && channel == transport.RequestChannel
		}})
		request, err := command.Parse(2, [][]byte{[]byte("SET"), slices.Concat(s.slots[0].keys[0].name, []byte(":large")), make([]byte, command.MaxValueSize)})
		s.requireNoError(err)
		p, reply := s.getNode(neighbor).process, ""
		p.callEngine(localSource, func() { p.engine.Submit(request, func(encoded []byte, _ bool) { reply = string(encoded) }) })
		if s.runFor(answerTimeout); reply != command.ReplyOK {
			s.failf("availability", "the reply is %q, expected OK", reply)
		}
	}},
	{"later-forward-times-out-first", 3, 1, nil, func(s *simulation) {
		// The end of the second forward must not open another path while the first is in progress.
		s.dropMessages(nodeIDs{4}, nodeIDs{1, 3})
		s.startForwarding(4)
		s.stallMessages(s.leasePeriod*2/5, nodeIDs{4}, nodeIDs{2}, transport.RequestChannel)
		first := s.startWrite(4, 0)
		request, err := command.Parse(2, [][]byte{[]byte("DEL"), slices.Concat(s.slots[0].keys[0].name, []byte(":absent"))})
		s.requireNoError(err)
		p := s.getNode(4).process
		p.callEngine(localSource, func() { p.engine.EngineSet[0].SubmitQueued(request, 3790*time.Millisecond, func([]byte, bool) {}) }) // 10 ms remain.
		s.runFor(100 * time.Millisecond)
		s.healLinks()
		for range 6 {
			s.runFor(100 * time.Millisecond)
			s.startWrite(4, 0)
		}
		s.requireSuccess(first)
		s.runFor(answerTimeout)
	}},
	{"forward-target-restarts", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.getHolderAndNeighbor()
		s.loseWrite(neighbor, nodeIDs{holder})
		s.restartNode(s.getNode(holder), 20*time.Millisecond)
		s.runFor(s.leasePeriod / 20)
		next := s.startWrite(neighbor, 1)
		if s.requireSuccess(next); next.returnedAt-next.calledAt > s.leasePeriod*3/8 {
			s.failf("availability", "%v waits for a write to a process that has ended", next)
		}
	}},
}

// overwriteUncertainWrite writes the key of abandoned through a node, as soon as abandoned is answered.
func (s *simulation) overwriteUncertainWrite(abandoned *operation, id topology.NodeID) (successor *operation) {
	if s.runUntil(func() bool { return abandoned.outcome != pending }); abandoned.outcome == refused {
		s.failf("precondition", "%v is refused", abandoned)
	}
	successor = s.startWrite(id, 0)
	s.requireSuccess(successor)
	s.runFor(longDelay)
	return successor
}
