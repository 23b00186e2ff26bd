package clock

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const (
	pollInterval = time.Second
	// maxMeasurementAge tolerates a few lost polls.
	maxMeasurementAge = 5 * time.Second
	// maxMeasuredBound is the error above which scheduling a write costs more than it saves.
	maxMeasuredBound = 100 * time.Millisecond
	// updatesAfterStep is the number of comparisons with the reference that must follow a step. chronyd fits a
	// line through its samples, and needs three new ones to discard the old ones.
	updatesAfterStep = 3
)

// measurement is what a time daemon reports about the wall clock.
type measurement struct {
	bound time.Duration
	// driftRate is the growth of bound per unit of elapsed time.
	driftRate float64
	// updateID changes whenever the daemon has compared the clock with its reference.
	updateID int64
}

func (m measurement) getBound(age time.Duration) time.Duration {
	return m.bound + time.Duration(m.driftRate*float64(age+BoundValidity))
}

// Monitor is a BoundSource that polls a time daemon once per second.
type Monitor struct {
	measure func() (measurement, error)
	logger  *slog.Logger

	mutex      sync.Mutex
	latest     measurement
	measuredAt time.Time // The start of the poll that returned latest.
	// invalidatedAt is the time of the last step, and missingUpdateCount the updates still required after it.
	invalidatedAt      time.Time
	missingUpdateCount int
	isKnown            bool
	isFailing          bool
}

// NewKernelMonitor returns a source that reads the maximum error that a time daemon maintains in the kernel.
func NewKernelMonitor(logger *slog.Logger) *Monitor {
	return &Monitor{measure: measureKernel, logger: logger}
}

// Run polls until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		m.pollSource()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// unreachableError means that the daemon did not answer, which leaves its last answer valid until it is too old.
type unreachableError struct{ error }

func (m *Monitor) pollSource() {
	startedAt := time.Now()
	result, err := m.measure()
	if bound := result.getBound(0); err == nil && bound > maxMeasuredBound {
		err = fmt.Errorf("the error bound %v exceeds %v", bound, maxMeasuredBound)
	}
	if wasFailing := m.recordResult(startedAt, result, err); err != nil && !wasFailing {
		m.logger.Warn("the clock source does not vouch for the wall clock", "error", err)
	} else if err == nil && wasFailing {
		m.logger.Info("the clock source reports a bound again", "bound", result.getBound(0))
	}
}

func (m *Monitor) recordResult(startedAt time.Time, result measurement, err error) (wasFailing bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wasFailing, m.isFailing = m.isFailing, err != nil
	if _, isUnreachable := err.(unreachableError); isUnreachable { //nolint:errorlint // It is never wrapped.
		return wasFailing
	}
	if m.isKnown = err == nil; !m.isKnown {
		return wasFailing
	}
	// An update counts only if a poll after the step did not show it yet.
	if m.missingUpdateCount > 0 && m.measuredAt.After(m.invalidatedAt) && result.updateID != m.latest.updateID {
		m.missingUpdateCount--
	}
	m.latest, m.measuredAt = result, startedAt
	return wasFailing
}

// GetErrorBound implements BoundSource.
func (m *Monitor) GetErrorBound() (time.Duration, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	age := max(now.Sub(m.measuredAt), now.Round(0).Sub(m.measuredAt)) // Only the wall clock includes suspend.
	if !m.isKnown || age > maxMeasurementAge {
		return 0, false
	}
	return m.latest.getBound(age), true
}

func (m *Monitor) hasMeasuredStep() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.missingUpdateCount == 0
}

func (m *Monitor) recordStep() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.invalidatedAt, m.missingUpdateCount = time.Now(), updatesAfterStep
}
