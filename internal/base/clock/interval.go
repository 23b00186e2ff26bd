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
func (i Interval) advance(minAge, maxAge time.Duration, tolerance rateTolerance) Interval {
	if !i.IsBounded() {
		return Unbounded
	}
	margin := tolerance.getMaxError(max(maxAge, -minAge))
	return Interval{Earliest: i.Earliest + int64(minAge-margin), Latest: i.Latest + int64(maxAge+margin)}
}

// MaxSymmetricDrift is the rate error of the elapsed clock within which Estimate.Symmetric holds. It is twice the usual
// tolerance of a crystal. MaxDrift would make the interval wider, and every wait of a read longer.
const MaxSymmetricDrift = 0.0002

// rateTolerance bounds the error of an elapsed clock as one part in this many of what it measures.
type rateTolerance int64

const (
	causalTolerance    rateTolerance = 2/MaxDrift - 1
	symmetricTolerance rateTolerance = 1/MaxSymmetricDrift - 1
)

func (t rateTolerance) getMaxError(duration time.Duration) time.Duration {
	return duration/time.Duration(t) + 2
}
