package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Rule R4: a read can carry its client's lower bound of this node's elapsed time. If the clock is behind that bound, the machine
// was paused with its clocks, so the read cannot trust the lease. The echoes that confirm it also renew the wall time. The bound
// may be wrong, and so changes no state that other reads use.

func (op *operation) isClockBehind(now clock.Instant) bool { return now < op.request.ClockBound }

// awaitClockBound makes a read wait until the clock reaches its bound, or for a majority if that is probably sooner.
func (op *operation) awaitClockBound() {
	r, e := op.replica, op.replica.engine
	if op.request.ClockBound.Sub(e.clock.now) < e.timing.GetRenewalInterval() {
		op.delayRead(op.request.ClockBound)
	} else {
		r.awaitConfirmation(&r.clockBoundReads, op)
	}
}

// A forwarded read gets its bound from the wall time of its client's node, because a pause stops the receiver's wall time too.
// That needs no earlier sample of the receiver's clock, and its error does not grow with the distance between the nodes.

// maxClockLag outlasts every lease, and keeps a false bound from overflowing.
const maxClockLag = time.Hour

// estimateWallTime falls back to the node's own time, which no voter has checked.
func (e *Engine) estimateWallTime() clock.Interval {
	if e.clock.expiryTime.IsBounded() {
		return e.clock.expiryTime
	}
	return e.clock.reading.GetOwnTime()
}

// getForwardedReadTime returns message.Forward.ReadTime. It includes any pause of this node that the client's bound reveals.
func (op *operation) getForwardedReadTime() clock.Interval {
	if !op.request.IsReadOnly || op.readTime != (clock.Interval{}) {
		return op.readTime
	}
	e := op.replica.engine
	now, lag := e.estimateWallTime(), int64(min(max(op.request.ClockBound.Sub(e.clock.now), 0), maxClockLag))
	return clock.Interval{Earliest: now.Earliest + lag, Latest: now.Latest + lag}
}

// setReadTime takes message.Forward.ReadTime. A pause within the error of the two clocks gives no bound, so the lease must
// outlast that error.
func (op *operation) setReadTime(readTime clock.Interval) {
	if readTime == (clock.Interval{}) {
		return
	}
	e := op.replica.engine
	now := e.estimateWallTime()
	op.readTime, op.readTimeEndsAt = readTime, e.clock.now.Add(min(time.Duration(readTime.Latest-now.Earliest), maxClockLag))
	if lag := time.Duration(readTime.Earliest - now.Latest); lag > 0 {
		op.request.ClockBound = e.clock.now.Add(min(lag, maxClockLag))
	}
}
