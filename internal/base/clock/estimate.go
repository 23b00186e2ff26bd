package clock

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxEstimateAge is the time after its last exchange at which a voter's estimate is unbounded.
	MaxEstimateAge = time.Minute
	// maxEstimateExcess is how much wider than twice the source's interval the combined interval may be before
	// scheduling stops. A leader adds the width of its interval to the latency of every write.
	maxEstimateExcess = 100 * time.Millisecond
	// maxSymmetricGap is the distance between the source and the symmetric quorum estimate above which neither is trusted.
	// Reads of keys being written then miss their latency target anyway.
	maxSymmetricGap = 5 * time.Millisecond
	// maxExpiryWidth bounds how late a relative deadline is set, and the error of a remaining time.
	maxExpiryWidth = 5 * time.Second
)

// Estimate is the clock of one voter, or of the majority of them (the quorum estimate), at the local elapsed time At.
// It does not depend on the local wall clock. The zero value is unbounded.
type Estimate struct {
	At Instant
	// Causal assumes only that no message arrives before it is sent, so it is a round trip wide. A voter without a
	// clock source contributes its system time.
	Causal Interval
	// Symmetric also assumes that no message is faster than its direction's share of the shortest round trip,
	// and MaxSymmetricDrift. Only clock sources contribute.
	Symmetric Interval
}

// getIntervals returns Causal and Symmetric as of reading.
func (e *Estimate) getIntervals(reading *Reading) (causal, symmetric Interval) {
	age := reading.Elapsed.Sub(e.At)
	if e.At <= reading.ResumedAt || age > MaxEstimateAge {
		return Unbounded, Unbounded
	}
	minAge := age - reading.ElapsedError
	return e.Causal.advance(minAge, age, causalTolerance), e.Symmetric.advance(minAge, age, symmetricTolerance)
}

// SelectQuorumEstimate returns the narrowest of the estimates of several voter sets, widened to contain each that contradicts it:
// either may be the wrong one. There must be at least one, and all have the same At.
func SelectQuorumEstimate(estimates []Estimate) Estimate {
	narrowest := slices.MinFunc(estimates, func(a, b Estimate) int {
		return cmp.Or(cmp.Compare(a.Symmetric.GetWidth(), b.Symmetric.GetWidth()), cmp.Compare(a.Causal.GetWidth(), b.Causal.GetWidth()))
	})
	selected := narrowest
	for _, other := range estimates {
		if narrowest.Symmetric.intersect(other.Symmetric).GetWidth() < 0 || narrowest.Causal.intersect(other.Causal).GetWidth() < 0 {
			selected.Symmetric, selected.Causal = selected.Symmetric.enclose(other.Symmetric), selected.Causal.enclose(other.Causal)
		}
	}
	return selected
}

// BuildQuorumEstimate combines the estimates of all voters of a range, which have the same At. Each interval of the result
// contains the true time if those of half of the voters do, which an unbounded one does. It is bounded if those of
// a majority are.
func BuildQuorumEstimate(votes []Estimate) Estimate {
	return Estimate{
		At:        votes[0].At,
		Causal:    selectMedianEnds(votes, func(vote Estimate) Interval { return vote.Causal }),
		Symmetric: selectMedianEnds(votes, func(vote Estimate) Interval { return vote.Symmetric }),
	}
}

func selectMedianEnds(votes []Estimate, getInterval func(Estimate) Interval) Interval {
	earliest, latest := make([]int64, 0, 8), make([]int64, 0, 8)
	for _, vote := range votes {
		interval := getInterval(vote)
		earliest, latest = append(earliest, interval.Earliest), append(latest, interval.Latest)
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	minorityCount := (len(votes) - 1) / 2
	return Interval{Earliest: earliest[minorityCount], Latest: latest[len(votes)-1-minorityCount]}
}

// Times are the two intervals that a node acts on. Each contains the true time.
type Times struct {
	// Visibility contains the intervals of both the source and the quorum estimate, so either may be wrong, or both if they
	// are over maxSymmetricGap apart. It is Unbounded if either is, or if it would be too wide to schedule with.
	Visibility Interval
	// Expiry needs no clock source. If it is too wide to compute a deadline from, it has only its Earliest.
	Expiry Interval
}

// GetTimes combines the quorum estimate with the node's own reading, which may be older or newer. It does not allocate.
func (e *Estimate) GetTimes(reading *Reading) Times {
	causal, symmetric := e.getIntervals(reading)
	combined := reading.Wall.enclose(symmetric)
	if reading.Wall.intersect(symmetric).GetWidth() < -maxSymmetricGap {
		// One assumption has failed, and nothing shows that the other one holds.
		combined = combined.enclose(causal)
	}
	times := Times{Visibility: combined, Expiry: combined.intersect(causal)}
	if ownWidth := reading.Wall.GetWidth(); combined.GetWidth()-ownWidth-ownWidth > maxEstimateExcess {
		times.Visibility = Unbounded
	}
	if times.Expiry.GetWidth() > maxExpiryWidth {
		times.Expiry.Latest = Unbounded.Latest
	}
	return times
}

// GetMaxOffset returns by how much the quorum estimate extends beyond the node's own time, or zero if either is unknown. Unlike the
// results of CompareClock, it is also high while the voters that answer disagree among themselves.
func (e *Estimate) GetMaxOffset(reading Reading) time.Duration {
	causal, symmetric := e.getIntervals(&reading)
	own, reference := reading.GetOwnTime(), symmetric.intersect(causal)
	if !own.IsBounded() || !reference.IsBounded() {
		return 0
	}
	return time.Duration(max(own.Earliest-reference.Earliest, reference.Latest-own.Latest, 0))
}

// CompareClock returns by how much the node's own time is ahead of the quorum estimate, and the distance between the two
// intervals, which is zero if they overlap. Both are zero if either time is unknown.
func (e *Estimate) CompareClock(reading Reading) (offset, gap time.Duration) {
	causal, symmetric := e.getIntervals(&reading)
	own, reference := reading.GetOwnTime(), symmetric.intersect(causal)
	if !own.IsBounded() || !reference.IsBounded() {
		return 0, 0
	}
	gap = max(-own.intersect(reference).GetWidth(), 0)
	if gap == 0 && reference.GetWidth()-own.GetWidth() > maxEstimateExcess {
		return 0, 0 // The midpoint of a wide quorum estimate is no evidence against this node.
	}
	return time.Duration(own.getMidpoint() - reference.getMidpoint()), gap
}
