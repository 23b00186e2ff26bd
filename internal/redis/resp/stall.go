package resp

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minStallDuration is below the timeout of any writer, which must exceed 4 s.
	minStallDuration   = 3 * time.Second
	stallCheckInterval = 250 * time.Millisecond
)

// StallMonitor detects that the process has not run for minStallDuration. Its methods are safe for concurrent use.
type StallMonitor struct {
	mutex sync.Mutex // It orders the changes of state.
	state atomic.Pointer[stallState]
}

type stallState struct{ ranAt, resumedAt time.Time }

// RecordHeartbeats runs until ctx ends. No stall is detected before its call.
func (m *StallMonitor) RecordHeartbeats(ctx context.Context) {
	for ticks := time.Tick(stallCheckInterval); ctx.Err() == nil; {
		m.recordHeartbeat()
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

func (m *StallMonitor) recordHeartbeat() (resumedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if last := m.state.Load(); last != nil {
		if resumedAt = last.resumedAt; now.Sub(last.ranAt) > minStallDuration {
			resumedAt = now
		}
	}
	m.state.Store(&stallState{now, resumedAt})
	return resumedAt
}

// getResumeTime returns the end of the last stall, or zero. The caller may run before the first heartbeat after it.
func (m *StallMonitor) getResumeTime(now time.Time) time.Time {
	switch state := m.state.Load(); {
	case state == nil:
		return time.Time{}
	case now.Sub(state.ranAt) > minStallDuration:
		return m.recordHeartbeat()
	default:
		return state.resumedAt
	}
}
