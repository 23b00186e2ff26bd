package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/leasekv/leasekv/internal/admin/status"
)

// sample is one document of record-times.sh. Its counters are sums over the CPUs or threads.
type sample struct {
	UnixSeconds     float64            `json:"unix_seconds"`
	BusySeconds     float64            `json:"busy_seconds"`
	IdleSeconds     float64            `json:"idle_seconds"`
	StealSeconds    float64            `json:"steal_seconds"`
	DiskBusySeconds map[string]float64 `json:"disk_busy_seconds"`
	Node            processTimes       `json:"node"`
	Generator       processTimes       `json:"generator"`
	Status          status.Node        `json:"status"`
}

type processTimes struct {
	RunSeconds  float64 `json:"run_seconds"`
	WaitSeconds float64 `json:"wait_seconds"` // Runnable, while its CPU ran another thread.
}

// machine is what one machine did between two samples.
type machine struct {
	first, last sample
	// workShares divides the node's CPU time.
	workShares [workKindCount]float64
}

func readMachine(timesPath string) (*machine, error) {
	file, err := os.Open(timesPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	m, decoder := &machine{}, json.NewDecoder(file)
	for _, target := range []*sample{&m.first, &m.last} {
		if err := decoder.Decode(target); err != nil {
			return nil, fmt.Errorf("%s does not have two samples: %w", timesPath, err)
		}
	}
	if m.first.Status.ProcessID != m.last.Status.ProcessID {
		return nil, fmt.Errorf("the node of %s restarted between its samples", timesPath)
	}
	m.workShares, err = readWorkShares(strings.TrimSuffix(timesPath, ".times") + ".pprof")
	return m, err
}

// counter selects a value of a sample that only increases.
type counter func(*sample) float64

func (m *machine) getIncrease(getValue counter) float64 {
	return getValue(&m.last) - getValue(&m.first)
}

// getRate returns the increase in a second, which for a time is a number of cores or threads.
func (m *machine) getRate(getValue counter) float64 {
	return m.getIncrease(getValue) / (m.last.UnixSeconds - m.first.UnixSeconds)
}

// getRatio returns zero if the divisor has not increased.
func (m *machine) getRatio(getDividend, getDivisor counter) float64 {
	if divisor := m.getIncrease(getDivisor); divisor > 0 {
		return m.getIncrease(getDividend) / divisor
	}
	return 0
}

func (m *machine) getDiskBusyShare() (share float64) {
	for name := range m.last.DiskBusySeconds {
		share = max(share, m.getRate(func(s *sample) float64 { return s.DiskBusySeconds[name] }))
	}
	return share
}

func (m *machine) isVoter() bool { return m.last.Status.VoterRangeCount > 0 }
