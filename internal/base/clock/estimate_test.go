package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testEpoch = int64(1.8e18)

func buildInterval(offset, bound time.Duration) Interval {
	return Interval{Earliest: testEpoch + int64(offset-bound), Latest: testEpoch + int64(offset+bound)}
}

func buildVote(offset time.Duration) Estimate {
	return Estimate{At: 1, Causal: buildInterval(offset, 50*time.Millisecond), Symmetric: buildInterval(offset, testBound)}
}

var missingVote = Estimate{At: 1, Causal: Unbounded, Symmetric: Unbounded}

func requireContainsTime(t *testing.T, interval Interval, trueTime time.Duration) {
	t.Helper()
	if now := testEpoch + int64(trueTime); interval.Earliest > now || interval.Latest < now {
		t.Fatalf("the interval is %v to %v after the true time", time.Duration(interval.Earliest-now), time.Duration(interval.Latest-now))
	}
}

func drawOffset(random *rand.Rand) time.Duration {
	return time.Duration(random.Int64N(1<<random.IntN(59))) * time.Duration(1-2*random.IntN(2))
}

func TestTimesContainTheTrueTimeWithAWrongSourceAndAWrongMinority(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		votes := make([]Estimate, 1+random.IntN(5))
		for rank, index := range random.Perm(len(votes)) {
			switch {
			case random.IntN(4) == 0:
				votes[index] = missingVote
			case rank < (len(votes)-1)/2:
				votes[index] = buildVote(drawOffset(random))
			default:
				votes[index] = buildVote(drawOffset(random) % testBound)
			}
		}
		quorum := BuildQuorumEstimate(votes)
		times := quorum.GetTimes(&Reading{Elapsed: 1, Wall: buildInterval(drawOffset(random), testBound)})
		requireContainsTime(t, times.Visibility, 0)
		requireContainsTime(t, times.Expiry, 0)
	}
}

func TestWidthsOfTimes(t *testing.T) {
	const unbounded, millisecond = -1, time.Millisecond
	correct, fast, source := buildVote(0), buildVote(time.Hour), buildInterval(0, testBound)
	withoutSource := Estimate{At: 1, Causal: correct.Causal, Symmetric: Unbounded}
	for name, test := range map[string]struct {
		votes                                []Estimate
		source                               Interval
		visibilityWidth, expiryWidth, offset time.Duration
	}{
		"two wrong voters cost nothing": {[]Estimate{fast, correct, fast, correct, correct}, source, 2 * millisecond, 2 * millisecond, 0},
		"two missing voters":            {[]Estimate{missingVote, correct, missingVote, correct, correct}, source, 2 * millisecond, 2 * millisecond, 0},
		"no majority":                   {[]Estimate{missingVote, correct, missingVote}, source, unbounded, unbounded, 0},
		"no majority that agrees":       {[]Estimate{missingVote, correct, fast}, source, unbounded, unbounded, 0},
		"slightly wrong source":         {[]Estimate{correct}, buildInterval(-6*millisecond, testBound), 8 * millisecond, 8 * millisecond, -6 * millisecond},
		"disputed source":               {[]Estimate{correct}, buildInterval(-8*millisecond, testBound), 100 * millisecond, 100 * millisecond, -8 * millisecond},
		"very wrong source":             {[]Estimate{correct}, fast.Symmetric, unbounded, 100 * millisecond, time.Hour},
		"no source anywhere":            {[]Estimate{withoutSource}, Unbounded, unbounded, 100 * millisecond, 0},
	} {
		quorum, reading := BuildQuorumEstimate(test.votes), Reading{Elapsed: 1, Wall: test.source}
		requireWidth := func(expected time.Duration, actual Interval) {
			require.Equal(t, expected != unbounded, actual.IsBounded(), name)
			if actual.IsBounded() {
				require.InDelta(t, expected, actual.GetWidth(), 10, name)
			}
		}
		requireWidth(test.visibilityWidth, quorum.GetTimes(&reading).Visibility)
		requireWidth(test.expiryWidth, quorum.GetTimes(&reading).Expiry)
		offset, _ := quorum.CompareClock(reading)
		require.InDelta(t, test.offset, offset, 10, name)
		require.Zero(t, testing.AllocsPerRun(10, func() { quorum.GetTimes(&reading) }), name)
	}
}

func TestQuorumEstimateIsUnboundedWithoutCurrentExchanges(t *testing.T) {
	quorum, source, expected := buildVote(0), buildInterval(0, testBound), Times{Visibility: Unbounded, Expiry: Unbounded}
	require.Equal(t, expected, new(Estimate).GetTimes(&Reading{Elapsed: 1, Wall: source}))
	require.Equal(t, expected, quorum.GetTimes(&Reading{Elapsed: 3, ResumedAt: 2, Wall: source}))
	require.Equal(t, expected, quorum.GetTimes(&Reading{Elapsed: Instant(2 + MaxEstimateAge), Wall: source}))
}

// testPath is a Path to a voter whose clock is ahead by offset, from a node whose elapsed clock runs at rate.
type testPath struct {
	Path
	now, offset time.Duration
	rate        float64
}

func (p *testPath) getReading() Reading { return Reading{Elapsed: 1 + Instant(float64(p.now)*p.rate)} }

func (p *testPath) runExchange(requestDelay, holdTime, replyDelay time.Duration) {
	arrivedAt := p.now + requestDelay + p.offset
	exchange := Exchange{
		SentAt: p.getReading().Elapsed, HoldTime: holdTime, HasSource: true,
		LatestAtRequest: buildInterval(arrivedAt, testBound).Latest, EarliestAtReply: buildInterval(arrivedAt+holdTime, testBound).Earliest,
	}
	p.now += requestDelay + holdTime + replyDelay
	exchange.ReceivedAt = p.getReading().Elapsed
	p.AddExchange(exchange, 0)
}

func TestPathContainsTheVotersTimeUnderQueueingAndDrift(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(1 << (15 + random.IntN(14)))) }
	for range 300 {
		drift := []float64{MaxSymmetricDrift, MaxDrift / 2}[random.IntN(2)]
		path := testPath{rate: 1 + drift*float64(random.IntN(3)-1)}
		requestDelay, replyDelay := drawDelay(), drawDelay()
		path.runExchange(requestDelay, 0, replyDelay)
		for range floorWindowSize - 1 {
			path.runExchange(requestDelay+drawDelay(), drawDelay(), replyDelay+drawDelay())
			path.now += drawDelay()
			if drift == MaxSymmetricDrift {
				requireContainsTime(t, path.GetEstimate(path.getReading(), requestDelay-replyDelay).Symmetric, path.now)
			}
			requireContainsTime(t, path.GetEstimate(path.getReading(), 0).Causal, path.now)
		}
	}
}

func TestPathIsNarrowIfEachDirectionIsSometimesFast(t *testing.T) {
	const delay, queueing = 10 * time.Millisecond, 8 * time.Millisecond
	path := testPath{rate: 1}
	path.runExchange(delay, 0, delay)
	for _, path.offset = range []time.Duration{0, time.Hour, -20 * time.Millisecond} {
		for range floorRoundCount {
			path.runExchange(delay+queueing, queueing, delay)
			path.runExchange(delay, queueing, delay+queueing)
		}
		estimate := path.GetEstimate(path.getReading(), 0).Symmetric
		requireContainsTime(t, estimate, path.now+path.offset)
		require.Less(t, estimate.GetWidth(), 2*testBound+200*time.Microsecond)
	}
}

func TestPathAdoptsALongerRoute(t *testing.T) {
	path := testPath{rate: 1}
	path.runExchange(time.Millisecond, 0, time.Millisecond)
	for range 2 * floorWindowSize {
		path.runExchange(20*time.Millisecond, 0, 20*time.Millisecond)
	}
	require.InDelta(t, 2*testBound, path.GetEstimate(path.getReading(), 0).Symmetric.GetWidth(), float64(10*time.Microsecond))
}

func BenchmarkGetTimes(b *testing.B) {
	quorum, reading := buildVote(0), Reading{Elapsed: 1e6, Wall: buildInterval(time.Millisecond, testBound)}
	for b.Loop() {
		quorum.GetTimes(&reading)
	}
}
