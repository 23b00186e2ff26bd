package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/network/transport"
)

const transitPauseDuration = 7 * time.Second

func runWithFirstLeader(seed uint64, chosen settings, script func(*simulation)) Result {
	useScheduledWrites(&chosen)
	return runScript(seed, getTraceOutput(), chosen, func(s *simulation) {
		s.waitUntilServing()
		s.runUntil(func() bool { return isLeader(s.getNode(1)) })
		s.runFor(3 * time.Second)
		s.hasWrongClocks = true
		script(s)
		s.runFor(answerTimeout)
	})
}

// pauseWithWriteInTransit delivers a timed-out write of the last node to node 1 delay after its pause, and before any lease message from another site.
func (s *simulation) pauseWithWriteInTransit(delay time.Duration, duringPause func()) {
	origin := s.nodes[len(s.nodes)-1].id
	s.stallMessages(transitPauseDuration+delay, nodeIDs{origin}, allNodes, transport.RequestChannel)
	s.addLinkFault(transitPauseDuration+500*time.Millisecond, linkFault{isStalled: true, isAffected: func(from, to *node, channel transport.Channel) bool {
		return to.id == 1 && from.site != to.site && channel == transport.LeaseChannel
	}})
	s.startTemplate(origin, "SET key id")
	s.pauseMachine(1, transitPauseDuration, duringPause)
}

// The pause begins while the leader takes its first samples of the peers' clocks.
func TestPauseDuringFirstSamplesKeepsWriteOrder(t *testing.T) {
	for name, discardSamples := range map[string]func(*simulation){
		"earlier pause": func(s *simulation) { s.pauseMachine(1, time.Second/2, func() {}) },
		"restarted peers": func(s *simulation) {
			s.crashNodes(2, 3)
			s.startNodes(2, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for voterCount := 1; voterCount <= 2; voterCount++ {
				for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 20 * time.Millisecond {
					violation := runWithFirstLeader(1, getScenarioSettings(voterCount, 3-voterCount), func(s *simulation) {
						discardSamples(s)
						s.runFor(delay)
						s.pauseWithWriteInTransit(time.Millisecond, func() {})
						s.requireNoOverwrite(s.startTemplate(1, "SET key id"))
					}).Violation
					assert.Nil(t, violation, "voterCount %d, delay %v", voterCount, delay)
				}
			}
		})
	}
}

func TestPausedVoterRelaysNoOverdueWriteToRestartedLeader(t *testing.T) {
	for delay := 20 * time.Millisecond; delay < 500*time.Millisecond; delay += 10 * time.Millisecond {
		violation := runWithFirstLeader(uint64(delay), getScenarioSettings(3, 1), func(s *simulation) {
			s.stallMessages(transitPauseDuration+delay, nodeIDs{4}, allNodes, transport.RequestChannel)
			s.startTemplate(4, "SET key id")
			var later *operation
			s.pauseMachine(1, transitPauseDuration, func() {
				s.crashNodes(2, 3)
				s.startNodes(2, 3)
				s.runFor(5500 * time.Millisecond)
				later = s.runTemplate(2, "SET key id")
			})
			s.requireNoOverwrite(later)
		}).Violation
		assert.Nil(t, violation, "delay %v", delay)
	}
}
