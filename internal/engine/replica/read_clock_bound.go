package replica

import "github.com/leasekv/leasekv/internal/base/clock"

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
