package policy

import "time"

const (
	// maxSchedulingDelay is the mean wait for a CPU at which reads miss their 5 ms.
	maxSchedulingDelay = 2 * time.Millisecond
	// maxEngineDelay is the mean wait for the engine at which the hops of a write use up the margin of its lead.
	maxEngineDelay = 20 * time.Millisecond
	// A sample counts as at most maxSampleLoad, and has a weight of 1/loadSampleCount, so one pause saturates nothing.
	maxSampleLoad   = 4
	loadSampleCount = 16
)

// LoadSample is what a process observes when its timer expires.
type LoadSample struct {
	// SchedulingDelay is the lateness of the timer. Reads wait as long for a CPU.
	SchedulingDelay time.Duration
	// QueueDelay is the age of the oldest call that waits for the engine.
	QueueDelay time.Duration
	// Utilization is the share of its CPUs that the process uses, or of the time that the engine runs, if that is higher.
	Utilization float64
	// ProcessUtilization is the first of those.
	ProcessUtilization float64
	// StealShare is the share of the machine's CPU time that its hypervisor has recently withheld.
	StealShare float64
}

// Load follows the queueing delays of one node.
type Load struct {
	Last LoadSample
	// Level is a moving average of the longer delay, as a multiple of its limit.
	Level float64
}

// AddSample records an observation.
func (l *Load) AddSample(sample LoadSample) {
	level := max(float64(sample.SchedulingDelay)/float64(maxSchedulingDelay), float64(sample.QueueDelay)/float64(maxEngineDelay))
	l.Last, l.Level = sample, l.Level+(min(level, maxSampleLoad)-l.Level)/loadSampleCount
}

// IsSaturated reports whether work queues for the CPUs or the engine.
func (l *Load) IsSaturated() bool { return l.Level > 1 }
