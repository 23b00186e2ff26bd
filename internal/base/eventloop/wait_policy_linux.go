package eventloop

import (
	"runtime"
	"time"
)

const (
	// timeSlice is the time after which a loop's next wait is in the runtime's poller, so that other goroutines get its processor.
	timeSlice = time.Millisecond
	// rawWaitTimeout bounds a wait that keeps the processor. It matters only when the traffic stops. A timeout below the
	// kernel's tick would reprogram the hardware timer twice for each wait, which costs a tenth of a request.
	rawWaitTimeout = 10 * time.Millisecond
	// maxMeanInterval is the longest mean time between handlers at which a time slice has several of them.
	maxMeanInterval = timeSlice / 2
	// rateWindow is the period over which handlers are counted.
	rateWindow = 10 * time.Millisecond
)

// waitPolicy decides whether a loop keeps its processor while it waits. That saves the scheduler's work if an event
// arrives soon and its handler stays on the loop.
type waitPolicy struct {
	processorCount int
	// timeout is that of a wait which keeps the processor, or zero.
	timeout         time.Duration
	windowStartedAt time.Duration
	// These count the handlers of the window that have ended on a loop, and that have left it.
	stayedCount, leftCount int
}

func (w *waitPolicy) updateTimeout(now time.Duration) {
	if duration := now - w.windowStartedAt; duration >= rateWindow {
		*w = waitPolicy{processorCount: runtime.GOMAXPROCS(0), timeout: w.chooseTimeout(duration), windowStartedAt: now}
	}
}

// chooseTimeout never keeps the only processor: all other goroutines would wait, and there is no thread to wake anyway.
func (w *waitPolicy) chooseTimeout(windowDuration time.Duration) time.Duration {
	if w.processorCount > 1 && w.stayedCount > w.leftCount && w.stayedCount >= int(windowDuration/maxMeanInterval) {
		return rawWaitTimeout
	}
	return 0
}
