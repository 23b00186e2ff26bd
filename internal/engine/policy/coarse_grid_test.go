package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestClockWaitDetector(t *testing.T) {
	var detector ClockWaitDetector
	var now clock.Instant
	var readCount, waitedCount uint64
	for _, step := range []struct {
		name                   string
		duration               time.Duration
		readCount, waitedCount uint64
		expected               bool
	}{
		{"below the threshold", time.Second, 10_000, 150, false},
		{"incomplete sample", time.Second, 100, 100, false},
		{"above the threshold", time.Second, 10_000, 250, true},
		{"halved by the coarse grid", time.Second, 10_000, 125, true},
		{"rare", time.Second, 10_000, 90, false},
		{"frequent again", time.Second, 10_000, 300, true},
		{"few reads", maxWaitSampleDuration, 100, 100, false},
	} {
		now, readCount, waitedCount = now.Add(step.duration), readCount+step.readCount, waitedCount+step.waitedCount
		require.Equal(t, step.expected, detector.DetectFrequentWaits(now, readCount, waitedCount), step.name)
	}
}

func TestOnlyRewrittenKeysUseTheCoarseGrid(t *testing.T) {
	scheduler, recent := VisibilityScheduler{grid: 10}, new(RecentWrites)
	for index, write := range []struct {
		keyHash             uint64
		visibleAt, expected int64
	}{{1, 100, 100}, {2, 110, 110}, {1, 110, 120}, {1, 120, 120}, {1, 130, 140}, {2, 170, 170}, {1, 190, 190}} {
		require.Equal(t, write.expected, scheduler.CoarsenVisibleAt(write.visibleAt, write.keyHash, recent), "write %d", index)
	}
}
