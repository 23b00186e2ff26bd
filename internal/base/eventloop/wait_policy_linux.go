package eventloop

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// policyWindow is the time between two decisions of a waitPolicy. A loop that blocks yields its processor as often, because
	// the runtime preempts a goroutine after 10 ms, also in a system call.
	policyWindow = 4 * time.Millisecond
	// rateMemory is about the period over which handlers are counted.
	rateMemory = 50 * time.Millisecond
	// maxMeanInterval is the longest mean time between handlers at which a window has several of them.
	maxMeanInterval = time.Millisecond
	// minWaitTime is the part of rateMemory for which a loop that is not saturated waits.
	minWaitTime = rateMemory / 4
)

// waitPolicy decides whether a loop blocks its thread in epoll, or parks in the runtime's poller.
//
// Input wakes a blocked thread directly, whereas the runtime often has no thread in its poller while a goroutine computes.
// But the blocked thread keeps its processor, so that must be one which no other goroutine needs.
type waitPolicy struct {
	processorCount int
	shouldBlock    bool
	// hasPriority implies shouldBlock. A saturated loop gains nothing from a priority, and could starve the threads on its CPU.
	hasPriority     bool
	windowStartedAt time.Duration
	// stayedExcess counts the handlers that have ended on a loop, less those that have left it. It decays with rateMemory.
	stayedExcess float64
	waitTime     time.Duration // It decays in the same way.
	// countRunning returns the number of goroutines that have a processor, including the caller.
	countRunning func() int
}

func newWaitPolicy() waitPolicy {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
	return waitPolicy{processorCount: runtime.GOMAXPROCS(0), countRunning: func() int {
		metrics.Read(samples)
		return int(samples[0].Value.Uint64())
	}}
}

func (w *waitPolicy) recordHandler(hasStayed bool) {
	if hasStayed {
		w.stayedExcess++
	} else {
		w.stayedExcess--
	}
}

func (w *waitPolicy) recordWait(duration time.Duration) { w.waitTime += duration }

// advanceWindow reports whether a new window has started.
func (w *waitPolicy) advanceWindow(now time.Duration) bool {
	duration := now - w.windowStartedAt
	if duration < policyWindow {
		return false
	}
	w.windowStartedAt, w.processorCount = now, runtime.GOMAXPROCS(0)
	decay := float64(rateMemory) / float64(rateMemory+duration)
	w.stayedExcess, w.waitTime = w.stayedExcess*decay, time.Duration(float64(w.waitTime)*decay)
	w.shouldBlock = w.stayedExcess >= float64(rateMemory/maxMeanInterval) && w.countRunning() < w.processorCount
	w.hasPriority = w.shouldBlock && w.waitTime >= minWaitTime
	return true
}
