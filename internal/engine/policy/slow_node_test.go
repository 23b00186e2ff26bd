package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// runPauses returns the lowest level between the last two of count pauses that are interval apart.
func runPauses(meter *PauseMeter, count int, pauseDuration, interval time.Duration) (lowest PauseLevel) {
	for range count {
		meter.AddInterval(interval-pauseDuration, 0)
		lowest = meter.Level
		meter.AddInterval(pauseDuration, pauseDuration)
	}
	return lowest
}

func TestPauseLevels(t *testing.T) {
	for _, test := range []struct {
		pauseMs, intervalMs int
		expected            PauseLevel
	}{
		{300, 1000, FrequentPauses}, {300, 2000, FrequentPauses}, {30, 100, FrequentPauses}, {300, 4000, RepeatedPauses}, {300, 12000, RepeatedPauses},
		{300, 30000, RarePauses}, {20, 2000, RarePauses}, {4, 50, RarePauses},
	} {
		require.Equal(t, test.expected, runPauses(&PauseMeter{}, 100, time.Duration(test.pauseMs)*time.Millisecond, time.Duration(test.intervalMs)*time.Millisecond), "%+v", test)
	}
}

func TestOnePauseKeepsLevel(t *testing.T) {
	var meter PauseMeter
	meter.AddInterval(time.Minute, time.Minute)
	require.Equal(t, RarePauses, meter.Level)
}

func TestPausesAreForgotten(t *testing.T) {
	var meter PauseMeter
	runPauses(&meter, 1000, 90*time.Millisecond, 100*time.Millisecond)
	meter.AddInterval(3*time.Second, 0)
	require.Equal(t, RepeatedPauses, meter.Level)
	meter.AddInterval(23*time.Second, 0)
	require.Equal(t, RarePauses, meter.Level)
}

func TestOutlierHasHysteresis(t *testing.T) {
	report := PauseReport{Total: 600 * time.Millisecond}
	require.True(t, report.IsOutlier(100*time.Millisecond, false))
	require.False(t, report.IsOutlier(200*time.Millisecond, false))
	require.True(t, report.IsOutlier(200*time.Millisecond, true))
	require.False(t, report.IsOutlier(400*time.Millisecond, true))
}

func TestBackoffFollowsIntervalBetweenLapses(t *testing.T) {
	var backoff Backoff
	now := clock.Instant(time.Hour)
	for _, step := range []struct{ responsiveMs, expectedDelayMs int }{{100, 0}, {100, 1000}, {1200, 2400}, {2900, 3000}, {3000, 0}, {600, 1200}} {
		backoff.RecordResponse(now)
		now = now.Add(time.Duration(step.responsiveMs) * time.Millisecond)
		backoff.RecordResponse(now)
		backoff.RecordLapse(defaultTiming)
		now = now.Add(time.Minute)
		backoff.RecordResponse(now)
		backoff.RecordSilence() // The delay starts again.
		now = now.Add(time.Minute)
		backoff.RecordResponse(now)
		end := now.Add(time.Duration(step.expectedDelayMs) * time.Millisecond)
		require.True(t, backoff.IsWithheld(end-1), "%+v", step)
		require.False(t, backoff.IsWithheld(end), "%+v", step)
	}
}

func TestTimeoutFollowsSilences(t *testing.T) {
	var detector FailureDetector
	now, bounds := clock.Instant(time.Hour), TimeoutBounds{Min: 200 * time.Millisecond, Max: 500 * time.Millisecond}
	recordSilences := func(count int, silence time.Duration) time.Duration {
		for range count {
			now = now.Add(silence)
			detector.RecordSilence(now, silence, bounds, defaultTiming)
		}
		return detector.GetTimeout(now, bounds)
	}
	usualSilence := defaultTiming.GetRenewalInterval()
	require.Equal(t, bounds.Min, recordSilences(100, usualSilence))
	require.Equal(t, bounds.Min, recordSilences(1, 2*time.Second), "an outage")
	require.Equal(t, 400*time.Millisecond, recordSilences(1, 320*time.Millisecond))
	require.Equal(t, 400*time.Millisecond, recordSilences(240, usualSilence))
	require.Equal(t, bounds.Max, recordSilences(1, 480*time.Millisecond))
	require.Equal(t, bounds.Min, recordSilences(280, usualSilence))
}
