package runner

import (
	"runtime"
	"syscall"
	"time"
)

const utilizationWindow = 100 * time.Millisecond

// utilizationMeter measures the busier of two resources: the process's CPUs, and the engine, which can use only one.
type utilizationMeter struct {
	windowStart, cpuTime time.Duration
	engineTime           time.Duration // Since windowStart.
	utilization          float64
	processUtilization   float64
}

// GetCPUTime returns the CPU time that the process has used.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// getUtilization returns a moving average of the last few windows.
func (m *utilizationMeter) getUtilization(now time.Duration) float64 {
	if window := now - m.windowStart; window >= utilizationWindow {
		cpuTime := GetCPUTime()
		processUtilization := float64(cpuTime-m.cpuTime) / float64(runtime.GOMAXPROCS(0)) / float64(window)
		utilization := max(processUtilization, float64(m.engineTime)/float64(window))
		*m = utilizationMeter{windowStart: now, cpuTime: cpuTime, utilization: (m.utilization + min(utilization, 1)) / 2, processUtilization: (m.processUtilization + processUtilization) / 2}
	}
	return m.utilization
}
