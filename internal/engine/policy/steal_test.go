package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestOnlyAQueueBeyondTheStallsIsStanding(t *testing.T) {
	const stall = 100 * time.Millisecond
	timing := Timing{Period: 2 * time.Second}
	var meter StealMeter
	runTicks := func(count int, lateness time.Duration, sample LoadSample) StealReport {
		for range count {
			meter.AddSample(sample)
			meter.AddTick(timing.GetRenewalInterval()+lateness, false, timing)
		}
		return meter.StealReport
	}
	assert.Zero(t, runTicks(1, stall, LoadSample{StealShare: 0.005}))
	assert.Equal(t, StealReport{Percent: 25, StallDuration: stall}, runTicks(1, stall, LoadSample{StealShare: 0.25, QueueDelay: stall, Utilization: 0.8}))
	assert.InDelta(t, 0.6, meter.GetUtilization(), 0.001)
	assert.True(t, runTicks(8, 0, LoadSample{StealShare: 0.25, QueueDelay: stall / 2, Utilization: 1}).HasStandingQueue, "the queue does not drain")
	assert.InDelta(t, 1, meter.GetUtilization(), 0.001)
	assert.False(t, runTicks(1, 0, LoadSample{StealShare: 0.25}).HasStandingQueue)
	assert.True(t, runTicks(1, 0, LoadSample{StealShare: 0.25, QueueDelay: 2 * stall}).HasStandingQueue, "the queue is longer than a stall")
}

// Nodes 0 to 2 are the voters, of which 0 leads.
func TestStallsAloneSlowNoOrdinaryWrite(t *testing.T) {
	stalls := StealReport{Percent: 40, StallDuration: 100 * time.Millisecond}
	queue := StealReport{Percent: 40, StallDuration: 100 * time.Millisecond, HasStandingQueue: true}
	for name, test := range map[string]struct {
		load                  NodeLoad
		firstIndex, lastIndex int
		expected              Congestion
	}{
		"late timers":                 {NodeLoad{IsCongested: true, Utilization: 0.9, Steal: stalls}, 0, 3, NoCongestion},
		"late entries of one voter":   {NodeLoad{ReverseDelay: 200 * time.Millisecond, Steal: stalls}, 1, 1, NoCongestion},
		"transit delay beyond stalls": {NodeLoad{TransitDelay: 300 * time.Millisecond, Steal: stalls}, 1, 3, MildCongestion},
		"queue at one follower":       {NodeLoad{IsCongested: true, Utilization: 1, Steal: queue}, 1, 1, MinorityCongestion},
		"queue at most voters":        {NodeLoad{IsCongested: true, Utilization: 1, Steal: queue}, 1, 2, GeneralCongestion},
	} {
		nodes := make([]NodeLoad, 4)
		for index := range nodes {
			if test.firstIndex <= index && index <= test.lastIndex {
				nodes[index] = test.load
			}
			nodes[index].Site, nodes[index].IsVoter, nodes[index].IsLeader = "abcd"[index:][:1], index < 3, index == 0
		}
		var detector CongestionDetector
		assert.Equal(t, test.expected, detector.DetectCongestion(clock.Instant(time.Hour), Timing{Period: 2 * time.Second}, nodes), name)
	}
}

func TestLateTimersAreStallsUnlessTheProcessFillsItsCPUs(t *testing.T) {
	for utilization, isExplained := range map[float64]bool{0.4: true, 0.9: false} {
		var meter StealMeter
		for range ticksPerSecond {
			meter.AddSample(LoadSample{SchedulingDelay: 5 * time.Millisecond, ProcessUtilization: utilization})
			meter.AddTick(defaultTiming.GetRenewalInterval(), false, defaultTiming)
		}
		assert.Equal(t, isExplained, meter.ExplainsCongestion(), "utilization %v", utilization)
	}
}
