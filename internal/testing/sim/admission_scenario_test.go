package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// admissionScenarios have three voters, and make writes wait at their origin or at the leader, node 1.
var admissionScenarios = []scenario{
	{"urgent-write-follows-its-connection", 3, 2, nil, func(s *simulation) {
		s.fillWindows(4, time.Second)
		first, second := s.submitToSlot(4, "INCR", false), s.submitToSlot(4, "INCR", true)
		s.requireIncrementOrder(first, second)
	}},
	{"urgent-write-admits-its-predecessors", 3, 2, nil, func(s *simulation) {
		s.fillWindows(2, 1500*time.Millisecond)
		first, second := s.submitToSlot(4, "INCR", false), s.submitToSlot(4, "INCR", true)
		s.requireIncrementOrder(first, second)
	}},
	{"urgent-key-passes-full-windows", 3, 2, func(chosen *settings) {
		chosen.visibility.IsUrgentKey = func(key []byte) bool { return strings.HasSuffix(string(key), "INCR") }
	}, func(s *simulation) {
		s.fillWindows(4, 2500*time.Millisecond)
		s.requireIncrementOrder(s.submitRequest(4, s.parseSlotCommand("INCR"), command.UnpipelinedPriority))
	}},
	{"renewal-waits-for-admission-past-deadline", 3, 2, useScheduledWrites, func(s *simulation) {
		s.runUntilRenewalTime()
		s.stallMessages(500*time.Millisecond, nodeIDs{4}, allNodes, transport.RequestChannel)
		s.scheduleAfterDeadline(func() { s.submitToSlot(5, "INCR", true) })
		renewal := s.startTemplate(4, "PERSIST key")
		s.fillWindows(2, 1400*time.Millisecond)
		s.requireReply(renewal, formatInteger(1))
	}},
}

// fillWindows stops commits for duration, and fills the uplink window of origin and the commit window of the leader.
func (s *simulation) fillWindows(origin topology.NodeID, duration time.Duration) {
	s.stallMessages(duration, nodeIDs{1}, allNodes, transport.RaftChannel)
	for range 12 {
		s.submitRequest(origin, s.parseSlotCommand("SET", make([]byte, 64<<10)), command.PipelinedPriority)
	}
	s.runFor(s.maxLatency + 50*time.Millisecond)
}

// parseSlotCommand uses a key of the first slot that is outside the history, and ends with name.
func (s *simulation) parseSlotCommand(name string, arguments ...[]byte) *command.Request {
	request, err := command.Parse(2, append([][]byte{[]byte(name), fmt.Appendf(nil, "%s:%s", s.slots[0].keys[0].name, name)}, arguments...))
	s.requireNoError(err)
	return request
}

func (s *simulation) submitToSlot(origin topology.NodeID, name string, isUrgent bool) (reply *string) {
	request := s.parseSlotCommand(name)
	request.IsUrgent = isUrgent
	return s.submitRequest(origin, request, command.PipelinedPriority)
}

func (s *simulation) submitRequest(origin topology.NodeID, request *command.Request, priority command.Priority) *string {
	p, reply := s.getNode(origin).process, new(string)
	request.Priority = priority
	p.callEngine(localSource, func() { p.engine.Submit(request, func(encoded []byte, _ bool) { *reply = string(encoded) }) })
	return reply
}

func (s *simulation) requireIncrementOrder(replies ...*string) {
	s.runFor(answerTimeout)
	for index, reply := range replies {
		if expected := fmt.Sprintf(":%d\r\n", index+1); *reply != expected {
			s.failf("admission", "the reply to INCR %d is %q, expected %q", index, *reply, expected)
		}
	}
}
