package node

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

const (
	// Reads count as delayed if maxLateProbeCount of probeCount timers are later than maxProbeDelay. A check waits for a
	// CPU about twice, and sometimes 2 ms for the clock, so that is where its p99 nears 5 ms.
	probeCount        = 100
	maxLateProbeCount = 3
	maxProbeDelay     = 1500 * time.Microsecond
	// maxProbeInterval makes a measurement about as long as a round of the admission controller.
	maxProbeInterval = 5 * time.Millisecond
	// minReadCount in one measurement distinguishes applications from health checks.
	minReadCount = 10
)

// readDelayProbe measures how long a read waits for a CPU, with timers that take the same path through the network
// poller. It runs only on demand. Its methods are safe for concurrent use.
type readDelayProbe struct {
	clients                atomic.Pointer[resp.Server] // Nil until the node has one.
	isMeasuring, isDelayed atomic.Bool
}

// hasDelayedReads returns the result of the last measurement, and starts the next.
func (p *readDelayProbe) hasDelayedReads() bool {
	if p.clients.Load() != nil && !p.isMeasuring.Swap(true) {
		go func() {
			defer p.isMeasuring.Store(false)
			p.isDelayed.Store(p.measureDelay())
		}()
	}
	return p.isDelayed.Load()
}

func (p *readDelayProbe) measureDelay() (isDelayed bool) {
	lateCount, initialReadCount := 0, p.clients.Load().GetLocalReadCount()
	for range probeCount {
		interval, startedAt := rand.N(maxProbeInterval), time.Now()
		if timer.Sleep(interval); time.Since(startedAt) > interval+maxProbeDelay {
			lateCount++
		}
	}
	return lateCount >= maxLateProbeCount && p.clients.Load().GetLocalReadCount()-initialReadCount >= minReadCount
}
