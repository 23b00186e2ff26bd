package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing/routingtest"
)

func TestHedgeDelayFollowsTheFasterCopyThroughStalls(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, latency := range []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 40 * time.Millisecond} {
		holders := []*Node{new(Node), new(Node)}
		for index := range 1000 {
			sample := latency + time.Duration(random.Int64N(int64(latency/4)))
			if index%10 == 0 {
				sample = time.Second
			}
			holders[0].latency.addSample(time.Second)
			holders[1].latency.addSample(sample)
		}
		require.InEpsilon(t, 2.5*latency.Seconds(), getHedgeDelay(holders).Seconds(), 0.2)
	}
}

func TestBudgetCoversOneStalledCopyButNotTwoSlowOnes(t *testing.T) {
	const readCount = 100_000
	for isRefunded, expectedCount := range map[bool]int{true: readCount / 4, false: readCount / readsPerWastedHedge} {
		var budget hedgeBudget
		hedgeCount := 0
		for index := range readCount {
			if budget.recordRead(); index%4 == 0 && budget.admitHedge(getUrgency(time.Millisecond, time.Millisecond, true)) {
				if hedgeCount++; isRefunded {
					budget.refundHedge()
				}
			}
		}
		require.InEpsilon(t, expectedCount, hedgeCount, 0.1)
	}
}

func TestBudgetLimitsTheShareOfHedges(t *testing.T) {
	const readCount = 1_000_000
	var budget hedgeBudget
	hedgeCount := 0
	for range readCount {
		if budget.recordRead(); budget.admitHedge(getUrgency(time.Millisecond, time.Millisecond, false)) {
			hedgeCount++
		}
	}
	require.InDelta(t, 0.03, float64(hedgeCount)/readCount, 0.002)
	for range hedgesPerUrgency / 2 {
		require.True(t, budget.admitHedge(getUrgency(2*time.Millisecond, time.Millisecond, false)), "older reads have a reserve")
	}
}

func TestWaitsForWritesLeaveHedgesForAStall(t *testing.T) {
	var budget hedgeBudget
	for budget.admitHedge(getUrgency(time.Millisecond, time.Millisecond, false)) {
	}
	for range hedgesPerUrgency {
		require.True(t, budget.admitHedge(getUrgency(time.Millisecond, time.Millisecond, true)))
	}
}

func TestReadsAvoidSlowCopyExceptForSamples(t *testing.T) {
	router, recordRoundTrip := newUnconnectedRouter(routingtest.StartCluster(t, nil, "a-0", "a-1"))
	recordRoundTrip("a", 1)
	reader, copies := &Reader{router: router}, router.getSites()[0].getHolders(0)
	countFirstCopyReads := func(firstLatency, secondLatency time.Duration) (readCount int) {
		copies[0].latency.nanoseconds.Store(int64(firstLatency))
		copies[1].latency.nanoseconds.Store(int64(secondLatency))
		for range readsPerLatencySample {
			if reader.statistics.ReadCount++; reader.avoidSlowCopy(new(Read), copies[0]) == copies[0] {
				readCount++
			}
		}
		return readCount
	}
	require.Equal(t, 1, countFirstCopyReads(time.Second, time.Millisecond))
	require.Equal(t, readsPerLatencySample, countFirstCopyReads(time.Second, time.Second/2), "both are slow")
	require.Equal(t, readsPerLatencySample, countFirstCopyReads(minSlowLatency, time.Microsecond), "both are fast")
	copies[1].SetFailure(ErrNodeDown)
	require.Equal(t, readsPerLatencySample, countFirstCopyReads(time.Second, time.Millisecond), "the fast copy is down")
}

func TestLongBacklogIsCheckedLessOften(t *testing.T) {
	router, recordRoundTrip := newUnconnectedRouter(routingtest.StartCluster(t, nil, "a-0"))
	recordRoundTrip("a", 1)
	router.options.FallbackDelay = defaultFallbackDelay
	reader, read := &Reader{router: router}, &Read{readState: readState{triedNodes: router.getSites()[0].getHolders(0)}}
	require.Equal(t, defaultFallbackDelay/2, reader.hedgeRead(read, time.Second))
	reader.reads = make(readHeap, time.Second/minCheckSpacing)
	require.Equal(t, time.Second, reader.hedgeRead(read, time.Second))
}
