// Package advice predicts the latency of scheduled writes from the round trips between sites, and searches for better
// leader and voter sites. It uses no name of a site or a region.
//
// model.go predicts, search.go chooses, tolerance.go says what a choice risks, and report.go combines them.
package advice

import (
	"math"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// The terms that do not follow from the protocol's constants. journal/placement-advice.md has their measurements.
const (
	// batchingFlushCount is the flush intervals that the slowest path of an entry waits in all.
	batchingFlushCount = 1.6
	// fixedDelay is the origin's batching and the jitter of the paths.
	fixedDelay = 4 * time.Millisecond
	// ProcessDelay is by how much the timers and queues of real processes make a write slower than in the simulator.
	ProcessDelay = 4 * time.Millisecond
)

// gridPhaseCount is the number of arrival times within one step of the visibility grid that a prediction samples.
const gridPhaseCount = 24

// noSite stands for the index of a failed site if there is none.
const noSite = -1

// Model describes a cluster without loss or queues. Writes come equally from all sites.
type Model struct {
	// Delays has the one-way delays between the sites. It is symmetric.
	Delays       [][]time.Duration
	LeasePeriod  time.Duration
	ClockBound   time.Duration
	ProcessDelay time.Duration
}

// ConvertRoundTrips returns the Model.Delays of a square matrix of round trips in milliseconds.
func ConvertRoundTrips(roundTripsMs [][]float64) [][]time.Duration {
	delays := make([][]time.Duration, len(roundTripsMs))
	for row := range delays {
		delays[row] = make([]time.Duration, len(delays))
		for column := range row {
			delay := scaleDuration(time.Millisecond, (roundTripsMs[row][column]+roundTripsMs[column][row])/4)
			delays[row][column], delays[column][row] = delay, delay
		}
	}
	return delays
}

// Placement has indexes of sites, and at most topology.MaxVoterCount voters. Without Leaders, every voter leads.
type Placement struct{ Voters, Leaders []int }

// Percentiles describes a distribution of write latencies.
type Percentiles struct {
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
}

// PredictLatency returns the latency of all writes, and of those from each site.
func (m *Model) PredictLatency(p Placement) (total Percentiles, byOrigin []Percentiles) {
	return m.predictLatencyWithout(p, noSite)
}

// predictLatencyWithout predicts the steady state after the failure of the site failed.
func (m *Model) predictLatencyWithout(p Placement, failed int) (total Percentiles, byOrigin []Percentiles) {
	samples := make([][]time.Duration, len(m.Delays))
	for leader, shareCount := range countLeaderShares(p, failed) {
		wait, grid := m.predictLeaderWait(p.Voters, leader, slices.Contains(p.Leaders, leader), failed)
		for origin, delay := range m.Delays[leader] {
			for phase := range gridPhaseCount * shareCount {
				samples[origin] = append(samples[origin], delay+wait+grid*time.Duration(2*(phase%gridPhaseCount)+1)/(2*gridPhaseCount))
			}
		}
	}
	for _, originSamples := range samples {
		byOrigin = append(byOrigin, computePercentiles(originSamples))
	}
	return computePercentiles(slices.Concat(samples...)), byOrigin
}

// countLeaderShares returns, by site, a number that is proportional to the ranges that it leads.
func countLeaderShares(p Placement, failed int) map[int]int {
	isPreferred, shareCounts := make([]bool, len(p.Voters)), map[int]int{}
	for index, voter := range p.Voters {
		isPreferred[index] = slices.Contains(p.Leaders, voter)
	}
	const rankPeriod = 60 // Every pair of a leader and a successor is equally frequent in this many ranges.
	for rangeID := range rankPeriod {
		leader, leaderRank := noSite, math.MaxInt
		for index, voter := range p.Voters {
			if rank := policy.GetPreferredRank(rangeID, 1, index, isPreferred); rank < leaderRank && voter != failed {
				leader, leaderRank = voter, rank
			}
		}
		shareCounts[leader]++
	}
	return shareCounts
}

func computePercentiles(samples []time.Duration) Percentiles {
	slices.Sort(samples)
	return Percentiles{convertToMilliseconds(samples[len(samples)/2]), convertToMilliseconds(samples[len(samples)*99/100])}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return math.Round(float64(duration) / float64(time.Millisecond))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func (m *Model) getMaxRoundTrip(site int) time.Duration { return 2 * slices.Max(m.Delays[site]) }

// predictLeaderWait returns the least time from a write's arrival at leader until its reply. The grid adds up to one step.
func (m *Model) predictLeaderWait(voters []int, leader int, isAtLeaderSite bool, failed int) (wait, grid time.Duration) {
	maxRoundTrip := m.getMaxRoundTrip(leader)
	entry := entryPath{
		Model: m, voters: voters, leader: leader, failed: failed, margins: policy.GetMargins(isAtLeaderSite),
		flushInterval: policy.GetFlushInterval(maxRoundTrip), timing: policy.Timing{Period: m.LeasePeriod},
	}
	// The deadlines depend on the lead, which the holders measure in turn.
	var measured time.Duration
	for lead := entry.margins.GetMinLead(maxRoundTrip); ; lead = measured {
		if measured = entry.predictShowableTime(lead); measured <= lead+time.Millisecond {
			break
		}
	}
	var reports policy.LeadReports
	reports.AddHolder(measured, 0)
	var scheduler policy.VisibilityScheduler
	scheduler.UpdateLead(reports, policy.LeadInputs{
		MaxHolderRoundTrip: maxRoundTrip, FlushInterval: entry.flushInterval, MaxAnswerableLead: math.MaxInt64, IsAtLeaderSite: isAtLeaderSite,
	}, entry.timing)
	return scheduler.GetLead() + entry.flushInterval/2 + 2*m.ClockBound + fixedDelay + m.ProcessDelay, scheduler.GetGrid()
}

// entryPath follows one entry: its intent goes to each holder, their acknowledgements to each voter, and the releases to each site.
// Its times count from the proposal.
type entryPath struct {
	*Model
	voters         []int
	leader, failed int
	margins        policy.Margins
	flushInterval  time.Duration
	timing         policy.Timing
}

// voterTimes is in the order of entryPath.voters.
type voterTimes [topology.MaxVoterCount]time.Duration

func (p *entryPath) listDeadlines(share float64, lead time.Duration) (deadlines voterTimes) {
	for index, voter := range p.voters {
		deadlines[index] = policy.GetArrivalDeadline(share, p.getMaxRoundTrip(voter), lead)
	}
	return deadlines
}

// deferToDeadline returns the later time of a record that waits for its deadline or for the next renewal.
func (p *entryPath) deferToDeadline(earliest, deadline time.Duration) time.Duration {
	return min(max(deadline, earliest), earliest+p.timing.GetRenewalInterval())
}

func (p *entryPath) predictReleaseTimes(lead time.Duration) voterTimes {
	var directTimes voterTimes
	deadlines := p.listDeadlines(p.margins.AcknowledgementShare, lead)
	for holder, delays := range p.Delays {
		if holder == p.failed {
			continue
		}
		dueAt := time.Duration(math.MaxInt64) // A holder acknowledges to all voters together.
		for index, voter := range p.voters {
			dueAt = min(dueAt, deadlines[index]-delays[voter])
		}
		sentAt := p.deferToDeadline(delays[p.leader], dueAt)
		for index, voter := range p.voters {
			directTimes[index] = max(directTimes[index], sentAt+delays[voter])
		}
	}
	// Voters pass their releases on at once, which is faster where a direct path takes a detour.
	releaseTimes := directTimes
	for index, voter := range p.voters {
		for sourceIndex, source := range p.voters {
			if source != p.failed {
				releaseTimes[index] = min(releaseTimes[index], directTimes[sourceIndex]+p.Delays[source][voter]+p.flushInterval/2)
			}
		}
	}
	return releaseTimes
}

// predictShowableTime returns when every site has the releases of half of the voters.
func (p *entryPath) predictShowableTime(lead time.Duration) (showableTime time.Duration) {
	releaseTimes, deadlines := p.predictReleaseTimes(lead), p.listDeadlines(p.margins.ReleaseShare, lead)
	batchingDelay := scaleDuration(p.flushInterval, batchingFlushCount)
	for reader, delays := range p.Delays {
		arrivals := make([]time.Duration, 0, topology.MaxVoterCount)
		for index, voter := range p.voters {
			if earliest := releaseTimes[index] + delays[voter]; voter != p.failed {
				arrivals = append(arrivals, max(earliest+batchingDelay, p.deferToDeadline(earliest, deadlines[index])))
			}
		}
		if slices.Sort(arrivals); reader != p.failed {
			showableTime = max(showableTime, arrivals[(len(p.voters)-1)/2])
		}
	}
	return showableTime
}
