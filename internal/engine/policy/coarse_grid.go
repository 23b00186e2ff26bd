package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// While a holder reports that many of its reads wait for the clock, the keys that are written in most steps of the grid
// become visible at every second step. That halves the waits of their reads, and delays their ranges' writes by up to
// one step. See journal/coarse-grid.md.

const (
	// If 2% of the reads wait, the p99 includes half of the longest wait. Below 1% it includes none.
	minFrequentWaitShare, maxRareWaitShare = 0.02, 0.01
	// minWaitSampleSize reads measure such a share to a tenth of its value.
	minWaitSampleSize = 5000
	// maxWaitSampleDuration keeps a holder with few reads from delaying everyone's writes.
	maxWaitSampleDuration = 10 * time.Second
	// hotKeyStepCount exceeds one because a read of several keys waits for a write of any.
	hotKeyStepCount = 4
)

// ClockWaitDetector decides whether waits for the clock set the p99 of a holder's reads.
type ClockWaitDetector struct {
	// These are the arguments at the start of the current sample.
	startedAt              clock.Instant
	readCount, waitedCount uint64
	isFrequent             bool
}

// DetectFrequentWaits takes the total counts of local reads, and of those that have waited for the clock.
func (d *ClockWaitDetector) DetectFrequentWaits(now clock.Instant, readCount, waitedCount uint64) bool {
	sampleSize := readCount - d.readCount
	if sampleSize >= minWaitSampleSize || now.Sub(d.startedAt) >= maxWaitSampleDuration {
		minShare := minFrequentWaitShare
		if d.isFrequent {
			minShare = maxRareWaitShare
		}
		isFrequent := sampleSize >= minWaitSampleSize && float64(waitedCount-d.waitedCount) >= minShare*float64(sampleSize)
		*d = ClockWaitDetector{startedAt: now, readCount: readCount, waitedCount: waitedCount, isFrequent: isFrequent}
	}
	return d.isFrequent
}

// RecentWrites is a direct-mapped cache of the last visibility times of a range's keys. A collision only hides a rewrite.
type RecentWrites [8]struct {
	keyHash   uint64
	visibleAt int64
}

// IsCoarse reports whether CoarsenVisibleAt applies.
func (s *VisibilityScheduler) IsCoarse() bool { return s.isCoarse }

// CoarsenVisibleAt rounds a result of GetNextVisibleAt up to an even step, if the key has a write in the last hotKeyStepCount steps.
func (s *VisibilityScheduler) CoarsenVisibleAt(visibleAt int64, keyHash uint64, recent *RecentWrites) int64 {
	last, grid := &recent[keyHash%uint64(len(recent))], int64(s.grid)
	if last.keyHash == keyHash && last.visibleAt >= visibleAt-hotKeyStepCount*grid {
		visibleAt += visibleAt % (2 * grid)
	}
	last.keyHash, last.visibleAt = keyHash, visibleAt
	return visibleAt
}
