package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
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
	{"uncertain-forward-precedes-later-write-of-slot", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.getHolderAndNeighbor()
		submitWrite := func(connection command.QueueObserver, line string) (reply *string) {
			request, err := command.Parse(2, bytes.Fields(fmt.Appendf(nil, line, s.slots[0].keys[0].name)))
			s.requireNoError(err)
			request.QueueObserver = connection
			return s.submitRequest(neighbor, request, command.PipelinedPriority)
		}
		s.stallMessages(s.leasePeriod*2/5, nodeIDs{holder}, nodeIDs{1, 2, 3}, transport.RequestChannel)
		first := submitWrite(soleConnection{}, "SET %s:first 1")
		s.runFor(50 * time.Millisecond)
		s.pauseProcess(s.getNode(holder).process, longDelay)
		s.runFor(s.leasePeriod / 5)
		second, unrelated := submitWrite(soleConnection{}, "INCR %s:second"), submitWrite(nil, "INCR %s:unrelated")
		s.runFor(answerTimeout)
		if !strings.HasPrefix(*first, "-UNCERTAIN") {
			s.failf("precondition", "the reply to the first write is %q, expected UNCERTAIN", *first)
		}
		if !strings.HasPrefix(*second, "-TRYAGAIN") {
			s.failf("wrong-reply", "the reply to the write after an uncertain one of its connection and slot is %q, expected TRYAGAIN", *second)
		}
		s.requireRawReplies([]*string{unrelated, submitWrite(soleConnection{}, "INCR %s:second")}, ":1\r\n", ":1\r\n")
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
	{"write-follows-bulk-write-of-its-connection", 3, 1, nil, func(s *simulation) {
		s.fillWindows(4, time.Second)
		s.requireIncrementOrder(s.submitIncrement(4, command.BulkPriority, 0), s.submitIncrement(4, command.PipelinedPriority, 0))
	}},
	{"forward-follows-bulk-forward", 3, 1, addNeighbor, func(s *simulation) {
		holder, neighbor := s.getHolderAndNeighbor()
		s.fillWindows(holder, time.Second)
		s.requireIncrementOrder(s.submitIncrement(neighbor, command.LowPriority, 0), s.submitIncrement(neighbor, command.PipelinedPriority, 0))
	}},
	{"origin-refuses-rest-of-sequence", 3, 1, nil, func(s *simulation) {
		first := s.parseSlotCommand("INCR")
		first.Position, first.Deadline = command.SequencePosition{ID: 1, Index: 1}, 1
		s.dropMessages(nodeIDs{4}, allNodes, transport.RequestChannel) // The leader would refuse the second write too.
		s.requireSequenceRefusal(s.submitRequest(4, first, command.LowPriority), s.submitIncrement(4, command.LowPriority, 2))
	}},
	{"leader-refuses-rest-of-sequence", 3, 1, nil, func(s *simulation) { s.runSequenceAtFullLeader(4) }},
	{"leader-refuses-rest-of-forwarded-sequence", 3, 1, addNeighbor, func(s *simulation) {
		_, neighbor := s.getHolderAndNeighbor()
		s.runSequenceAtFullLeader(neighbor)
	}},
	{"new-leader-refuses-rest-of-sequence", 3, 1, nil, func(s *simulation) {
		s.fillLeader(1500 * time.Millisecond)
		first := s.submitIncrement(4, command.BulkPriority, 1)
		s.runFor(700 * time.Millisecond)
		second := s.submitIncrement(4, command.BulkPriority, 2)
		s.runUntil(func() bool { return *first != "" })
		s.crashNode(s.getNode(1))
		s.requireSequenceRefusal(first, second)
	}},
	{"resent-write-of-sequence-learns-of-its-refusal", 3, 1, nil, func(s *simulation) {
		// The refusal reaches the origin after it has resent the write, and no later request follows.
		s.fillLeader(1500 * time.Millisecond)
		s.stallMessages(2500*time.Millisecond, nodeIDs{1}, nodeIDs{4}, transport.RequestChannel)
		reply := s.submitIncrement(4, command.BulkPriority, 1)
		if s.runFor(answerTimeout); !strings.HasPrefix(*reply, "-TRYAGAIN") {
			s.failf("availability", "the reply to the refused write is %q, expected TRYAGAIN", *reply)
		}
	}},
	{"expired-proposal-of-sequence-is-refused", 3, 1, nil, func(s *simulation) {
		// The first write is accepted, and waits for its record until the leader gives it up. The second would then follow at once.
		s.stallRecordLoads(s.now + 3500*time.Millisecond)
		first := s.submitIncrement(4, command.BulkPriority, 1)
		s.runFor(time.Second)
		s.requireSequenceRefusal(first, s.submitIncrement(4, command.BulkPriority, 2))
	}},
	{"busy-range-leaves-refusing-voter", 3, 1, func(chosen *settings) {
		chosen.minLatency, chosen.maxLatency = 20*time.Millisecond, 50*time.Millisecond
		chosen.getLatency = func(from, to int) time.Duration {
			return chooseValue(from+to == 5, chosen.minLatency, chosen.maxLatency)
		}
	}, func(s *simulation) {
		// Node 4 forwards to node 3, and always has a write in progress there.
		s.startForwarding(4)
		var replies []*string
		for index := range 400 {
			if replies = append(replies, s.submitIncrement(4, command.PipelinedPriority, 0)); index == 10 {
				s.dropMessages(nodeIDs{3}, nodeIDs{1, 2})
			}
			s.runFor(s.leasePeriod / 100)
		}
		s.runFor(answerTimeout)
		// Only the writes that node 3 has accepted may fail. Those that it has refused take the next path, in order.
		lastCount := 0
		for index, reply := range replies {
			count, err := strconv.Atoi(strings.Trim(*reply, ":\r\n"))
			if err == nil && count <= lastCount || err != nil && (index > 200 || strings.HasPrefix(*reply, "-CLUSTERDOWN")) {
				s.failf("availability", "the reply to INCR %d is %q, expected an integer above %d", index, *reply, lastCount)
			}
			lastCount = max(lastCount, count)
		}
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

// soleConnection gives requests the identity of one client's connection.
type soleConnection struct{}

func (soleConnection) AddQueuedWrites(_, _ int) {}

// submitIncrement puts the write into a sequence unless index is zero.
func (s *simulation) submitIncrement(origin topology.NodeID, priority command.Priority, index uint64) (reply *string) {
	request := s.parseSlotCommand("INCR")
	request.Position, request.QueueObserver = command.SequencePosition{ID: min(index, 1), Index: index}, soleConnection{}
	return s.submitRequest(origin, request, priority)
}

// fillLeader makes writes wait for admission at node 1 for duration.
func (s *simulation) fillLeader(duration time.Duration) {
	s.stallMessages(duration, nodeIDs{1}, allNodes, transport.RaftChannel)
	for _, filler := range (nodeIDs{1, 2, 3}) {
		for range 12 {
			s.submitRequest(filler, s.parseSlotCommand("SET", make([]byte, 64<<10)), command.PipelinedPriority)
		}
	}
	s.runFor(s.maxLatency + 50*time.Millisecond)
}

// runSequenceAtFullLeader makes two writes of one sequence wait at the leader. Only the first waits long enough to be refused for that.
func (s *simulation) runSequenceAtFullLeader(origin topology.NodeID) {
	s.fillLeader(1500 * time.Millisecond)
	first := s.submitIncrement(origin, command.BulkPriority, 1)
	s.runFor(700 * time.Millisecond)
	s.requireSequenceRefusal(first, s.submitIncrement(origin, command.BulkPriority, 2))
}

func (s *simulation) requireSequenceRefusal(first, second *string) {
	if s.runFor(answerTimeout); !strings.HasPrefix(*first, "-TRYAGAIN") {
		s.failf("precondition", "the reply to the first write is %q, expected TRYAGAIN", *first)
	}
	if !strings.HasPrefix(*second, "-TRYAGAIN") {
		s.failf("wrong-reply", "the reply to the write after a refused one is %q, expected TRYAGAIN", *second)
	}
}
