package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// pauseMachine pauses the node together with its clocks, and the platform does not report it. duringPause must return
// within duration. No protocol protects a read that precedes the voters' messages, so the caller enables the probes again.
func (s *simulation) pauseMachine(id topology.NodeID, duration time.Duration, duringPause func()) {
	resumeAt := s.now + duration
	s.startMachinePause(id, duration)
	duringPause()
	if s.now >= resumeAt {
		s.failf("precondition", "duringPause returned %v after the resume", s.now-resumeAt)
	}
	s.runFor(resumeAt - s.now + time.Microsecond)
}

func (s *simulation) startMachinePause(id topology.NodeID, duration time.Duration) {
	p := s.getNode(id).process
	p.isProbeDisabled = true
	p.clockPauseCount++
	s.schedule(duration, func() {
		p.clockOrigin -= time.Duration(float64(duration) * minClockRate * (1 + p.node.drift))
		p.node.sourceError.offset -= duration
	})
	s.pauseProcess(p, duration)
}

func (s *simulation) enableProbes(id topology.NodeID) {
	p := s.getNode(id).process
	p.isProbeDisabled = false
	s.probeReads(p)
}

// requireClockPauseCounts requires that exactly the paused and suspended nodes raise the alert, once for each pause.
func (s *simulation) requireClockPauseCounts() {
	for _, p := range s.listProcesses() {
		if count := p.engine.GetStatus().ClockPauseCount; count != p.clockPauseCount {
			s.failf("clock-status", "node %d reports %d pauses, expected %d", p.node.id, count, p.clockPauseCount)
		}
	}
}

func isLeaseReply(channel transport.Channel, payload []byte) bool {
	return channel == transport.LeaseChannel && len(payload) > 0 && message.Kind(payload[0]) == message.LeaseReplyKind
}

// runUntilLeaseReply delivers one lease reply of sender to receiver, and drops the later ones until healLinks.
func (s *simulation) runUntilLeaseReply(sender, receiver topology.NodeID) {
	var arrivalTime time.Duration
	s.addLinkFault(s.getConvergenceTimeout(), linkFault{isLost: func(from, to *node, channel transport.Channel, payload []byte) bool {
		if !isLeaseReply(channel, payload) || to.id != receiver || from.id != sender {
			return false
		}
		if arrivalTime != 0 {
			return true
		}
		arrivalTime = s.now + s.getLink(from, to).latency + s.jitter
		return false
	}})
	s.runUntil(func() bool { return arrivalTime != 0 && s.now > arrivalTime })
}

var clockPauseScenarios = []scenario{
	{"machine-pause-outlasts-lease", 3, 1, nil, func(s *simulation) {
		s.pauseMachine(4, 3*time.Second, func() {
			// Only one voter reaches node 4, and only with the intent of another key.
			s.dropMessages(nodeIDs{4}, nodeIDs{2, 3})
			s.runFor(100 * time.Millisecond)
			s.startWrite(1, 1)
			s.runFor(100 * time.Millisecond)
			s.isolateNode(4)
			s.startWrite(1, 0)
		})
		s.enableProbes(4)
		s.healLinks()
		s.repeatWrites(4, time.Second)
		s.requireClockPauseCounts()
	}},
	{"machine-pause-spans-visibility-time", 3, 1, useScheduledWrites, func(s *simulation) {
		for _, id := range (nodeIDs{4, 3}) {
			s.startWrite(1, 0)
			s.runFor(140 * time.Millisecond) // The node has acknowledged the intent.
			s.pauseMachine(id, 400*time.Millisecond, func() {
				s.runFor(150 * time.Millisecond)
				s.startWrite(1, 1)
			})
			s.enableProbes(id)
			s.repeatWrites(id, 3*time.Second)
		}
		s.requireClockPauseCounts()
	}},
	{"machine-pause-outlasts-lease-stream", 1, 1, nil, func(s *simulation) {
		s.pauseMachine(2, 3*s.leasePeriod, func() { s.isolateNode(2) })
		s.healLinks()
		s.runUntil(func() bool { return s.getNode(2).process.engine.GetStatus().LeasedRangeCount == 0 })
		s.runFor(30 * time.Millisecond) // The first reply of the new stream has arrived, and the next tick has not run.
		s.enableProbes(2)
	}},
	// No reply of a new voter process reveals the pause, so the first one must replace the quorum estimate.
	{"machine-pause-outlasts-voter-process", 1, 1, nil, func(s *simulation) {
		for range 3 { // A tick between the reply and the probe also replaces the estimate.
			s.pauseMachine(2, 3*s.leasePeriod, func() {
				s.isolateNode(2)
				s.restartNode(s.getNode(1), time.Millisecond)
			})
			s.healLinks()
			s.runUntilLeaseReply(1, 2)
			s.enableProbes(2)
			s.healLinks()
			s.repeatWrites(2, time.Second)
		}
	}},
	// The first reply of a new voter process has a cover but no grant, and must not validate a grant from before the pause.
	{"machine-pause-outlasts-follower-process", 3, 1, nil, func(s *simulation) {
		// The cover's base includes the roster entries of the restart. Node 4 receives them unless the follower is its feed source.
		for _, follower := range (nodeIDs{2, 3}) {
			s.hasWrongClocks = true // The reply of one voter does not correct the quorum estimate.
			s.pauseMachine(4, 3*s.leasePeriod, func() {
				s.dropMessages(nodeIDs{4}, allNodes, transport.LeaseChannel)
				s.restartNode(s.getNode(follower), time.Millisecond)
			})
			s.healLinks()
			// A reply of another voter would reveal the pause. The followers' stream resets leave only the grant of node 1.
			s.dropMessages(nodeIDs{4}, nodeIDs{1})
			s.addLinkFault(s.getConvergenceTimeout(), linkFault{isLost: func(from, to *node, channel transport.Channel, payload []byte) bool {
				return from.id != follower && to.id == 4 && isLeaseReply(channel, payload)
			}})
			s.runUntilLeaseReply(follower, 4)
			s.runFor(2 * (s.maxLatency + s.jitter)) // The other follower's stream reset has arrived.
			s.isolateNode(4)
			s.enableProbes(4)
			s.repeatWrites(1, s.leasePeriod)
			s.healLinks()
			s.waitUntilServing()
		}
	}},
	{"voter-suspend-is-no-pause-of-holders", 3, 1, nil, func(s *simulation) {
		s.suspendProcess(s.getNode(2).process, 10*time.Millisecond, 2*time.Second)
		s.repeatWrites(4, time.Second)
		s.requireClockPauseCounts()
	}},
}
