package policy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	voterRoundTrip    = 100 * time.Millisecond
	electionStartTime = clock.Instant(time.Hour)
)

// newElectorate returns five voters in the order of their ranks. The first was the leader and has failed, and those at
// reporterIndexes have reported equal logs.
func newElectorate(selfIndex int, reporterIndexes ...int) Electorate {
	electorate := Electorate{SelfIndex: selfIndex, HasWaitingWrites: true}
	for index := range 5 {
		electorate.Voters = append(electorate.Voters, Voter{
			Precedence: Precedence{Rank: index}, RoundTrip: voterRoundTrip, IsUsable: index > 0, IsElectable: index > 0, IsOldLeader: index == 0,
			HasReported: index == selfIndex || slices.Contains(reporterIndexes, index), Last: storage.Position{Term: 1, Index: 10},
		})
	}
	return electorate
}

// measureCampaignDelay returns the time from start until the election campaigns, or an hour.
func measureCampaignDelay(election *Election, start clock.Instant, electorate Electorate) time.Duration {
	for delay := time.Duration(0); delay < 10*time.Second; delay += 10 * time.Millisecond {
		if election.Advance(start.Add(delay), electorate, defaultTiming) {
			return delay
		}
	}
	return time.Hour
}

func TestCampaignDelay(t *testing.T) {
	const deferral = voterRoundTrip + 150*time.Millisecond
	for name, test := range map[string]struct {
		electorate    Electorate
		change        func(*Electorate)
		expectedDelay time.Duration
	}{
		"best voter with a majority":   {newElectorate(1, 2, 3), nil, 0},
		"no majority":                  {newElectorate(1, 2), nil, time.Hour},
		"no member":                    {newElectorate(-1, 1, 2, 3), nil, time.Hour},
		"second voter":                 {newElectorate(2, 3, 4), nil, deferral},
		"third voter":                  {newElectorate(3, 1, 2), nil, deferral + 50*time.Millisecond},
		"second voter, idle range":     {newElectorate(2, 3, 4), func(e *Electorate) { e.HasWaitingWrites = false }, 4 * deferral},
		"best voter, idle range":       {newElectorate(1, 2, 3), func(e *Electorate) { e.HasWaitingWrites = false }, 0},
		"better voter has failed":      {newElectorate(2, 3, 4), func(e *Electorate) { e.Voters[1].IsUsable = false }, 0},
		"better rank is less healthy":  {newElectorate(2, 1, 3), func(e *Electorate) { e.Voters[1].Health = 1 }, 0},
		"better voter has a short log": {newElectorate(2, 1, 3), func(e *Electorate) { e.Voters[1].Last.Index-- }, 0},
		"old leader still answers":     {newElectorate(1, 2, 3), func(e *Electorate) { e.Voters[0].IsUsable = true }, 0},
		"reporter has a longer log":    {newElectorate(1, 2, 3), func(e *Electorate) { e.Voters[3].Last.Index++ }, time.Hour},
		"reporter has failed":          {newElectorate(1, 2, 3), func(e *Electorate) { e.Voters[3].IsUsable = false }, time.Hour},
		"just reconnected":             {newElectorate(1, 2, 3), func(e *Electorate) { e.HasJustReconnected = true }, time.Second},
		"usable voters are a minority": {newElectorate(1, 2, 3), func(e *Electorate) {
			e.Voters[1].IsElectable, e.Voters[3].IsUsable, e.Voters[4].IsUsable = false, false, false
		}, time.Second},
	} {
		if test.change != nil {
			test.change(&test.electorate)
		}
		require.Equal(t, test.expectedDelay, measureCampaignDelay(&Election{}, electionStartTime, test.electorate), name)
	}
}

func TestEqualReportsGiveOneCandidate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		electorate := newElectorate(1, 2, 3, 4)
		for index, rank := range random.Perm(5) {
			electorate.Voters[index].Precedence = Precedence{Health: uint8(random.IntN(3)), Rank: rank}
			electorate.Voters[index].Last.Index = random.Uint64N(3)
		}
		candidateCount := 0
		for electorate.SelfIndex = 1; electorate.SelfIndex < 5; electorate.SelfIndex++ {
			if new(Election).Advance(electionStartTime, electorate, defaultTiming) {
				candidateCount++
			}
		}
		require.Equal(t, 1, candidateCount, "%+v", electorate.Voters)
	}
}

func TestElectionStates(t *testing.T) {
	var election Election
	requireStep := func(elapsedMs int, electorate Electorate, expectsReport bool, expectedState ElectionState) {
		t.Helper()
		now := electionStartTime.Add(time.Duration(elapsedMs) * time.Millisecond)
		require.False(t, election.Advance(now, electorate, defaultTiming))
		require.Equal(t, expectsReport, election.TakeReport(now, 200*time.Millisecond))
		require.Equal(t, expectedState, election.GetState())
	}
	alone, supported := newElectorate(2), newElectorate(2, 3, 4)
	requireStep(0, alone, true, Reporting)
	requireStep(50, supported, false, Deferring)
	requireStep(200, alone, true, Reporting)
	requireStep(350, supported, false, Deferring)
	election.ObserveCandidacy(electionStartTime.Add(400*time.Millisecond), voterRoundTrip, 0, defaultTiming)
	requireStep(640, supported, false, Voting)
	requireStep(650, alone, true, Reporting)
	election.ObserveCandidacy(electionStartTime.Add(700*time.Millisecond), voterRoundTrip, 0, defaultTiming)
	election.AbandonCandidacy(electionStartTime.Add(710 * time.Millisecond))
	requireStep(710, alone, true, Reporting)
	require.Equal(t, time.Second, election.GetAge(electionStartTime.Add(time.Second)))
	election.ObserveLeader()
	require.Equal(t, Following, election.GetState())
}

func TestElectionBacksOffUntilLeaderIsKnown(t *testing.T) {
	var election Election
	for range 2 {
		now := electionStartTime
		for _, expectedMs := range []time.Duration{250, 250, 500, 1000, 1250, 1250} {
			election.ObserveCandidacy(now, voterRoundTrip, 0, defaultTiming)
			timeout := measureCampaignDelay(&election, now, newElectorate(1, 2, 3))
			require.Equal(t, expectedMs*time.Millisecond, timeout)
			now = now.Add(timeout)
		}
		election.ObserveLeader()
	}
}

func TestLostCandidacy(t *testing.T) {
	electorate := newElectorate(1)
	require.False(t, electorate.IsCandidacyLost(time.Second, defaultTiming), "without a rejection, the votes may only be slow")
	electorate.Voters[4].HasRejected = true
	require.False(t, electorate.IsCandidacyLost(voterRoundTrip, defaultTiming))
	require.True(t, electorate.IsCandidacyLost(2*voterRoundTrip, defaultTiming), "the candidate must not wait for a flapping voter's timeout")
	electorate.Voters[3].HasRejected = true
	require.True(t, electorate.IsCandidacyLost(0, defaultTiming))
	require.Equal(t, 3, electorate.FindLongerLog())
	electorate.Voters[3].IsElectable = false
	require.Equal(t, 4, electorate.FindLongerLog())
	electorate.Voters[4].IsElectable = false
	require.Equal(t, -1, electorate.FindLongerLog())
}

func TestRanksSpreadLeadersAndSuccessors(t *testing.T) {
	const voterCount = 5
	pairs := map[[2]int]bool{}
	for rangeID := range voterCount * (voterCount - 1) {
		var ranks []int
		for index := range voterCount {
			ranks = append(ranks, GetRank(rangeID, index, voterCount))
		}
		require.ElementsMatch(t, []int{0, 1, 2, 3, 4}, ranks)
		pairs[[2]int{slices.Index(ranks, 0), slices.Index(ranks, 1)}] = true
	}
	require.Len(t, pairs, voterCount*(voterCount-1))
}

func TestPreferredRanksSpreadLeadersInEachShard(t *testing.T) {
	isPreferred := []bool{false, true, false, false, true}
	for _, shardCount := range []int{1, 2, 3, 4} {
		pairCounts := map[[3]int]int{} // By shard, leader and successor.
		for rangeID := range 12 * shardCount {
			var ranks []int
			for index := range isPreferred {
				ranks = append(ranks, GetPreferredRank(rangeID, shardCount, index, isPreferred))
			}
			require.ElementsMatch(t, []int{0, 1, 2, 3, 4}, ranks)
			require.ElementsMatch(t, []int{0, 4}, []int{ranks[1], ranks[4]})
			pairCounts[[3]int{rangeID % shardCount, slices.Index(ranks, 0), slices.Index(ranks, 1)}]++
		}
		require.Len(t, pairCounts, 6*shardCount)
		for pair, count := range pairCounts {
			require.Equal(t, 2, count, pair)
		}
	}
}

func TestElectionWindowGrowsSlowlyAndShrinksQuickly(t *testing.T) {
	var window ElectionWindow
	runTicks := func(tickCount int, hasBacklog bool) (size int) {
		for range tickCount {
			size = window.UpdateSize(hasBacklog)
		}
		return size
	}
	require.Less(t, runTicks(30, false), maxElectionWindow/2)
	require.Equal(t, maxElectionWindow, runTicks(100, false))
	require.Zero(t, runTicks(1, true))
	require.Equal(t, minElectionWindow, runTicks(electionWindowDelay, false))
}
