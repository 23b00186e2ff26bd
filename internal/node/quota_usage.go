package node

import (
	"sync"
	"time"
)

// quotaMeter measures the used share of the cgroup's CPU quota. The engine's utilization counts whole CPUs, so it cannot exceed a quota below 1.
type quotaMeter struct {
	mutex      sync.Mutex
	cpuCount   float64 // +Inf without a quota.
	measuredAt time.Time
	cpuSeconds float64
	usage      float64
}

// measureUsage returns the share in the last window of at least healthInterval. cpuSeconds is the CPU time of the process.
func (m *quotaMeter) measureUsage(now time.Time, cpuSeconds float64) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if window := now.Sub(m.measuredAt); window >= healthInterval && m.cpuCount > 0 {
		m.usage, m.measuredAt, m.cpuSeconds = min((cpuSeconds-m.cpuSeconds)/window.Seconds()/m.cpuCount, 1), now, cpuSeconds
	}
	return m.usage
}
