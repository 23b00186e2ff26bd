package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/advice"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// maxAdviceErrorMs bounds the difference between a prediction of leasekv advise and the simulator.
const maxAdviceErrorMs = 20

// TestAdvice checks every option for the topology that the flag selects.
func TestAdvice(t *testing.T) {
	t.Parallel()
	checkAdvice(t, *timingTopology, func(advice.Kind) bool { return true })
}

func checkAdvice(t *testing.T, nameOrPath string, isSelected func(advice.Kind) bool) {
	network, err := wan.LoadTopology(nameOrPath)
	require.NoError(t, err)
	defaults := getTimingSettings(network)
	request := advice.Request{MaxLeaderCount: 2, Model: advice.Model{
		Delays: advice.ConvertRoundTrips(network.RoundTripMilliseconds), LeasePeriod: defaults.leasePeriod, ClockBound: defaults.clockBound,
	}}
	for _, site := range network.Sites {
		if request.SiteNames = append(request.SiteNames, site.Name); site.IsVoter {
			request.Voters = append(request.Voters, site.Name)
		}
	}
	report, err := advice.BuildReport(request)
	require.NoError(t, err)
	for _, option := range report.Options {
		if !isSelected(option.Kind) {
			continue
		}
		t.Run(string(option.Kind), func(t *testing.T) {
			t.Parallel()
			placed, err := network.WithVoters(option.Voters)
			require.NoError(t, err)
			chosen := getTimingSettings(placed)
			chosen.voterSiteCount, chosen.leaderSites = len(option.Voters), getSimulatedSiteNames(sortVotersFirst(placed.Sites), option.LeaderSites)
			latencies := measureSteadyWrites(t, chosen)
			p50Ms, p99Ms := latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds()
			t.Logf("predicted %v / %v ms, simulated %d / %d ms", option.P50Ms, option.P99Ms, p50Ms, p99Ms)
			assert.InDelta(t, option.P50Ms, p50Ms, maxAdviceErrorMs)
			assert.InDelta(t, option.P99Ms, p99Ms, maxAdviceErrorMs)
		})
	}
}

func (s *simulation) countPostponements() (count uint64) {
	for _, p := range s.listProcesses() {
		count += p.engine.GetStatus().PostponementCount
	}
	return count
}

// measureSteadyWrites returns the sorted latencies of 600 writes a second, once the lead has settled.
func measureSteadyWrites(t *testing.T, chosen settings) []time.Duration {
	measured := &episode{}
	require.Nil(t, runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		run := startTimingRun(s, time.Second/600)
		run.runFor(4 * run.leasePeriod)
		run.current = measured
		postponementCount := s.countPostponements()
		run.runFor(2 * time.Second)
		assert.InDelta(t, postponementCount, s.countPostponements(), 10, "the voters postpone writes without a fault")
		run.current = &episode{}
		run.runFor(time.Second)
	}).Violation)
	slices.Sort(measured.writeLatencies)
	return measured.writeLatencies
}
