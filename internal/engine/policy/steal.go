package policy

import (
	"math"
	"time"
)

// A hypervisor that withholds CPU time makes timers late, inflates the utilization, and leaves a short queue after each stall.
// So do other processes on the same CPUs. Fewer writes would relieve none of that. On such a machine, only a queue that does not drain between the stalls shows an overload.

const (
	// stallMemory is the time constant with which the longest stall is forgotten.
	stallMemory = 4 * time.Second
	// stallDelayFactor relates a stall to the delay that it causes. Its backlog drains in as long again at half of the capacity.
	stallDelayFactor = 2
	// From minLateShare of the time on, late timers show that other processes or a quota stall this one. latenessPeriod is the time constant of that share.
	minLateShare   = 0.05
	latenessPeriod = time.Second
)

// StealReport describes a node that its machine stalls. The zero value means that it does not.
type StealReport struct {
	// Percent is that of the machine's CPU time. It is zero if the cause is not the hypervisor.
	Percent uint64
	// StallDuration is the longest recent stall, and at least a millisecond.
	StallDuration time.Duration
	// HasStandingQueue is set if work queues for longer than the stalls explain.
	HasStandingQueue bool
}

// ExplainsCongestion reports whether the node's congestion, if any, is only an effect of the stalls.
func (r StealReport) ExplainsCongestion() bool { return r != StealReport{} && !r.HasStandingQueue }

// HasLongStalls reports whether a standing queue may be the fault of the node's machine, rather than a sign of an overload.
func (r StealReport) HasLongStalls(timing Timing) bool {
	return r.Percent > 0 && r.StallDuration > timing.GetRenewalInterval()
}

// LeavesLessCPUThan reports whether the node has under three quarters of the CPU time of the other.
func (r StealReport) LeavesLessCPUThan(other StealReport) bool {
	return 4*(100-float64(r.Percent)) < 3*(100-float64(other.Percent))
}

// StealMeter derives a node's StealReport.
type StealMeter struct {
	StealReport
	last                        LoadSample
	hasDrained                  bool // Since the last tick.
	longestStall, undrainedTime time.Duration
	lateTime                    time.Duration // Of the timers, since the last tick.
	lateShare                   float64
}

// AddSample records an observation.
func (m *StealMeter) AddSample(sample LoadSample) {
	m.last, m.hasDrained = sample, m.hasDrained || sample.QueueDelay < maxEngineDelay
	if sample.SchedulingDelay > maxSchedulingDelay {
		m.lateTime += sample.SchedulingDelay
	}
}

// AddTick takes the time since the last tick, which was due after a renewal interval.
func (m *StealMeter) AddTick(interval time.Duration, hasDiskQueue bool, timing Timing) {
	decayed := time.Duration(float64(m.longestStall) * math.Exp(-interval.Seconds()/stallMemory.Seconds()))
	m.longestStall = max(decayed, min(interval-timing.GetRenewalInterval(), timing.GetSilenceTimeout()))
	if m.undrainedTime += interval; m.hasDrained && !hasDiskQueue {
		m.undrainedTime = 0
	}
	m.StealReport, m.hasDrained = StealReport{}, false
	m.lateShare = m.lateShare*math.Exp(-interval.Seconds()/latenessPeriod.Seconds()) + min(m.lateTime, timing.GetSilenceTimeout()).Seconds()/latenessPeriod.Seconds()
	m.lateTime = 0
	// A process that uses nearly all of its CPUs makes its own timers late.
	if percent := uint64(100 * m.last.StealShare); percent > 0 || m.lateShare > minLateShare && m.last.ProcessUtilization < SaturatedUtilization {
		m.StealReport = StealReport{
			Percent: percent, StallDuration: max(m.longestStall, time.Millisecond),
			HasStandingQueue: m.last.QueueDelay > maxEngineDelay+m.longestStall || m.undrainedTime > timing.GetSilenceTimeout()+stallDelayFactor*m.longestStall,
		}
	}
}

// GetUtilization omits the stalls, unless work queues anyway.
func (m *StealMeter) GetUtilization() float64 {
	if m.ExplainsCongestion() {
		return m.last.Utilization * (1 - m.last.StealShare)
	}
	return m.last.Utilization
}

// discountStalls removes from the reports what the stalls explain. An entry passes its leader, one other voter at most, and its holder.
func discountStalls(nodes []NodeLoad) {
	var voterStall time.Duration
	for _, node := range nodes {
		if node.IsVoter {
			voterStall = max(voterStall, node.Steal.StallDuration)
		}
	}
	for index := range nodes {
		node := &nodes[index]
		allowance := stallDelayFactor * max(voterStall, node.Steal.StallDuration)
		node.TransitDelay, node.ReverseDelay = max(node.TransitDelay-allowance, 0), max(node.ReverseDelay-allowance, 0)
		node.hasContention = node.IsCongested && node.Steal.ExplainsCongestion() && node.Steal.Percent == 0
		node.IsCongested = node.IsCongested && !node.Steal.ExplainsCongestion()
	}
}
