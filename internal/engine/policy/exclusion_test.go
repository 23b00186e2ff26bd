package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// sampledMeter is a SlownessMeter with a clock.
type sampledMeter struct {
	SlownessMeter
	now clock.Instant
}

func (m *sampledMeter) addSamples(cause SlowCause, duration time.Duration) Slowness {
	timing := Timing{Period: 2 * time.Second}
	for end := m.now.Add(duration); m.now < end; {
		m.now = m.now.Add(timing.GetRenewalInterval())
		m.AddSample(m.now, timing.GetRenewalInterval(), cause, false, timing)
	}
	return m.GetSlowness()
}

func TestIntermittentLagKeepsTheCurrentLevel(t *testing.T) {
	var meter sampledMeter
	for _, expected := range []SlowLevel{BrieflySlow, PersistentlySlow} {
		for range 100 {
			require.Equal(t, expected, meter.addSamples(SlowNetwork, 500*time.Millisecond).Level)
			require.Equal(t, expected, meter.addSamples(NotSlow, time.Second).Level)
		}
		meter.addSamples(SlowNetwork, time.Second)
	}
}

func TestRecoveryTimeDoublesWithEachRecurrence(t *testing.T) {
	var meter sampledMeter
	for range 2 {
		for _, expectedSeconds := range []int{2, 4, 8, 16, 32, 32} {
			meter.addSamples(SlowCPU, time.Second)
			require.Equal(t, PersistentlySlow, meter.addSamples(NotSlow, time.Duration(expectedSeconds)*time.Second-100*time.Millisecond).Level)
			require.Zero(t, meter.addSamples(NotSlow, 100*time.Millisecond))
		}
		meter.addSamples(NotSlow, time.Minute)
	}
}

func TestOnlyALastingCauseReplacesAnother(t *testing.T) {
	var meter sampledMeter
	meter.addSamples(SlowNetwork, time.Minute)
	require.Equal(t, SlowNetwork, meter.addSamples(SlowCPU, time.Second).Cause)
	require.Equal(t, SlowCPU, meter.addSamples(SlowCPU, 2*time.Second).Cause)
}

func TestCauseOfALaterReleaseHasAName(t *testing.T) {
	require.Equal(t, "lag", SlowCause(200).String())
}
