package faultsuite

import (
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

func TestOnlyAColdFreezeOfItsOwnCardExcusesASlowCheck(t *testing.T) {
	const checkLatency = 400 * time.Millisecond
	for name, test := range map[string]struct {
		write           workload.Observation
		writeStart      time.Duration
		latency         time.Duration
		checkCount      int
		expectedFailure string
	}{
		"cold freeze":    {workload.Observation{IsFreeze: true}, 0, checkLatency, 1, ""},
		"endless wait":   {workload.Observation{IsFreeze: true}, 0, 2001 * time.Millisecond, 1, "slowest_read_ms"},
		"hot card":       {workload.Observation{IsFreeze: true}, 0, checkLatency, minHotCheckRate, "slowest_check_ms"},
		"other card":     {workload.Observation{IsFreeze: true, Card: 1}, 0, checkLatency, 1, "slowest_check_ms"},
		"other key":      {workload.Observation{}, 0, checkLatency, 1, "slowest_check_ms"},
		"earlier freeze": {workload.Observation{IsFreeze: true}, -time.Second, checkLatency, 1, "slowest_check_ms"},
		"later freeze":   {workload.Observation{IsFreeze: true}, checkLatency, checkLatency, 1, "slowest_check_ms"},
	} {
		t.Run(name, func(t *testing.T) {
			samples, faults, freezes := newPassingSamples(), newCrashWindow(), coldFreezes{cards: map[uint64]*cardActivity{}}
			faults.checkLimit = 60 * time.Millisecond
			startedAt := samples.origin.Add(5 * time.Second)
			test.write.IsWrite, test.write.ScheduledTime, test.write.Latency = true, startedAt.Add(test.writeStart), 500*time.Millisecond
			freezes.addObservation(test.write)
			for range test.checkCount {
				freezes.addObservation(workload.Observation{NodeAddress: remoteNode, ScheduledTime: startedAt, Latency: test.latency})
			}
			samples.addSample(remoteNode, purchaseReadSample, startedAt, test.latency, false)
			freezes.markSamples(samples, time.Second)
			requireVerdict(t, samples, test.expectedFailure, faults)
		})
	}
}
