package node

import (
	"runtime"
	"syscall"
	"time"
)

const (
	pressureWindow = 100 * time.Millisecond
	// maxUtilization is the share of the CPUs above which reads start to queue.
	maxUtilization = 0.7
	// engineWeight lets the engine be busier than the CPUs, since local reads do not wait for it.
	engineWeight = 0.8
	// maxTimerDelay is the lateness of a timer that shows that other processes have the CPUs.
	maxTimerDelay = 4 * time.Millisecond
)

// pressureMonitor detects a shortage of CPU, so that writes are paced before they delay reads.
type pressureMonitor struct {
	windowStart           time.Time
	cpuTime, engineTime   time.Duration
	timerCount, lateCount int
	utilization           float64 // Of the last few windows.
	wasOverLimit          bool
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// recordTimer notes how late a timer fired. At the end of a window it reports whether that window and the previous
// one were over a limit; a single one is usually a garbage collection.
func (m *pressureMonitor) recordTimer(now time.Time, delay time.Duration) (isShortOfCPU, isWindowEnd bool) {
	if m.timerCount++; delay > maxTimerDelay {
		m.lateCount++
	}
	window := now.Sub(m.windowStart)
	if window < pressureWindow {
		return false, false
	}
	cpuTime := getCPUTime()
	utilization := max(float64(cpuTime-m.cpuTime)/float64(runtime.GOMAXPROCS(0)), engineWeight*float64(m.engineTime)) / float64(window)
	isOverLimit := utilization > maxUtilization || m.lateCount > 1 && 4*m.lateCount > m.timerCount
	isShortOfCPU = isOverLimit && m.wasOverLimit
	*m = pressureMonitor{windowStart: now, cpuTime: cpuTime, wasOverLimit: isOverLimit, utilization: (m.utilization + utilization) / 2}
	return isShortOfCPU, true
}
