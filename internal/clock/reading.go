// Package clock provides elapsed time for leases, and wall time with an error bound for scheduled visibility.
package clock

import (
	"math"
	"time"
)

// Instant is elapsed time in nanoseconds since an arbitrary origin of one process. It is always positive.
type Instant int64

// Never is later than every Instant that a clock returns.
const Never Instant = math.MaxInt64

// Add returns the instant duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the duration from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Interval contains the true time, in Unix nanoseconds.
type Interval struct{ Earliest, Latest int64 }

// Unbounded is the interval of a node that has no trustworthy error bound.
var Unbounded = Interval{Earliest: 0, Latest: math.MaxInt64}

// IsBounded reports whether the interval says anything about the true time.
func (i Interval) IsBounded() bool { return i.Latest != math.MaxInt64 }

// Reading is one observation of both clocks.
type Reading struct {
	Elapsed Instant
	Wall    Interval
}

// MaxDrift bounds the relative rate difference between the elapsed clocks of any two nodes.
const MaxDrift = 0.002

// Source is the time input of the protocol. Both methods are safe for concurrent use.
type Source interface {
	// Read returns a reading whose Elapsed is not slewed, includes suspend and never decreases.
	Read() Reading
	// ReadFast makes no system call and no allocation. Its Elapsed is an upper bound of that of Read,
	// normally within a few milliseconds.
	ReadFast() Reading
}
