package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// TestSteadyState bounds the write latency and the message rate of a healthy cluster, which trade against each other.
func TestSteadyState(t *testing.T) {
	network, err := wan.LoadTopology(*timingTopology)
	if err != nil {
		t.Fatal(err)
	}
	for mode, maxMedian := range map[replica.VisibilityMode]time.Duration{
		replica.ScheduleAll: 525 * time.Millisecond, replica.ScheduleNone: 370 * time.Millisecond,
	} {
		const seconds = 4
		chosen := getTimingSettings(network)
		chosen.visibility.Mode = mode
		result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
			run := startTimingRun(s, time.Second/1200)
			run.runFor(10 * run.leasePeriod)
			measured := &episode{}
			run.current = measured
			for _, n := range s.nodes {
				n.sentMessageCount, n.receivedMessageCount = 0, 0
			}
			run.runFor(seconds * time.Second)
			var rates []int
			for _, n := range s.nodes {
				rates = append(rates, (n.sentMessageCount+n.receivedMessageCount)/seconds)
			}
			slices.Sort(rates[s.voterSiteCount:])
			slices.Sort(measured.writeLatencies)
			median, holderRate := measured.writeLatencies[len(measured.writeLatencies)/2], rates[(s.voterSiteCount+len(rates))/2]
			t.Logf("mode %d: write p50 %v, p99 %v; blocked reads %v; messages a second: voters %v, median holder %d", mode, median,
				measured.writeLatencies[len(measured.writeLatencies)*99/100], measured.blockedTime, rates[:s.voterSiteCount], holderRate)
			if median > maxMedian {
				t.Errorf("mode %d: the median write takes %v, expected at most %v", mode, median, maxMedian)
			}
			if mode == replica.ScheduleAll && holderRate > 1000 {
				t.Errorf("the median holder handles %d messages a second, expected at most 1000", holderRate)
			}
		})
		if result.Violation != nil {
			t.Error(result.Violation)
		}
	}
}

// slowMachine saturates a voter of world8 at about 3,000 writes of 2 KiB a second.
var slowMachine = cpuCosts{perCall: 100 * time.Microsecond, perKiB: 30 * time.Microsecond}

func TestSingleWritesSurviveBulkLoad(t *testing.T) {
	t.Parallel()
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	result := runScript(1, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
		run := startTimingRun(s, 5*time.Millisecond)
		run.runFor(5 * run.leasePeriod)
		for _, n := range s.nodes {
			n.cpuCosts = slowMachine
		}
		measured := &episode{}
		run.current = measured
		refusedCount := runBulkLoad(s, 18_000)
		t.Logf("%d bulk writes refused; slowest single write %v", refusedCount, measured.slowestWrite)
		if refusedCount < 1000 || measured.failureCount > 0 {
			t.Errorf("%d bulk and %d single writes failed, expected at least 1000 and none", refusedCount, measured.failureCount)
		}
	})
	require.Nil(t, result.Violation)
}

// runBulkLoad offers 6,000 pipelined writes a second, and waits for their replies.
func runBulkLoad(s *simulation, writeCount int) (refusedCount int) {
	for index := 0; index < writeCount; index++ {
		request, err := command.Parse(2, [][]byte{[]byte("SET"), fmt.Appendf(nil, "bulk-%d", index), make([]byte, 2048)})
		s.requireNoError(err)
		p := s.nodes[index%len(s.nodes)].process
		p.callEngine(localSource, func() {
			p.engine.Submit(request, func(reply []byte, _ bool) { refusedCount += bytes.Count(reply, []byte("TRYAGAIN")) })
		})
		s.runFor(time.Second / 6000)
	}
	s.runFor(answerTimeout)
	return refusedCount
}

// TestLeadRecoversAfterBulkLoad pauses a holder twice during a bulk load.
func TestLeadRecoversAfterBulkLoad(t *testing.T) {
	t.Parallel()
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	var leadBeforeMs, leadAfterMs float64
	result := runScript(1, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
		run := startTimingRun(s, 5*time.Millisecond)
		run.runFor(8 * run.leasePeriod)
		leader, holder := s.nodes[0].process, s.nodes[s.voterSiteCount].process
		leadBeforeMs = leader.engine.GetStatus().LeadMs
		for _, delay := range []time.Duration{500 * time.Millisecond, 3500 * time.Millisecond} {
			s.schedule(delay, func() { s.pauseProcess(holder, 150*time.Millisecond) })
		}
		runBulkLoad(s, 21_000)
		run.runFor(6 * run.leasePeriod)
		leadAfterMs = leader.engine.GetStatus().LeadMs
	})
	require.Nil(t, result.Violation)
	require.InDelta(t, leadBeforeMs, leadAfterMs, 15)
}

func TestReadNearVisibilityTimeNeedsNoEngineCall(t *testing.T) {
	t.Parallel()
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	var declinedCount, servedCount int
	result := runScript(1, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
		run := startTimingRun(s, 2*time.Millisecond)
		run.runFor(2 * run.leasePeriod)
		engine := s.nodes[s.voterSiteCount].process.engine.GetEngine(0)
		for index := range 10_000 {
			s.runFor(300 * time.Microsecond)
			read, err := command.Parse(2, [][]byte{[]byte("GET"), run.rangeKeys[index%run.rangeCount]})
			s.requireNoError(err)
			if engine.RepeatLocalRead(read) != nil {
				continue
			}
			declinedCount++
			if delay, isBrief := engine.GetClockWait(read); isBrief {
				s.runFor(delay + 50*time.Microsecond)
				servedCount += chooseValue(engine.RepeatLocalRead(read) != nil, 1, 0)
			}
		}
	})
	require.Nil(t, result.Violation)
	require.Greater(t, declinedCount, 20)
	require.Greater(t, servedCount, declinedCount*9/10)
}
