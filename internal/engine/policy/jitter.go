package policy

import (
	"math"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Jitter is the longest recent delay of the lease messages on one path, beyond its round trip. Those pass every queue of writes,
// so fewer writes would not shorten it: its causes are stalls of the two processes, and of the CPUs that handle their packets.
type Jitter struct {
	peak      time.Duration
	reachedAt clock.Instant
}

// AddSample records the delay of one reply. A delay beyond the longest round trip that leases allow is an outage, and counts only as that.
func (j *Jitter) AddSample(now clock.Instant, delay time.Duration, timing Timing) {
	if delay = min(delay, timing.GetMaxRoundTrip()); delay > j.GetEstimate(now) {
		j.peak, j.reachedAt = delay, now
	}
}

// GetEstimate returns the peak, which decays with the time constant stallMemory.
func (j *Jitter) GetEstimate(now clock.Instant) time.Duration {
	return time.Duration(float64(j.peak) * math.Exp(-now.Sub(j.reachedAt).Seconds()/stallMemory.Seconds()))
}
