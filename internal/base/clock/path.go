package clock

import "time"

const (
	// sampleWindow is the time for which a Path keeps an exchange: one to two windows while newer ones arrive.
	sampleWindow = 5 * time.Second
	// floorWindowSize is the number of exchanges for which a Path keeps its shortest round trip: one to two windows.
	// A longer delay counts as queueing until then. A partition has no exchanges, so it does not age the floor.
	floorWindowSize = 512
	// floorRoundCount is the number of consecutive round trips that must not lower the floor much before it is used.
	// Overlapping exchanges count once, because one stall delays them all.
	floorRoundCount = 4
)

// Exchange is one lease request and its reply, as a two-way time transfer.
type Exchange struct {
	// SentAt and ReceivedAt are in the requester's elapsed time.
	SentAt, ReceivedAt Instant
	// HoldTime is the time between the request's arrival and the reply's departure.
	HoldTime time.Duration
	// LatestAtRequest and EarliestAtReply are the voter's Reading.GetOwnTime at those two events.
	LatestAtRequest, EarliestAtReply int64
	// HasSource is false if either of them is the voter's system time, which has no error bound.
	HasSource bool
}

// Path estimates the clock of one voter from the exchanges with it. The zero value has no estimate.
type Path struct {
	causal, symmetric sampleFilter // They differ in their rateTolerance.
	updatedAt         Instant
	hasSource         bool
	floor             roundTripFloor
}

// AddExchange narrows the estimate. resumedAt is Reading.ResumedAt.
func (p *Path) AddExchange(exchange Exchange, resumedAt Instant) {
	now := exchange.ReceivedAt
	duration := now.Sub(exchange.SentAt)
	if exchange.SentAt < resumedAt || duration < 0 || duration > sampleWindow || exchange.HoldTime < 0 || exchange.HoldTime >= maxSuspendError {
		return
	}
	p.floor.addSample(exchange)
	if !isPlausibleTime(exchange.EarliestAtReply) || !isPlausibleTime(exchange.LatestAtRequest) {
		p.updatedAt = 0
		return
	}
	age := now.Sub(p.updatedAt)
	if p.updatedAt <= resumedAt || age >= sampleWindow || p.hasSource != exchange.HasSource {
		empty := sampleFilter{current: Unbounded, previous: Unbounded}
		p.causal, p.symmetric = empty, empty
	}
	p.causal.addExchange(exchange, age, p.floor.getRoundTrip(), causalTolerance)
	p.symmetric.addExchange(exchange, age, p.floor.getRoundTrip(), symmetricTolerance)
	p.updatedAt, p.hasSource = now, exchange.HasSource
}

// GetEstimate returns the voter's clock as of reading. asymmetry is the known delay of a request minus that of a reply.
func (p *Path) GetEstimate(reading Reading, asymmetry time.Duration) Estimate {
	symmetric := p.symmetric.getInterval()
	if !p.hasSource {
		symmetric = Unbounded
	} else if p.floor.roundCount >= floorRoundCount {
		roundTrip := p.floor.getRoundTrip()
		replyDelay := min(max((roundTrip-asymmetry)/2, 0), roundTrip)
		symmetric.Earliest += int64(replyDelay)
		symmetric.Latest -= int64(roundTrip - replyDelay)
	}
	estimate := Estimate{At: p.updatedAt, Causal: p.causal.getInterval().sortEnds(), Symmetric: symmetric.sortEnds()}
	estimate.Causal, estimate.Symmetric = estimate.getIntervals(&reading)
	estimate.At = reading.Elapsed
	return estimate
}

// sampleFilter intersects the intervals of the exchanges in two windows. Each end of the result thus comes from the
// message of its direction that has queued least, for its age.
type sampleFilter struct {
	current, previous Interval
	windowStartedAt   Instant
}

func (f *sampleFilter) getInterval() Interval { return f.current.intersect(f.previous) }

// addExchange takes an exchange that ended age after the previous one. No consistent intersection is narrower than
// minRoundTrip. Otherwise the voter's clock has moved, and the older exchanges are dropped.
func (f *sampleFilter) addExchange(exchange Exchange, age, minRoundTrip time.Duration, tolerance rateTolerance) {
	// The reply left before ReceivedAt, and the request arrived after SentAt.
	duration := exchange.ReceivedAt.Sub(exchange.SentAt)
	sample := Interval{Earliest: exchange.EarliestAtReply, Latest: exchange.LatestAtRequest + int64(duration+tolerance.getMaxError(duration))}
	f.current, f.previous = f.current.advance(age, age, tolerance), f.previous.advance(age, age, tolerance)
	if exchange.ReceivedAt.Sub(f.windowStartedAt) >= sampleWindow {
		f.current, f.previous, f.windowStartedAt = Unbounded, f.current, exchange.ReceivedAt
	}
	f.current = f.current.intersect(sample)
	if f.current.GetWidth() < minRoundTrip {
		f.current, f.previous = sample, Unbounded
	} else if f.getInterval().GetWidth() < minRoundTrip {
		f.previous = Unbounded
	}
}

// roundTripFloor is the shortest recent round trip: the delay of a path without queueing.
type roundTripFloor struct {
	current, previous time.Duration
	sampleCount       int
	roundCount        int
	roundEndedAt      Instant
}

func (f *roundTripFloor) getRoundTrip() time.Duration { return min(f.current, f.previous) }

func (f *roundTripFloor) addSample(exchange Exchange) {
	holdTime := exchange.HoldTime + 2*causalTolerance.getMaxError(exchange.HoldTime)
	roundTrip := max(exchange.ReceivedAt.Sub(exchange.SentAt)-holdTime, 0)
	if f.getRoundTrip()-roundTrip > roundTrip/32+time.Millisecond {
		f.roundCount = 0 // A queue is draining or the route is changing, and one direction may be ahead of the other.
	}
	switch {
	case f.sampleCount == 0:
		f.current, f.previous = roundTrip, roundTrip
	case f.sampleCount%floorWindowSize == 0:
		f.current, f.previous = roundTrip, f.current
	default:
		f.current = min(f.current, roundTrip)
	}
	f.sampleCount++
	if exchange.SentAt >= f.roundEndedAt {
		f.roundCount, f.roundEndedAt = f.roundCount+1, exchange.ReceivedAt
	}
}

// isPlausibleTime excludes the ends of Unbounded, and times that could overflow.
func isPlausibleTime(unixNanoseconds int64) bool {
	return unixNanoseconds > 0 && unixNanoseconds < 1<<62
}
