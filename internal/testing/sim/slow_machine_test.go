//go:build long

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
)

// ordinaryMachine is mostly idle under the 500 writes a second of measureSlowdown.
var ordinaryMachine = cpuCosts{perCall: 40 * time.Microsecond, perKiB: 100 * time.Microsecond}

// slowdown makes the target slow for duration.
type slowdown func(s *simulation, target *node, duration time.Duration)

func newRepeatedPauses(meanInterval time.Duration) slowdown {
	return func(s *simulation, target *node, duration time.Duration) {
		s.repeatPauses(target, 300*time.Millisecond, meanInterval, duration)
	}
}

// newStarvation leaves the target cpuShare of the CPU time that it has used so far.
func newStarvation(cpuShare float64) slowdown {
	return func(s *simulation, target *node, duration time.Duration) {
		s.limitCPU(target.process, cpuShare*target.process.utilization, duration)
	}
}

// measureInterval records the commands that start within duration at the nodes that are not touched. Some end later.
func (f *timingRun) measureInterval(duration time.Duration, touched []*node) *episode {
	f.current = &episode{touched: map[*node]bool{}}
	for _, n := range touched {
		f.current.touched[n] = true
	}
	f.runFor(duration)
	return f.current
}

func (e *episode) getWriteQuantile(fraction float64) time.Duration {
	slices.Sort(e.writeLatencies)
	return e.writeLatencies[int(fraction*float64(len(e.writeLatencies)-1))]
}

// getLateReadPercent returns that of the worst of the untouched nodes.
func (e *episode) getLateReadPercent() float64 {
	counts, highestCount := map[*node]int{}, 0
	for _, origin := range e.lateReadOrigins {
		counts[origin]++
		highestCount = max(highestCount, counts[origin])
	}
	return 100 * float64(highestCount) / e.readsPerNode
}

func (e *episode) formatLatencies() string {
	return fmt.Sprintf("writes p50 %d ms, p99 %d ms, %d of %d failed; reads %.2f%% late, slowest %d ms, %d failed; unleased %v",
		e.getWriteQuantile(0.5).Milliseconds(), e.getWriteQuantile(0.99).Milliseconds(), e.failureCount, len(e.writeLatencies),
		e.getLateReadPercent(), e.slowestRead.Milliseconds(), e.failedReadCount, e.unleasedTime)
}

// slowdownResult has what the other nodes measured before a slowdown, during it and from 5 s after it.
type slowdownResult struct {
	before, during, after *episode
	electionCount         uint64
}

// measureSlowdown slows the nodes at targetIndexes, and measures from settleTime on.
func measureSlowdown(t *testing.T, inject slowdown, settleTime time.Duration, targetIndexes ...int) (measured slowdownResult) {
	const duration = 10 * time.Second
	network, err := wan.LoadTopology(*timingTopology)
	require.NoError(t, err)
	result := runScript(*firstSeed, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
		var targets []*node
		for index, n := range s.nodes {
			if n.cpuCosts = ordinaryMachine; slices.Contains(targetIndexes, index) {
				targets = append(targets, n)
			}
		}
		f := startTimingRun(s, 2*time.Millisecond)
		f.runFor(4 * time.Second)
		measured.before = f.measureInterval(2*time.Second, targets)
		electionCount := countElections(s)
		for _, target := range targets {
			inject(s, target, settleTime+duration)
		}
		f.measureInterval(settleTime, targets)
		measured.during = f.measureInterval(duration, targets)
		f.measureInterval(5*time.Second, targets)
		measured.after = f.measureInterval(time.Second, targets)
		f.measureInterval(time.Second, targets)
		measured.electionCount = countElections(s) - electionCount
	})
	require.Nil(t, result.Violation)
	t.Logf("%d elections\nbefore: %s\nduring: %s\nafter:  %s", measured.electionCount,
		measured.before.formatLatencies(), measured.during.formatLatencies(), measured.after.formatLatencies())
	return measured
}

// assertUnaffected allows 2% of late reads at the worst node, since every key is written 15 times a second.
func assertUnaffected(t *testing.T, before, measured *episode) {
	t.Helper()
	assert.Zero(t, measured.failureCount+measured.failedReadCount)
	assert.Zero(t, measured.unleasedTime)
	assert.Less(t, measured.getLateReadPercent(), 2.0)
	assert.Less(t, measured.getWriteQuantile(0.5), before.getWriteQuantile(0.5)*11/10)
}

func TestSlowNodeDelaysNoOtherSite(t *testing.T) {
	t.Parallel()
	const voterIndex, nonVoterIndex = 1, 7
	for name, test := range map[string]struct {
		targetIndex int
		inject      slowdown
		settleTime  time.Duration
	}{
		"non-voter pauses every second": {nonVoterIndex, newRepeatedPauses(700 * time.Millisecond), 6 * time.Second},
		"non-voter pauses every 4 s":    {nonVoterIndex, newRepeatedPauses(3700 * time.Millisecond), 0},
		"non-voter is starved":          {nonVoterIndex, newStarvation(1.0 / 3), 6 * time.Second},
		"voter pauses every second":     {voterIndex, newRepeatedPauses(700 * time.Millisecond), 6 * time.Second},
		"voter pauses every 8 s":        {voterIndex, newRepeatedPauses(7700 * time.Millisecond), 15 * time.Second},
		"voter is starved":              {voterIndex, newStarvation(1.0 / 3), 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			measured := measureSlowdown(t, test.inject, test.settleTime, test.targetIndex)
			assertUnaffected(t, measured.before, measured.during)
			assertUnaffected(t, measured.before, measured.after)
		})
	}
}

func TestSlowVotersKeepServing(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]slowdown{
		"pauses every second": newRepeatedPauses(700 * time.Millisecond),
		"60% of the CPU":      newStarvation(0.6),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			measured := measureSlowdown(t, inject, 5*time.Second, 0, 1, 2, 3, 4)
			assert.Zero(t, measured.during.failedReadCount)
			assert.Less(t, measured.electionCount, uint64(timingRangeCount))
			assertUnaffected(t, measured.before, measured.after)
		})
	}
}

// TestStartOnBusyMachines needs about 20 s of each voter's CPU, and a vote counts for only one second.
func TestStartOnBusyMachines(t *testing.T) {
	t.Parallel()
	chosen := getScenarioSettings(5, 0)
	chosen.rangeCount = 4096
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		for _, n := range s.nodes {
			n.cpuCosts = cpuCosts{perCall: 100 * time.Microsecond, perKiB: 2 * time.Millisecond}
		}
		s.waitUntilServing()
		t.Logf("%d elections in %v", countElections(s), s.now)
		assert.Less(t, countElections(s), uint64(2*s.rangeCount))
		assert.Less(t, s.now, 30*time.Second)
	})
	require.Nil(t, result.Violation)
}
