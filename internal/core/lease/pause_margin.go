package lease

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// maxClockBoundError is the longest pause that a client's lower bound of the holder's clock can miss. It allows 20 ms between
// the bound and the read, 5 ms for the round trip of the client's sample, and the drift of a sample that is a second old.
const maxClockBoundError = 29 * time.Millisecond

// getPauseMargin returns how long before its grants a lease ends, so that a pause which no client detects cannot extend it
// beyond them (rule R2). A bound also loses its drift margin while the lease runs. Short grants, of a lease period below the
// default, keep seven eighths of their duration.
func getPauseMargin(grantDuration time.Duration) time.Duration {
	return min(maxClockBoundError+time.Duration(2*clock.MaxDrift*float64(grantDuration)), grantDuration/8)
}
