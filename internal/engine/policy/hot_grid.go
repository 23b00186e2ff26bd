package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// A read waits if a write of its key becomes visible within the clock interval, whose width no protocol can avoid. So a
// key with a write at every step of the grid delays width/grid of its reads. While that sets the p99 of all reads,
// the keys that are both read and written often use only every second or third step: their stride. See journal/hot-grid.md.

const (
	// maxStride bounds the delay of a hot key's write, and of the later writes of its range, to two more steps.
	maxStride = 3
	// MaxHotGrid is the longest time between two steps that hot keys use.
	MaxHotGrid = maxStride * MaxVisibilityGrid
	// leadPerSkippedStep keeps that delay a small part of the write's latency, so a regional keyspace skips no step.
	leadPerSkippedStep = MaxVisibilityGrid * 5 / 2
	// targetWaitShare is below 1% because the samples are single keys, and a read of several waits for a write of any.
	targetWaitShare = 0.007
	// maxUsefulWaitShare is the share of waiting reads above which the p99 is most of the clock interval anyway.
	maxUsefulWaitShare = 0.04
	// The stride is chosen once in strideInterval, from at least minStrideSampleCount samples. Each choice halves their weight.
	strideInterval       = time.Second
	minStrideSampleCount = 200
	// hotKeyStrideCount is the number of strides within which a key must have been written to be hot.
	hotKeyStrideCount = 2
)

// waitEstimator predicts the share of the reads that wait for the clock, for each stride. Its input does not depend on
// the stride in use, so the choice has no feedback.
type waitEstimator struct {
	sampleCount int
	readCount   float64
	// recentCounts[index] counts the reads whose key had a write in the last index+1 steps.
	recentCounts [maxStride]float64
	nextChoiceAt clock.Instant
	stride       int
}

func (w *waitEstimator) addSample(weight float64, writeAge, grid time.Duration) {
	w.sampleCount++
	w.readCount += weight
	for index := range w.recentCounts {
		if writeAge < time.Duration(index+1)*grid {
			w.recentCounts[index] += weight
		}
	}
}

func (w *waitEstimator) predictWaitShare(stride int, clockWidth, grid time.Duration) float64 {
	return w.recentCounts[stride-1] / w.readCount * float64(clockWidth) / float64(time.Duration(stride)*grid)
}

// chooseStride returns the shortest stride that meets targetWaitShare.
func (w *waitEstimator) chooseStride(now clock.Instant, clockWidth, grid time.Duration) int {
	if now < w.nextChoiceAt {
		return w.stride
	}
	w.stride, w.nextChoiceAt = 1, now.Add(strideInterval)
	if w.sampleCount >= minStrideSampleCount && w.predictWaitShare(maxStride, clockWidth, grid) <= maxUsefulWaitShare {
		for w.stride < maxStride && w.predictWaitShare(w.stride, clockWidth, grid) > targetWaitShare {
			w.stride++
		}
	}
	w.sampleCount, w.readCount = w.sampleCount/2, w.readCount/2
	for index := range w.recentCounts {
		w.recentCounts[index] /= 2
	}
	return w.stride
}

// RecordReads notes a sample that stands for weight reads of a key whose KeyActivity.GetHotWriteAge is writeAge.
func (s *VisibilityScheduler) RecordReads(weight uint64, writeAge time.Duration) {
	s.waits.addSample(float64(weight), writeAge, s.grid)
}

// UpdateStride follows UpdateLead. No write is scheduled beyond the limits of the lead, or later during a failover.
func (s *VisibilityScheduler) UpdateStride(now clock.Instant, wall clock.Interval, inputs LeadInputs, timing Timing) {
	s.skippedStepCount = 0
	if stride := s.waits.chooseStride(now, wall.GetWidth(), s.grid); !inputs.IsFailoverRecent {
		headroom := min(timing.GetMaxLead(), inputs.MaxAnswerableLead) - s.lead
		s.skippedStepCount = max(min(int64(stride-1), int64(s.lead/leadPerSkippedStep), int64(headroom/s.grid)), 0)
	}
}

// GetHotGrid returns the step to which the visibility times of hot keys are rounded up.
func (s *VisibilityScheduler) GetHotGrid() time.Duration {
	return time.Duration(s.skippedStepCount+1) * s.grid
}

// GetHotKeyWindow returns the time after a write for which the next write of that key may use the hot grid. It is zero
// while that grid has every step.
func (s *VisibilityScheduler) GetHotKeyWindow() time.Duration {
	if s.skippedStepCount == 0 {
		return 0
	}
	return hotKeyStrideCount * s.GetHotGrid()
}

// RoundUpToHotGrid takes a result of GetNextVisibleAt. The grid is offset by phase steps, so that the hot keys of
// different ranges do not all become visible together.
func (s *VisibilityScheduler) RoundUpToHotGrid(visibleAt, phase int64) int64 {
	stride := s.skippedStepCount + 1
	return visibleAt + (s.skippedStepCount-(visibleAt/int64(s.grid)+phase)%stride)*int64(s.grid)
}
