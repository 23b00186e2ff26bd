package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/history"
)

// Overload is a phase of excess writes on pipelined connections, while the ordinary load continues. It has either a
// WriteFactor or a FreezeCount. The zero value is no overload.
type Overload struct {
	Start time.Duration `json:"start_ns"` // From the start of the measurement.
	// WriteFactor multiplies the write rate for Duration. The excess sets uniformly chosen cards, and is not retried.
	WriteFactor float64       `json:"write_factor"`
	Duration    time.Duration `json:"duration_ns"`
	// FreezeCount is the number of cards that are frozen in bulk mode, as fast as the cluster accepts it, with retries.
	FreezeCount int `json:"freeze_count"`
}

func (o Overload) validate(profile *Profile) error {
	switch {
	case o == Overload{}:
	case o.Start < profile.BucketWidth || o.Start >= profile.Duration:
		return fmt.Errorf("overload start %v is not in [%v, %v)", o.Start, profile.BucketWidth, profile.Duration)
	case o.WriteFactor == 0:
		if o.FreezeCount < 1 || o.FreezeCount > profile.KeyCount/keysPerCard {
			return fmt.Errorf("freeze count %d is not in [1, %d], the number of cards", o.FreezeCount, profile.KeyCount/keysPerCard)
		}
	case !(o.WriteFactor > 1 && o.WriteFactor*profile.WriteRate <= maxRate) || profile.WriteRate == 0 || o.FreezeCount != 0:
		return fmt.Errorf("overload factor %v must exceed 1, give a write rate in (0, %v], and have no freeze count", o.WriteFactor, maxRate)
	case o.Duration <= 0 || o.Start+o.Duration >= profile.Duration:
		return fmt.Errorf("an overload of %v from %v must end within the duration of %v", o.Duration, o.Start, profile.Duration)
	}
	return nil
}

func (g *generator) startOverload(ctx context.Context, group *errgroup.Group) {
	overload := g.options.Overload
	start := g.startTime + overload.Start
	if overload.WriteFactor > 0 {
		g.startArrivals(ctx, group, arrivals{
			rate: (overload.WriteFactor - 1) * g.options.WriteRate, start: start, end: start + overload.Duration,
			draw: func(random *rand.Rand, siteIndex int) request {
				return request{command: setCommand, isBulk: true, isOverload: true, siteIndex: siteIndex, key: g.traffic.drawUniformCard(random).getKey(freezeField)}
			},
		})
	}
	if overload.FreezeCount > 0 {
		group.Go(func() error { return g.runMassFreeze(ctx, start) })
	}
}

// runMassFreeze does what docs/freezes.md recommends: one site sends the cards of each slot together, in bulk mode.
func (g *generator) runMassFreeze(ctx context.Context, start time.Duration) error {
	const maxBatchLength, maxCardsInFlight = 256, 1 << 17
	siteIndex, cardCount := len(g.sites)-1, g.options.Overload.FreezeCount
	if g.sites[siteIndex] == nil {
		return nil
	}
	var keysBySlot [topology.SlotCount][]keyID
	for card := range cardID(cardCount) {
		if slot := card.getSlot(); g.isOwned(card) {
			keysBySlot[slot] = append(keysBySlot[slot], card.getKey(freezeField))
		}
	}
	for _, node := range g.sites[siteIndex].table.Load().nodes {
		node.pools[bulkModeClass].openConnections(defaultPoolSize, 1)
	}
	g.sleepUntil(ctx, start)
	batchLength := min(max(cardCount/topology.SlotCount, 1), maxBatchLength)
	return g.executeAll(ctx, min(maxCardsInFlight/batchLength, topology.SlotCount), func(yield func(request) bool) {
		for _, keys := range &keysBySlot {
			for batch := range slices.Chunk(keys, maxBatchLength) {
				if !yield(request{command: massFreezeCommand, isOverload: true, siteIndex: siteIndex, key: batch[0], batch: &batch}) {
					return
				}
			}
		}
	})
}

// getPeakResidentBytes polls node from the start of the overload to the end of the measurement.
func (g *generator) getPeakResidentBytes(ctx context.Context, node Node) (peak uint64) {
	for elapsed := g.options.Overload.Start; elapsed > 0 && elapsed < g.options.Duration; elapsed += time.Second {
		if document, _ := g.getStatusAt(ctx, node, g.startTime+elapsed); document != nil {
			peak = max(peak, document.ResidentBytes)
		}
	}
	return peak
}

type overloadStatistics struct {
	RefusedCount, UnknownCount, NotSentCount uint64
	End                                      time.Duration // Of the last reply, from the start of the measurement.
}

func (s *overloadStatistics) merge(other overloadStatistics) {
	s.RefusedCount += other.RefusedCount
	s.UnknownCount += other.UnknownCount
	s.NotSentCount += other.NotSentCount
	s.End = max(s.End, other.End)
}

func (g *generator) measureOverload(r request, outcome history.Outcome, err error, now time.Duration) {
	s := &g.statistics[r.siteIndex]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Overload.End = max(s.Overload.End, now-g.startTime)
	keyCount := uint64(g.getKeyCount(r))
	switch {
	case outcome == history.Succeeded:
		for range keyCount {
			s.Latencies[overloadWriteLatency].addLatency(now-r.scheduledTime, true, finePrecision)
		}
	case errors.Is(err, errNotSent):
		s.Overload.NotSentCount += keyCount
	case outcome == history.Refused:
		s.Overload.RefusedCount += keyCount
	default:
		s.Overload.UnknownCount += keyCount
	}
}

// OverloadReport describes the excess writes, which no other figure of a Report includes, and their effect.
type OverloadReport struct {
	Seconds      float64 `json:"seconds"` // For a mass freeze, until its last acknowledgement.
	Accepted     Latency `json:"accepted"`
	RefusedCount uint64  `json:"refused_count"`
	UnknownCount uint64  `json:"unknown_count"`
	NotSentCount uint64  `json:"not_sent_count"` // The pipelines were full, or the dial failed.
	Checks       Latency `json:"checks"`         // At all sites, during the overload.
	// Recovery is the time from the end of the overload to the end of the last bucket with a failure, or with a
	// slowest write or check p99 above recoveryFactor times the worst before the overload. It is infinite if that
	// bucket ends the run.
	Recovery Milliseconds `json:"recovery_ms"`
}

const recoveryFactor = 2

func newOverloadReport(profile *Profile, total *siteStatistics) *OverloadReport {
	overload, width := profile.Overload, profile.BucketWidth
	if overload == (Overload{}) {
		return nil
	}
	end := overload.Start + overload.Duration
	if overload.FreezeCount > 0 {
		end = total.Overload.End
	}
	during := total.mergeBuckets(overload.Start, end, width)
	report := &OverloadReport{
		Seconds: (end - overload.Start).Seconds(), Accepted: total.Latencies[overloadWriteLatency].summarizeLatency(), Checks: during.Checks.summarizeLatency(),
		RefusedCount: total.Overload.RefusedCount, UnknownCount: total.Overload.UnknownCount, NotSentCount: total.Overload.NotSentCount,
	}
	var normalWrite time.Duration
	var normalRead Milliseconds
	normalTime := end
	for index, bucket := range total.Timeline {
		bucketEnd, purchaseReadP99 := time.Duration(index+1)*width, bucket.Checks.getQuantile(0.99)
		if bucketEnd <= overload.Start {
			normalWrite, normalRead = max(normalWrite, bucket.SlowestWrite), max(normalRead, purchaseReadP99)
		} else if bucket.WriteFailureCount+bucket.Checks.FailureCount > 0 ||
			bucket.SlowestWrite > recoveryFactor*normalWrite || purchaseReadP99 > recoveryFactor*normalRead {
			normalTime = max(normalTime, bucketEnd)
		}
	}
	report.Recovery = toMilliseconds(normalTime - end)
	if normalTime >= profile.Duration {
		report.Recovery = failureLatency
	}
	return report
}

func (o *OverloadReport) formatText() string {
	return fmt.Sprintf("Overload of %.1f s: %d writes accepted (%.0f/s, p50 %v ms, p99 %v ms), %d refused, %d unknown, %d not sent; normal again after %v ms\n"+
		"  checks meanwhile: %s\n", o.Seconds, o.Accepted.Count, float64(o.Accepted.Count)/o.Seconds, o.Accepted.P50, o.Accepted.P99,
		o.RefusedCount, o.UnknownCount, o.NotSentCount, o.Recovery, o.Checks.formatQuantiles())
}
