package clock

import (
	"math"
	"time"
)

// Interval contains the true time, in Unix nanoseconds.
type Interval struct{ Earliest, Latest int64 }

// Unbounded is the interval of a node that has no trustworthy error bound.
var Unbounded = Interval{Earliest: 0, Latest: math.MaxInt64}

// IsBounded reports whether the interval has an upper end.
func (i Interval) IsBounded() bool { return i.Latest != math.MaxInt64 }

// GetWidth returns Latest minus Earliest, which is negative for an empty intersection.
func (i Interval) GetWidth() time.Duration { return time.Duration(i.Latest - i.Earliest) }

func (i Interval) getMidpoint() int64 { return i.Earliest + int64(i.GetWidth()/2) }

func (i Interval) intersect(other Interval) Interval {
	return Interval{Earliest: max(i.Earliest, other.Earliest), Latest: min(i.Latest, other.Latest)}
}

// enclose returns the smallest interval within Unbounded that contains both.
func (i Interval) enclose(other Interval) Interval {
	return Interval{Earliest: max(min(i.Earliest, other.Earliest), 0), Latest: max(i.Latest, other.Latest)}
}

func (i Interval) sortEnds() Interval {
	return Interval{Earliest: min(i.Earliest, i.Latest), Latest: max(i.Earliest, i.Latest)}
}

// advance returns the interval after the local elapsed clock has advanced by minAge to maxAge.
func (i Interval) advance(minAge, maxAge time.Duration) Interval {
	if !i.IsBounded() {
		return Unbounded
	}
	return Interval{
		Earliest: i.Earliest + int64(minAge) - getMaxRateError(minAge),
		Latest:   i.Latest + int64(maxAge) + getMaxRateError(maxAge),
	}
}

// getMaxRateError bounds, in nanoseconds, the difference between a duration on an elapsed clock and the true one.
func getMaxRateError(duration time.Duration) int64 {
	const divisor = int64(2/MaxDrift) - 1 // A slow clock also measures less than the duration to which its rate applies.
	return int64(max(duration, -duration))/divisor + 2
}
