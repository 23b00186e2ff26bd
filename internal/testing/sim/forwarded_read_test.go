package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/testing/model"
)

func useNeighborsAndScheduledWrites(chosen *settings) {
	addThreeNeighbors(chosen)
	useScheduledWrites(chosen)
}

// forwardedReadScenarios forward a read to a node before any voter's message has revealed the pause of its machine (rule R4).
var forwardedReadScenarios = []scenario{
	{"forwarded-read-outlasts-lease", 3, 1, useNeighborsAndScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true
		var write *operation
		holder, forwarder := s.findHolderAndForwarder()
		s.runFor(6 * s.leasePeriod) // The forwarder stops watching the holder, and so does not avoid it.
		s.pauseMachine(holder, 3*time.Second, func() {
			s.keepOnlyRequests(holder)
			write = s.runTemplate(1, "SET key id")
		})
		s.requireCurrentValue(s.startTemplate(forwarder, "GET key"), write)
	}},
	{"forwarded-read-spans-visibility-time", 3, 1, useNeighborsAndScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true
		const duration = 30 * time.Millisecond
		holder, forwarder := s.findHolderAndForwarder()
		write := s.startTemplate(1, "SET key id")
		s.runUntil(func() bool { return s.getLastVisibilityTime() > write.calledAt })
		s.runFor(s.getLastVisibilityTime() - s.now - duration + 4*time.Millisecond)
		s.pauseMachine(holder, duration, func() { s.requireReply(write, "+OK\r\n") })
		s.requireReply(s.startTemplate(forwarder, "GET key"), model.FormatValue(model.Record{Exists: true, Value: write.id}))
	}},
	{"forwarded-read-between-paused-machines", 3, 1, useNeighborsAndScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true
		var write, read *operation
		holder, forwarder := s.findHolderAndForwarder()
		sample := s.sampleClock(forwarder)
		s.pauseMachine(holder, 3*time.Second+time.Millisecond, func() {
			s.pauseMachine(forwarder, 3*time.Second, func() {
				s.keepOnlyRequests(holder, forwarder)
				write = s.runTemplate(1, "SET key id")
				read = s.startBoundedRead(sample, 0)
			})
		})
		s.requireCurrentValue(read, write)
	}},
	{"forwarded-read-after-pause-within-clock-error", 3, 1, func(chosen *settings) {
		addThreeNeighbors(chosen)
		useDistantOrigin(chosen)
		chosen.visibility.Mode = replica.ScheduleNone
		chosen.getLatency = func(from, to int) time.Duration { // The whole site is distant.
			return chooseValue(max(from, to) >= 3, chosen.maxLatency, chosen.minLatency)
		}
	}, func(s *simulation) {
		s.hasWrongClocks = true
		holder, forwarder := s.findHolderAndForwarder()
		s.restartWithSourceError(holder, time.Minute) // Both intervals are then a round trip wide.
		s.restartWithSourceError(forwarder, -time.Minute)
		s.waitUntilServing()
		s.runFor(6 * s.leasePeriod) // The forwarder stops watching the holder.
		s.stallMessages(s.leasePeriod, nodeIDs{holder}, allNodes, transport.LeaseChannel)
		s.runFor(s.maxLatency + 10*time.Millisecond) // The last grants are on their way.
		s.keepOnlyRequests(holder)
		write := s.startTemplate(1, "SET key id")
		s.runFor(s.maxLatency + 10*time.Millisecond)
		s.pauseMachine(holder, 380*time.Millisecond, func() {})
		s.requireReply(write, "+OK\r\n")
		s.requireCurrentValue(s.startTemplate(forwarder, "GET key"), write)
	}},
}

// keepOnlyRequests drops the messages that would renew the leases of ids, or reveal their pause.
func (s *simulation) keepOnlyRequests(ids ...topology.NodeID) {
	s.dropMessages(ids, nodeIDs{1, 2, 3, 4, 5, 6, 7}, transport.LeaseChannel, transport.FeedChannel)
}
