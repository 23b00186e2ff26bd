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
	// current and previous are the intersections of the causal intervals of two windows, as of updatedAt.
	current, previous          Interval
	updatedAt, windowStartedAt Instant
	hasSource                  bool
	floor                      roundTripFloor
}

// AddExchange narrows the estimate. Exchanges that contradict it replace it, because the voter's clock has moved.
// resumedAt is Reading.ResumedAt.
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
	// The reply left before now, and the request arrived after SentAt.
	sample := Interval{Earliest: exchange.EarliestAtReply, Latest: exchange.LatestAtRequest + int64(duration) + getMaxRateError(duration)}
	current, previous := Unbounded, Unbounded
	if age := now.Sub(p.updatedAt); p.updatedAt > resumedAt && age < sampleWindow && p.hasSource == exchange.HasSource {
		current, previous = p.current.advance(age, age), p.previous.advance(age, age)
	}
	if now.Sub(p.windowStartedAt) >= sampleWindow {
		current, previous, p.windowStartedAt = Unbounded, current, now
	}
	current = current.intersect(sample)
	if current.GetWidth() < p.floor.getWidth() {
		current, previous = sample, Unbounded
	} else if current.intersect(previous).GetWidth() < p.floor.getWidth() {
		previous = Unbounded
	}
	p.current, p.previous, p.updatedAt, p.hasSource = current, previous, now, exchange.HasSource
}

// GetEstimate returns the voter's clock as of reading. asymmetry is the known delay of a request minus that of a reply.
func (p *Path) GetEstimate(reading Reading, asymmetry time.Duration) Estimate {
	causal := p.current.intersect(p.previous)
	estimate := Estimate{At: p.updatedAt, Causal: causal.sortEnds(), Symmetric: Unbounded}
	if p.hasSource {
		estimate.Symmetric = estimate.Causal
	}
	if p.hasSource && p.floor.roundCount >= floorRoundCount {
		roundTrip := p.floor.getRoundTrip()
		replyDelay := min(max((roundTrip-asymmetry)/2, 0), roundTrip)
		estimate.Symmetric = Interval{
			Earliest: causal.Earliest + int64(replyDelay),
			Latest:   causal.Latest - int64(p.floor.getWidth()-replyDelay),
		}.sortEnds()
	}
	return estimate.advance(reading)
}

// roundTripFloor is the shortest recent round trip: the delay of a path without queueing.
type roundTripFloor struct {
	current, previous time.Duration
	sampleCount       int
	roundCount        int
	roundEndedAt      Instant
}

func (f *roundTripFloor) getRoundTrip() time.Duration { return min(f.current, f.previous) }

// getWidth returns what the floor adds to the width of every causal interval.
func (f *roundTripFloor) getWidth() time.Duration {
	return f.getRoundTrip() + time.Duration(getMaxRateError(f.getRoundTrip()))
}

func (f *roundTripFloor) addSample(exchange Exchange) {
	holdTime := exchange.HoldTime + 2*time.Duration(getMaxRateError(exchange.HoldTime))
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
