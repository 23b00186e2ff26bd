package transport

import (
	"sync/atomic"
	"time"
)

const logInterval = 30 * time.Second

// logLimiter permits one log line per logInterval.
type logLimiter struct{ nextTime atomic.Int64 }

func (t *Transport) logRateLimited(limiter *logLimiter, message string, attributes ...any) {
	now, nextTime := t.scheduler.GetTime(), limiter.nextTime.Load()
	if int64(now) >= nextTime && limiter.nextTime.CompareAndSwap(nextTime, int64(now+logInterval)) {
		t.options.Logger.Warn(message, attributes...)
	}
}

func (t *Transport) logRefusal(limiter *logLimiter, peer string, err error) {
	if isRefusal(err) {
		t.logRateLimited(limiter, "peer connection refused", "peer", peer, "error", err)
	}
}
