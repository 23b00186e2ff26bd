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

// AddSample records the delay of one reply. Batching explains a renewal interval of it. A delay beyond the longest round trip
// that leases allow is an outage, and counts only as that.
func (j *Jitter) AddSample(now clock.Instant, delay time.Duration, timing Timing) {
	if delay = min(delay-timing.GetRenewalInterval(), timing.GetMaxRoundTrip()); delay > j.GetEstimate(now) {
		j.peak, j.reachedAt = delay, now
	}
}

// GetEstimate returns the peak, which decays with the time constant stallMemory.
func (j *Jitter) GetEstimate(now clock.Instant) time.Duration {
	return time.Duration(float64(j.peak) * math.Exp(-now.Sub(j.reachedAt).Seconds()/stallMemory.Seconds()))
}

// jitterIntervalCount, in renewal intervals, outlasts the Jitter that one outage leaves.
const jitterIntervalCount = 100

// GrantExtension lengthens the grants of a holder whose Jitter would often end its lease. Every read would then wait for the WAN,
// while longer grants delay only writes, and only if the holder fails. It has two values, because a change costs an entry in every range.
type GrantExtension struct{ filter conditionFilter }

// AddSample records the jitter to most voters at the end of interval.
func (g *GrantExtension) AddSample(now clock.Instant, interval, jitter time.Duration, timing Timing) {
	g.filter.addSample(now, interval, jitter > timing.GetSlack()*3/4, jitterIntervalCount, timing)
}

// GetExtraSlack returns the addition to the duration of a grant.
func (g *GrantExtension) GetExtraSlack(timing Timing) time.Duration {
	if !g.filter.isActive {
		return 0
	}
	return stallDelayFactor * timing.GetSlack()
}
