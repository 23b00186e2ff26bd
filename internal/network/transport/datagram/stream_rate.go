package datagram

import (
	"sync/atomic"
	"time"
)

// streamRateLifetime is the time for which the highest sample of a StreamRate applies.
const streamRateLifetime = 10 * time.Second

// StreamRate is the highest rate that any stream of a node has recently sustained without a backlog. A quiet stream
// gets the same load when a peer changes its feed source, so it starts from this rate. It is safe for concurrent
// use, but may lose a concurrent sample. A nil StreamRate stays zero.
type StreamRate struct{ bytesPerSecond, expiresAt atomic.Int64 }

func (r *StreamRate) getRate(now time.Duration) float64 {
	if r == nil || int64(now) >= r.expiresAt.Load() {
		return 0
	}
	return float64(r.bytesPerSecond.Load())
}

func (r *StreamRate) addSample(now time.Duration, bytesPerSecond float64) {
	// A sample of at least half the rate renews it early, so that the next sample of a quiet stream does not replace it.
	current, isAging := r.getRate(now), r.getRate(now+streamRateLifetime/2) == 0
	if r != nil && (bytesPerSecond >= current || isAging && bytesPerSecond >= current/2) {
		r.bytesPerSecond.Store(int64(bytesPerSecond))
		r.expiresAt.Store(int64(now + streamRateLifetime))
	}
}
