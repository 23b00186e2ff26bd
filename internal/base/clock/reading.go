// Package clock provides elapsed time for leases, and wall time with an error bound for scheduled visibility and
// expiry. The wall time has two independent inputs: the local clock source (Clock), and the voters' clocks (Path, Estimate).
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

// Reading is one observation of both clocks.
type Reading struct {
	// Elapsed never measures a duration as too short, apart from drift. Use GetMinAge where too long is unsafe.
	Elapsed Instant
	// ElapsedError is the most by which Elapsed exceeds that of Source.Read.
	ElapsedError time.Duration
	// ResumedAt is the end of the last suspend of the machine, or zero.
	ResumedAt Instant
	// Wall is the interval that the clock source guarantees.
	Wall Interval
	// SystemTime is the wall clock in Unix nanoseconds, with no error bound. It is zero in the result of Source.ReadFast.
	SystemTime int64
}

// GetMinAge returns the time since an earlier instant, without any part that a suspend may have inflated.
func (r Reading) GetMinAge(since Instant) time.Duration {
	return r.Elapsed.Sub(max(since, r.ResumedAt))
}

// GetOwnTime returns Wall, or SystemTime if Wall is unbounded.
func (r Reading) GetOwnTime() Interval {
	if r.Wall.IsBounded() || r.SystemTime == 0 {
		return r.Wall
	}
	return Interval{Earliest: r.SystemTime, Latest: r.SystemTime}
}

// MaxDrift bounds the relative rate difference between the elapsed clocks of any two nodes. Each is within
// half of it of the true rate.
const MaxDrift = 0.002

// Source is the time input of the protocol. Both methods are safe for concurrent use.
type Source interface {
	// Read returns a reading whose Elapsed is not slewed, includes suspend and never decreases.
	Read() Reading
	// ReadFast makes no allocation, and no system call except for Options.ReadHostTime. Its Elapsed is an upper bound
	// of that of Read, normally within a few milliseconds.
	ReadFast() Reading
}

// AddDriftMargin returns a local duration during which at least duration elapses on every other node.
func AddDriftMargin(duration time.Duration) time.Duration {
	return duration + time.Duration(float64(duration)*MaxDrift) + time.Microsecond
}
