package workload

import (
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/dev/history"
)

// latencyKind selects one histogram of a site.
type latencyKind int

const (
	purchaseReadLatency latencyKind = iota
	hotReadLatency
	absentReadLatency
	writeLatency
	probeWriteLatency
	probeReadLatency
	sendLateness
	overloadWriteLatency
	controlLatency
	latencyKindCount
)

// siteStatistics is what one site's clients measured. Its fields are exported for gob.
type siteStatistics struct {
	Latencies [latencyKindCount]histogram
	Outcomes  Outcomes
	Timeline  []bucketStatistics
	Overload  overloadStatistics
	// FreezeDelays has the time until the last old value for each timed freeze, at the sites of one process.
	FreezeDelays []time.Duration
	// TakenOverCount counts the requests that were sent for a failed machine.
	TakenOverCount            uint64
	HedgeCount, FallbackCount int64
	StealShares               []float64 // Of the machine of each process that has measured it.
}

// bucketStatistics covers the requests that were scheduled in one interval.
type bucketStatistics struct {
	Checks            histogram
	WriteCount        uint64
	WriteFailureCount uint64
	SlowestWrite      time.Duration // Failed writes count with the time until their failure.
}

// Outcomes counts the requests that did not simply succeed.
type Outcomes struct {
	RefusedCheckCount uint64 `json:"refused_check_count"`
	UnknownCheckCount uint64 `json:"unknown_check_count"` // Timeouts and lost connections.
	RefusedWriteCount uint64 `json:"refused_write_count"`
	UnknownWriteCount uint64 `json:"unknown_write_count"`
	MismatchCount     uint64 `json:"mismatch_count"` // Compare-and-sets that found another value; these are successes.
	// ViolationCount counts wrong replies. A history that is not linearizable belongs to no one site, so only the
	// report's total includes it.
	ViolationCount uint64 `json:"violation_count"`
}

func (s *siteStatistics) merge(other *siteStatistics) {
	for kind := range s.Latencies {
		s.Latencies[kind].merge(&other.Latencies[kind])
	}
	s.Outcomes.RefusedCheckCount += other.Outcomes.RefusedCheckCount
	s.Outcomes.UnknownCheckCount += other.Outcomes.UnknownCheckCount
	s.Outcomes.RefusedWriteCount += other.Outcomes.RefusedWriteCount
	s.Outcomes.UnknownWriteCount += other.Outcomes.UnknownWriteCount
	s.Outcomes.MismatchCount += other.Outcomes.MismatchCount
	s.Outcomes.ViolationCount += other.Outcomes.ViolationCount
	s.Overload.merge(other.Overload)
	for number, delay := range other.FreezeDelays {
		s.raiseFreezeDelay(number, delay)
	}
	s.TakenOverCount += other.TakenOverCount
	s.HedgeCount += other.HedgeCount
	s.FallbackCount += other.FallbackCount
	s.StealShares = append(s.StealShares, other.StealShares...)
	for index, source := range other.Timeline {
		s.getBucket(index).merge(&source)
	}
}

// exportCounts prepares every histogram for gob.
func (s *siteStatistics) exportCounts() {
	for kind := range s.Latencies {
		s.Latencies[kind].exportCounts()
	}
	for index := range s.Timeline {
		s.Timeline[index].Checks.exportCounts()
	}
}

func (b *bucketStatistics) merge(other *bucketStatistics) {
	b.Checks.merge(&other.Checks)
	b.WriteCount += other.WriteCount
	b.WriteFailureCount += other.WriteFailureCount
	b.SlowestWrite = max(b.SlowestWrite, other.SlowestWrite)
}

// mergeBuckets combines the buckets that overlap the interval from start to end.
func (s *siteStatistics) mergeBuckets(start, end, bucketWidth time.Duration) (total bucketStatistics) {
	for index := int(start / bucketWidth); index < len(s.Timeline) && time.Duration(index)*bucketWidth < end; index++ {
		total.merge(&s.Timeline[index])
	}
	return total
}

func (s *siteStatistics) getBucket(index int) *bucketStatistics {
	for len(s.Timeline) <= index {
		s.Timeline = append(s.Timeline, bucketStatistics{})
	}
	return &s.Timeline[index]
}

type lockedStatistics struct {
	mutex sync.Mutex
	siteStatistics
}

func (s *lockedStatistics) addLatency(kind latencyKind, latency time.Duration, isSuccess bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Latencies[kind].addLatency(latency, isSuccess, finePrecision)
}

// recordMeasurement adds a completed check or write to the statistics of its site.
func (g *generator) recordMeasurement(r request, outcome history.Outcome, now time.Duration) {
	latency, isSuccess := now-r.scheduledTime, outcome == history.Succeeded || outcome == history.Mismatched
	s := &g.statistics[r.siteIndex]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r.isTakenOver {
		s.TakenOverCount++
	} else {
		s.Latencies[sendLateness].addLatency(r.sentTime-r.scheduledTime, true, finePrecision)
	}
	// A compare-and-set is scheduled by the reply to its read, which may arrive after the end of the run.
	bucket := s.getBucket(int(min(r.scheduledTime-g.startTime, g.options.Duration-1) / g.options.BucketWidth))
	refusedCount, unknownCount := &s.Outcomes.RefusedWriteCount, &s.Outcomes.UnknownWriteCount
	if r.command == purchaseReadCommand {
		refusedCount, unknownCount = &s.Outcomes.RefusedCheckCount, &s.Outcomes.UnknownCheckCount
		s.Latencies[purchaseReadLatency].addLatency(latency, isSuccess, finePrecision)
		bucket.Checks.addLatency(latency, isSuccess, coarsePrecision)
		if card := r.key.getCard(); card == hotCard {
			s.Latencies[hotReadLatency].addLatency(latency, isSuccess, finePrecision)
		} else if card.getKey(tokenField).isAbsent() {
			s.Latencies[absentReadLatency].addLatency(latency, isSuccess, finePrecision)
		}
	} else {
		s.Latencies[writeLatency].addLatency(latency, isSuccess, finePrecision)
		bucket.WriteCount++
		bucket.SlowestWrite = max(bucket.SlowestWrite, latency)
		if !isSuccess {
			bucket.WriteFailureCount++
		}
	}
	switch outcome {
	case history.Refused:
		*refusedCount++
	case history.Indeterminate:
		*unknownCount++
	case history.Mismatched:
		s.Outcomes.MismatchCount++
	case history.Succeeded:
	}
}
