package sim

import (
	"slices"
	"testing"
	"time"

	"leasekv/internal/replica"
	"leasekv/internal/wan"
)

// TestSteadyState bounds the write latency and the message rate of a healthy cluster, which trade against each other.
func TestSteadyState(t *testing.T) {
	network, err := wan.LoadTopology(*timingTopology)
	if err != nil {
		t.Fatal(err)
	}
	for mode, maxMedian := range map[replica.VisibilityMode]time.Duration{
		replica.ScheduleAll: 475 * time.Millisecond, replica.ScheduleNone: 370 * time.Millisecond,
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
			if mode == replica.ScheduleAll && holderRate > 900 {
				t.Errorf("the median holder handles %d messages a second, expected at most 900", holderRate)
			}
		})
		if result.Violation != nil {
			t.Error(result.Violation)
		}
	}
}
