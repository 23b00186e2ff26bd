package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/testing/model"
)

// clockSample is a client's sample of the elapsed clock of a process.
type clockSample struct {
	process    *process
	elapsed    clock.Instant
	receivedAt time.Duration
}

func (s *simulation) sampleClock(id topology.NodeID) clockSample {
	p := s.getNode(id).process
	return clockSample{p, p.Read().Elapsed, s.now}
}

// startBoundedRead reads key 0 with the bound that a client computed boundAge ago.
func (s *simulation) startBoundedRead(sample clockSample, boundAge time.Duration) *operation {
	op := s.newOperation(sample.process, s.slots[0], step{kind: getStep})
	op.clockBound = sample.elapsed.Add(time.Duration(float64(s.now-boundAge-sample.receivedAt) * (1 - clock.MaxDrift)))
	return s.startOperation(op)
}

// requireCurrentValue requires that read returns the value of write, or is refused.
func (s *simulation) requireCurrentValue(read, write *operation) {
	if s.runUntil(func() bool { return read.outcome != pending }); read.outcome != refused && read.reply != model.FormatValue(model.Record{Exists: true, Value: write.id}) {
		s.failf("stale-read", "%v follows %v", read, write)
	}
}

// clockBoundScenarios read at node 4 before any voter's message has revealed the pause of its machine (rule R4). They set
// hasWrongClocks, so that only the reads are checked, and not the node's interval.
var clockBoundScenarios = []scenario{
	{"clock-bound-outlasts-lease", 3, 1, useScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true
		var write, read *operation
		sample := s.sampleClock(4)
		s.pauseMachine(4, 3*time.Second, func() {
			s.isolateNode(4)
			write = s.runTemplate(1, "SET key id")
			read = s.startBoundedRead(sample, 0)
		})
		s.requireCurrentValue(read, write)
	}},
	{"clock-bound-spans-visibility-time", 3, 1, useScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true
		var read *operation
		sample, write := s.sampleClock(4), s.startTemplate(1, "SET key id")
		s.runUntil(func() bool { return s.getLastVisibilityTime() > write.calledAt })
		s.runFor(140 * time.Millisecond) // The node has acknowledged the intent.
		s.isolateNode(4)
		s.pauseMachine(4, 400*time.Millisecond, func() {
			s.requireReply(write, "+OK\r\n")
			read = s.startBoundedRead(sample, 0)
		})
		s.healLinks()
		s.requireReply(read, model.FormatValue(model.Record{Exists: true, Value: write.id}))
	}},
	{"clock-bound-reveals-pause-below-round-trip", 3, 1, useScheduledWrites, func(s *simulation) {
		s.hasWrongClocks = true
		for _, duration := range []time.Duration{10 * time.Millisecond, 75 * time.Millisecond} {
			write := s.startTemplate(1, "SET key id")
			s.runUntil(func() bool { return s.getLastVisibilityTime() > write.calledAt })
			s.runFor(s.getLastVisibilityTime() - s.now - duration + 4*time.Millisecond)
			sample := s.sampleClock(4)
			s.pauseMachine(4, duration, func() { s.requireReply(write, "+OK\r\n") })
			s.requireCurrentValue(s.startBoundedRead(sample, 0), write)
			s.restartWithSourceError(4, 0)
			s.waitUntilServing()
		}
	}},
	{"wrong-clock-bound-delays-only-its-read", 3, 1, useScheduledWrites, func(s *simulation) {
		write, sample := s.runTemplate(4, "SET key id"), s.sampleClock(4)
		sample.elapsed = sample.elapsed.Add(1000 * time.Hour)
		read := s.startBoundedRead(sample, 0)
		for ; read.outcome == pending; s.runFor(time.Millisecond) {
			if !s.probeKey(sample.process, s.slots[0], 0) {
				s.failf("slow-read", "node 4 reads nothing locally during %v", read)
			}
		}
		s.requireReply(read, model.FormatValue(model.Record{Exists: true, Value: write.id}))
		s.requireClockPauseCounts()
	}},
}

// getLastVisibilityTime returns that of the last entry in the Raft log of node 1.
func (s *simulation) getLastVisibilityTime() time.Duration {
	entries := s.getStoredLog(1).Entries
	last, err := rangelog.DecodeEntry(storage.Position{}, entries[len(entries)-1].Data)
	s.requireNoError(err)
	return time.Duration(last.VisibleAt - wallEpoch)
}
