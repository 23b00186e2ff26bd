package status

import (
	"slices"
	"sync/atomic"
	"time"
)

// LatencyBoundsMs has the upper bound of each bucket of a Histogram. The last bucket has none.
var LatencyBoundsMs = [...]float64{0.01, 0.05, 0.25, 1, 2.5, 5, 10, 25, 50, 100, 200, 300, 400, 500, 600, 800, 1000, 2000, 4000}

// Histogram counts commands by the time from their submission to their reply.
type Histogram struct {
	Counts     [len(LatencyBoundsMs) + 1]uint64 `json:"counts"` // Not cumulative.
	SumSeconds float64                          `json:"sum_seconds"`
}

// Add adds the commands of other.
func (h *Histogram) Add(other Histogram) {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.SumSeconds += other.SumSeconds
}

// LatencyRecorder fills a Histogram. It is safe for concurrent use.
type LatencyRecorder struct {
	counts          [len(LatencyBoundsMs) + 1]atomic.Uint64
	sumMicroseconds atomic.Uint64
}

// Record counts a command that stands for weight commands.
func (r *LatencyRecorder) Record(latency time.Duration, weight uint64) {
	index, _ := slices.BinarySearch(LatencyBoundsMs[:], latency.Seconds()*1000)
	r.counts[index].Add(weight)
	r.sumMicroseconds.Add(uint64((latency * time.Duration(weight)).Microseconds()))
}

// GetHistogram returns the commands so far.
func (r *LatencyRecorder) GetHistogram() (result Histogram) {
	for index := range r.counts {
		result.Counts[index] = r.counts[index].Load()
	}
	result.SumSeconds = float64(r.sumMicroseconds.Load()) / 1e6
	return result
}
