package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// SlowCause is the reason why a holder cannot keep up. The values are part of the wire format.
type SlowCause uint8

// The causes. A later release may send others.
const (
	NotSlow SlowCause = iota
	SlowCPU
	SlowNetwork
	SlowDisk
	LongRoundTrip
	// UnattributedLag is all that a holder of release b1d367f reports.
	UnattributedLag
)

// String returns the name that the status shows, which is empty for NotSlow.
func (c SlowCause) String() string {
	return [...]string{"", "cpu", "network", "disk", "round_trip", "lag"}[min(c, UnattributedLag)]
}

// SlowLevel is how much a slow holder affects its clients and the other sites. The values are part of the wire format.
type SlowLevel uint8

const (
	// BrieflySlow only tells the voters how common a cause is.
	BrieflySlow SlowLevel = iota
	// PersistentlySlow asks for the exclusion.
	PersistentlySlow
	// DelayingWrites also asks for no grants, since the holder's acknowledgements miss the lead of the others.
	DelayingWrites
)

// Slowness is a holder's report of itself. The zero value means that it keeps up.
type Slowness struct {
	Cause SlowCause
	Level SlowLevel
}

// These durations are in renewal intervals, so that a long lease period does not extend them beyond a client's timeout.
const (
	// persistenceIntervalCount outlasts the change from a failed feed source to another.
	persistenceIntervalCount = 20
	// latenessIntervalCount is shorter, because late acknowledgements delay the writes of every site.
	latenessIntervalCount = 6
	// The recovery time doubles, within these bounds, with each recurrence that follows within recurrenceIntervalCount.
	minRecoveryIntervalCount, maxRecoveryIntervalCount = 40, 640
	recurrenceIntervalCount                            = 600
	// recurrenceWeight keeps a condition active while it holds for a fifth of the time. It becomes active only above a half.
	recurrenceWeight = 4
)

// conditionFilter adds hysteresis and an exponential backoff to a condition.
type conditionFilter struct {
	isActive bool
	// progress is the net time for which the condition has differed from isActive.
	progress, recoveryTime time.Duration
	recoveredAt            clock.Instant
}

func (f *conditionFilter) addSample(now clock.Instant, interval time.Duration, isTrue bool, activationIntervalCount int, timing Timing) {
	unit := timing.GetRenewalInterval()
	switch interval = min(interval, 4*unit); { // The sample after a pause does not describe the pause.
	case isTrue != f.isActive:
		f.progress += interval
	case f.isActive:
		f.progress = max(f.progress-recurrenceWeight*interval, 0)
	default:
		f.progress = max(f.progress-interval, 0)
	}
	if f.isActive && f.progress >= f.recoveryTime {
		f.isActive, f.progress, f.recoveredAt = false, 0, now
	} else if !f.isActive && f.progress >= time.Duration(activationIntervalCount)*unit {
		if now.Sub(f.recoveredAt) > recurrenceIntervalCount*unit {
			f.recoveryTime = 0
		}
		f.isActive, f.progress = true, 0
		f.recoveryTime = min(max(2*f.recoveryTime, minRecoveryIntervalCount*unit), maxRecoveryIntervalCount*unit)
	}
}

// SlownessMeter derives a holder's Slowness from what it observes at each tick.
type SlownessMeter struct {
	slowness, lateAcknowledgements conditionFilter
	cause                          SlowCause
	// causeWeight is the net time for which cause has been the most frequent one. It keeps the labels of alerts stable.
	causeWeight time.Duration
}

// AddSample records the state at the end of interval.
func (m *SlownessMeter) AddSample(now clock.Instant, interval time.Duration, cause SlowCause, hasLateAcknowledgements bool, timing Timing) {
	m.slowness.addSample(now, interval, cause != NotSlow, persistenceIntervalCount, timing)
	switch {
	case cause == NotSlow:
		if !m.slowness.isActive && m.slowness.progress == 0 {
			m.cause, m.causeWeight = NotSlow, 0
		}
	case cause == m.cause || m.causeWeight == 0:
		m.cause, m.causeWeight = cause, min(m.causeWeight+interval, minRecoveryIntervalCount*timing.GetRenewalInterval())
	default:
		m.causeWeight = max(m.causeWeight-interval, 0)
	}
	// The grants return only at the end of the exclusion, because each loss of them delays writes.
	isLate := hasLateAcknowledgements && m.cause != NotSlow || m.GetSlowness().Level == DelayingWrites
	m.lateAcknowledgements.addSample(now, interval, isLate, latenessIntervalCount, timing)
}

// GetSlowness returns the current report.
func (m *SlownessMeter) GetSlowness() Slowness {
	switch {
	case !m.slowness.isActive:
		return Slowness{m.cause, BrieflySlow}
	case m.lateAcknowledgements.isActive:
		return Slowness{m.cause, DelayingWrites}
	default:
		return Slowness{m.cause, PersistentlySlow}
	}
}

// Exclusion is a voter's decision on a holder. The zero value means that the holder is not excluded.
type Exclusion struct {
	Cause           SlowCause
	WithholdsGrants bool
}

// IsExcluded reports whether the holder is excluded, with or without its grants.
func (e Exclusion) IsExcluded() bool { return e.Cause != NotSlow }

// ExclusionLimiter excludes no holder while half of the sites are slow. Their cause is then a common one, and their
// clients would only overload the remaining sites.
type ExclusionLimiter struct {
	suspendedUntil clock.Instant
}

// RecordSlowShare takes the share of the sites that report any Slowness.
func (l *ExclusionLimiter) RecordSlowShare(now clock.Instant, slowShare float64, timing Timing) {
	if slowShare >= 0.5 {
		l.suspendedUntil = now.Add(minRecoveryIntervalCount * timing.GetRenewalInterval())
	}
}

// DecideExclusion returns the decision on a holder that reports slowness.
func (l *ExclusionLimiter) DecideExclusion(now clock.Instant, slowness Slowness) Exclusion {
	if now < l.suspendedUntil || slowness.Cause == NotSlow || slowness.Level == BrieflySlow {
		return Exclusion{}
	}
	return Exclusion{Cause: slowness.Cause, WithholdsGrants: slowness.Level >= DelayingWrites}
}
