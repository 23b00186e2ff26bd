package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// minOutlierStall is the steal, in each second, from which a holder adds over a tenth to the latency of all writes, and answers
// a third of its own reads late. With less, its local reads are worth that delay.
const minOutlierStall = time.Second / 3

// StealAverage is the time in each second for which a hypervisor stalls a holder, as a moving average. It counts only long stalls.
type StealAverage struct {
	mean      time.Duration
	updatedAt clock.Instant
}

// AddSample takes the holder's latest report.
func (a *StealAverage) AddSample(now clock.Instant, report StealReport, timing Timing) {
	var sample time.Duration
	if report.HasLongStalls(timing) {
		sample = time.Second * time.Duration(min(report.Percent, 100)) / 100
	}
	weight := min(now.Sub(a.updatedAt), stallMemory/4).Seconds() / stallMemory.Seconds()
	a.mean, a.updatedAt = a.mean+time.Duration(weight*float64(sample-a.mean)), now
}

// GetMean returns the average.
func (a *StealAverage) GetMean() time.Duration { return a.mean }

// IsOutlier reports whether the holder delays the writes of all sites, and stalls much more than the median holder does.
// wasOutlier is the previous result.
func (a *StealAverage) IsOutlier(median time.Duration, wasOutlier bool) bool {
	return exceedsWithHysteresis(a.mean, max(outlierFactor*median, minOutlierStall), wasOutlier)
}
