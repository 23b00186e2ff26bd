package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestStrideFollowsThePredictedWaits(t *testing.T) {
	const usualWidth, usualLead = 2400 * time.Microsecond, 400 * time.Millisecond
	for name, test := range map[string]struct {
		sampleCount, hotPercent int
		clockWidth, lead        time.Duration
		isFailoverRecent        bool
		expectedStride          time.Duration
	}{
		"many hot reads":      {1000, 40, usualWidth, usualLead, false, 3},
		"some hot reads":      {1000, 20, usualWidth, usualLead, false, 2},
		"few hot reads":       {1000, 10, usualWidth, usualLead, false, 1},
		"few samples":         {100, 40, usualWidth, usualLead, false, 1},
		"narrow interval":     {1000, 40, 500 * time.Microsecond, usualLead, false, 1},
		"wide interval":       {1000, 40, 20 * time.Millisecond, usualLead, false, 1},
		"unbounded interval":  {1000, 40, clock.Unbounded.GetWidth(), usualLead, false, 1},
		"short lead":          {1000, 40, usualWidth, 200 * time.Millisecond, false, 2},
		"regional lead":       {1000, 40, usualWidth, 100 * time.Millisecond, false, 1},
		"lead near its limit": {1000, 40, usualWidth, 940 * time.Millisecond, false, 2},
		"lead over its limit": {1000, 40, usualWidth, 1200 * time.Millisecond, false, 1},
		"failover":            {1000, 40, usualWidth, usualLead, true, 1},
	} {
		scheduler := VisibilityScheduler{lead: test.lead, grid: MaxVisibilityGrid}
		for index := range test.sampleCount {
			if index%100 < test.hotPercent {
				scheduler.RecordReads(8, MaxVisibilityGrid/2)
			} else {
				scheduler.RecordReads(8, time.Second)
			}
		}
		inputs := LeadInputs{MaxAnswerableLead: 1900 * time.Millisecond, IsFailoverRecent: test.isFailoverRecent}
		updateStride := func(now time.Duration) {
			scheduler.UpdateStride(clock.Instant(now), clock.Interval{Latest: int64(test.clockWidth)}, inputs, Timing{Period: 2 * time.Second})
		}
		updateStride(0)
		require.Equal(t, test.expectedStride*MaxVisibilityGrid, scheduler.GetHotGrid(), name)
		for count := range time.Duration(4) {
			updateStride(count * strideInterval)
		}
		require.Zero(t, scheduler.GetHotKeyWindow(), "%s, after the last sample", name)
	}
}

func TestRoundUpToHotGrid(t *testing.T) {
	scheduler := VisibilityScheduler{grid: 10, skippedStepCount: 2}
	for phase, expected := range [][]int64{{110, 110, 140, 140}, {100, 130, 130, 130}, {120, 120, 120, 150}} {
		var actual []int64
		for _, visibleAt := range []int64{100, 110, 120, 130} {
			actual = append(actual, scheduler.RoundUpToHotGrid(visibleAt, int64(phase)))
		}
		require.Equal(t, expected, actual, "phase %d", phase)
	}
}

func TestHotKeyIsReadOftenAndWrittenRecently(t *testing.T) {
	const hotKey, unreadKey, unwrittenKey, polledKey = 1, 2, 3, 4
	activity, now := NewKeyActivity(1<<20), clock.Instant(time.Hour)
	recordReads := func(keyHashes ...uint32) {
		for _, keyHash := range slices.Repeat(keyHashes, 2*hotReadCount) {
			activity.RecordReads(now, keyHash, 1)
		}
	}
	recordReads(hotKey, unwrittenKey)
	now = now.Add(minHotDuration)
	recordReads(polledKey)
	for _, keyHash := range []uint32{hotKey, unreadKey, polledKey} {
		activity.RecordWrite(now, keyHash)
	}
	now = now.Add(time.Millisecond)
	for keyHash, expected := range map[uint32]time.Duration{hotKey: time.Millisecond, unreadKey: MaxHotGrid, unwrittenKey: MaxHotGrid, polledKey: MaxHotGrid} {
		require.Equal(t, expected, activity.GetHotWriteAge(now, keyHash, MaxHotGrid), "key %d", keyHash)
	}
	require.Equal(t, MaxHotGrid, activity.GetHotWriteAge(now.Add(time.Second), hotKey, MaxHotGrid))
}
