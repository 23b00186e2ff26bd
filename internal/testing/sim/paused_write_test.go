package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/testing/model"
)

// pausedWriteScenarios stop the clocks of a write's origin until its deadline has passed everywhere else (rule R5).
var pausedWriteScenarios = []scenario{
	{"paused-write-is-not-resent", 3, 1, useScheduledWrites, func(s *simulation) { s.runPausedWrite(4, 5*time.Second) }},
	{"paused-write-outlasts-lease-streams", 3, 1, useScheduledWrites, func(s *simulation) { s.runPausedWrite(4, 15*time.Second) }},
	{"paused-write-at-leader", 3, 1, useScheduledWrites, func(s *simulation) { s.runPausedWrite(1, 15*time.Second) }},
	{"paused-write-is-not-forwarded", 3, 1, useNeighborsAndScheduledWrites, func(s *simulation) { s.runPausedForward(100 * time.Millisecond) }},
}

// runPausedWrite requires that a write whose first copy is lost does not overwrite one that starts after its timeout.
func (s *simulation) runPausedWrite(origin topology.NodeID, duration time.Duration) {
	s.hasWrongClocks = true
	var later *operation
	s.dropMessages(nodeIDs{origin}, nodeIDs{1, 2, 3}, transport.RequestChannel, transport.RaftChannel)
	s.startTemplate(origin, "SET key id")
	s.pauseMachine(origin, duration, func() {
		s.runFor(answerTimeout)
		s.healLinks()
		later = s.runTemplate(2, "SET key id")
	})
	s.runFor(answerTimeout)
	s.requireReply(s.startTemplate(2, "GET key"), model.FormatValue(model.Record{Exists: true, Value: later.id}))
}

// runPausedForward lets only the holder reach the forwarder until silenceDuration after its resume.
func (s *simulation) runPausedForward(silenceDuration time.Duration) {
	holder, forwarder := s.findHolderAndForwarder()
	s.restartWithSourceError(forwarder, 0) // It then has no sample of the holder's clock.
	s.runFor(s.leasePeriod)
	s.addLinkFault(5*time.Second+silenceDuration, linkFault{isStalled: true, isAffected: func(from, to *node, _ transport.Channel) bool {
		return to.id == forwarder && from.id != holder
	}})
	s.runPausedWrite(forwarder, 5*time.Second)
}
