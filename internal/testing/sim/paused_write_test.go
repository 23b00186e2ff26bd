package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
	"github.com/leasekv/leasekv/internal/testing/model"
)

// pausedWriteScenarios stop the clocks of a write's origin until its deadline has passed everywhere else (rule R5).
var pausedWriteScenarios = []scenario{
	{"paused-write-is-not-resent", 3, 1, useScheduledWrites, func(s *simulation) { s.runPausedWrite(4, 5*time.Second) }},
	{"paused-write-outlasts-lease-streams", 3, 1, useScheduledWrites, func(s *simulation) { s.runPausedWrite(4, 15*time.Second) }},
	{"paused-write-at-leader", 3, 1, useScheduledWrites, func(s *simulation) { s.runPausedWrite(1, 15*time.Second) }},
	{"paused-write-waits-at-voter", 3, 1, useScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true
		s.crashNode(s.getNode(3)) // Node 1 stays the leader.
		s.runTemplate(4, "SET key id")
		s.stallRecordLoads(s.now + 5130*time.Millisecond)
		write := s.startTemplate(4, "SET key id XX")
		s.runFor(2 * s.maxLatency)
		s.pauseMachine(1, 5*time.Second, func() { s.runUntil(func() bool { return write.outcome != pending }) })
		later := s.startTemplate(1, "SET key id") // It needs no record, so it could overtake the other.
		s.runFor(answerTimeout)
		if read := s.runTemplate(2, "GET key"); later.outcome == succeeded {
			s.requireCurrentValue(read, later)
		}
	}},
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

func TestWriteIsNotForwardedAfterUndetectedMachinePause(t *testing.T) {
	chosen := getScenarioSettings(3, 1)
	useNeighborsAndScheduledWrites(&chosen)
	lateWriteCount := 0
	for seed := range uint64(6) {
		if violation := runScript(seed+1, getTraceOutput(), chosen, func(s *simulation) {
			s.waitUntilServing()
			s.runPausedForward(time.Second)
		}).Violation; violation != nil {
			require.Equal(t, "wrong-reply", violation.Kind, violation)
			lateWriteCount++
		}
	}
	assert.Zero(knownissue.ExpectFailure(t, "write-outlives-undetected-pause"), lateWriteCount)
}
