package advice

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// searchBudget is the number of starts times the square of the site count, to which the cost of one start is proportional.
// It gives 40 sites 50 starts, and a few seconds.
const searchBudget = 80_000

// search finds the placements with the lowest mean latency.
type search struct {
	*Model
	// candidates are the sites that may get a voter role.
	candidates  []int
	leaderCount int
	// minOutageDiameter keeps a majority out of one region. If the current voters have one there, no result is worse.
	minOutageDiameter time.Duration
}

// score orders voter sets, the best first.
type score struct {
	missingDiameter time.Duration // By how much it misses minOutageDiameter.
	meanLatency     time.Duration
	// failureLatency decides between voters that are on no critical path: it is the sum of all voters' latencies as leaders.
	failureLatency time.Duration
}

func (s score) isBetterThan(other score) bool {
	return cmp.Or(cmp.Compare(s.missingDiameter, other.missingDiameter), cmp.Compare(s.meanLatency, other.meanLatency),
		cmp.Compare(s.failureLatency, other.failureLatency)) < 0
}

// scoredPlacement has the best leaders for its voters.
type scoredPlacement struct {
	Placement
	score
}

// chooseLeaders uses no leader sites if leaderCount would select every voter.
func (s *search) chooseLeaders(voters []int) scoredPlacement {
	type leaderLatency struct {
		site    int
		latency time.Duration
	}
	result := scoredPlacement{Placement{Voters: voters}, score{missingDiameter: max(s.minOutageDiameter-s.getOutageDiameter(voters), 0)}}
	hasLeaderSites, latencies := s.leaderCount < len(voters), make([]leaderLatency, len(voters))
	for index, leader := range voters {
		wait, grid := s.predictLeaderWait(voters, leader, hasLeaderSites, noSite)
		var totalDelay time.Duration
		for _, delay := range s.Delays[leader] {
			totalDelay += delay
		}
		latencies[index] = leaderLatency{leader, totalDelay/time.Duration(len(s.Delays)) + wait + grid/2}
		result.failureLatency += latencies[index].latency
	}
	slices.SortStableFunc(latencies, func(left, right leaderLatency) int { return cmp.Compare(left.latency, right.latency) })
	latencies = latencies[:min(s.leaderCount, len(voters))]
	for _, selected := range latencies {
		if result.meanLatency += selected.latency / time.Duration(len(latencies)); hasLeaderSites {
			result.Leaders = append(result.Leaders, selected.site)
		}
	}
	return result
}

// moveOneVoter returns start if no move improves it.
func (s *search) moveOneVoter(start scoredPlacement) scoredPlacement {
	best := start
	for _, candidate := range s.candidates {
		if slices.Contains(start.Voters, candidate) {
			continue
		}
		for index := range start.Voters {
			voters := slices.Clone(start.Voters)
			voters[index] = candidate
			if next := s.chooseLeaders(voters); next.isBetterThan(best.score) {
				best = next
			}
		}
	}
	return best
}

// findLocalOptimum moves voters until no single move helps.
func (s *search) findLocalOptimum(current scoredPlacement) scoredPlacement {
	for {
		next := s.moveOneVoter(current)
		if !next.isBetterThan(current.score) {
			return current
		}
		current = next
	}
}

// findBestVoters searches from current and from seeded random sets, since 40 sites already have 658,008 sets of five.
func (s *search) findBestVoters(current scoredPlacement) scoredPlacement {
	best, random, sites := s.findLocalOptimum(current), rand.New(rand.NewPCG(1, 1)), slices.Clone(s.candidates)
	for range min(searchBudget/len(s.Delays)/len(s.Delays), 200) {
		random.Shuffle(len(sites), func(left, right int) { sites[left], sites[right] = sites[right], sites[left] })
		if next := s.findLocalOptimum(s.chooseLeaders(slices.Clone(sites[:len(current.Voters)]))); next.isBetterThan(best.score) {
			best = next
		}
	}
	return best
}
