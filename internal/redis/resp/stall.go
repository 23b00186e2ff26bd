package resp

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// minStallDuration is below the timeout of any writer, which must exceed protocol.AnswerTimeout.
const minStallDuration = protocol.AnswerTimeout * 3 / 4

// StallMonitor detects that the process has not run for minStallDuration. Its methods are safe for concurrent use.
type StallMonitor struct {
	mutex sync.Mutex // It orders the changes of state.
	state atomic.Pointer[stallState]
}

type stallState struct{ ranAt, resumedAt time.Time }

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
