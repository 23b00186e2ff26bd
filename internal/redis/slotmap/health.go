package slotmap

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Health is a node's fitness to serve clients. Lower is better. The values are a part of Heartbeat.
type Health uint8

const (
	// Healthy means none of the following.
	Healthy Health = iota
	// Recovered means that the node got its leases less than recoveryPeriod ago.
	Recovered
	// Slow means that the process has paused repeatedly.
	Slow
	// Unleased means that the node cannot read some of its ranges locally, or is excluded.
	Unleased
	// Down means that the node is silent or stopping.
	Down
)

// canReplace reports whether a holder with health h takes a range from one with health other. A node that has just
// recovered does not replace a running one, which after a common cause is about to recover too.
func (h Health) canReplace(other Health) bool {
	return h < other && other >= Slow && (h != Recovered || other == Down)
}

const (
	recoveryPeriod = 3 * time.Second
	// leaseLossTimeout is how long a range must lack its lease before the node is Unleased.
	leaseLossTimeout = time.Second
	// leaseCheckCount bounds the ranges that one update of a node with leases checks.
	leaseCheckCount  = 128
	leaseSampleCount = 9

	// A node is Slow from when its pauses within pauseWindow add up to maxPauseTotal, until they are under half of that.
	// One pause never makes it Slow, but one long pause keeps it so.
	pauseWindow      = 20 * time.Second
	minPauseDuration = 25 * time.Millisecond
	maxPauseWeight   = 250 * time.Millisecond
	maxPauseTotal    = 450 * time.Millisecond
)

type pause struct {
	endedAt time.Time
	weight  time.Duration
}

// HealthMonitor judges the health of the local node. It is not safe for concurrent use.
type HealthMonitor struct {
	// HasLease reports whether the node can read the range locally.
	HasLease func(topology.RangeID) bool

	ranges    []topology.RangeID
	nextIndex int
	// leasedSince is zero while the node is Unleased, and leaseLostAt unless the last check failed.
	leasedSince, leaseLostAt time.Time
	pauses                   []pause
	isSlow                   bool
}

// SetRanges sets the ranges on which the node needs leases.
func (m *HealthMonitor) SetRanges(ranges []topology.RangeID) { m.ranges, m.nextIndex = ranges, 0 }

// RecordPause records that a timer fired late by duration.
func (m *HealthMonitor) RecordPause(now time.Time, duration time.Duration) {
	if duration >= minPauseDuration {
		m.pauses = append(m.pauses, pause{now, min(duration, maxPauseWeight)})
	}
}

func (m *HealthMonitor) evaluatePauses(now time.Time) {
	m.pauses = slices.DeleteFunc(m.pauses, func(p pause) bool { return now.Sub(p.endedAt) >= pauseWindow })
	var total time.Duration
	for _, p := range m.pauses {
		total += p.weight
	}
	m.isSlow = total >= maxPauseTotal || m.isSlow && total >= maxPauseTotal/2
}

// UpdateHealth checks the next leases, and returns the node's health.
func (m *HealthMonitor) UpdateHealth(now time.Time) Health {
	switch {
	case m.checkLeases():
		if m.leaseLostAt = (time.Time{}); m.leasedSince.IsZero() {
			m.leasedSince = now
		}
	case m.leaseLostAt.IsZero():
		m.leaseLostAt = now
	case now.Sub(m.leaseLostAt) >= leaseLossTimeout:
		m.leasedSince = time.Time{}
	}
	m.evaluatePauses(now)
	switch {
	case m.leasedSince.IsZero():
		return Unleased
	case m.isSlow:
		return Slow
	case now.Sub(m.leasedSince) < recoveryPeriod:
		return Recovered
	}
	return Healthy
}

// checkLeases stops at a range without a lease, and starts there the next time.
func (m *HealthMonitor) checkLeases() bool {
	checkCount := len(m.ranges)
	if !m.leasedSince.IsZero() {
		checkCount = min(checkCount, leaseCheckCount)
	}
	for range checkCount {
		if !m.HasLease(m.ranges[m.nextIndex]) {
			return false
		}
		m.nextIndex = (m.nextIndex + 1) % len(m.ranges)
	}
	return true
}

// HasMostLeases distinguishes, by a sample, an Unleased node with a few blocked ranges from one that is cut off or loading.
// It checks the ranges with the same slots in the keyspace that starts at firstRange.
func (m *HealthMonitor) HasMostLeases(firstRange topology.RangeID) bool {
	leasedCount := 0
	for index := range leaseSampleCount {
		if len(m.ranges) == 0 || m.HasLease(firstRange+m.ranges[index*len(m.ranges)/leaseSampleCount]) {
			leasedCount++
		}
	}
	return 2*leasedCount > leaseSampleCount
}
