package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/dev/history"
)

const (
	freezePollInterval = 3 * time.Millisecond
	maxTimedFreezeRate = 100
	// unknownDelay is the time of a freeze for which a poll has failed, or has returned the old value until the timeout.
	unknownDelay time.Duration = math.MaxInt64
)

// PollFunc reads a key at a site, and reports whether it still has its old value.
type PollFunc func(siteIndex int) (isOld bool, err error)

// WaitForLastOldValue polls the sites, and returns when it sent the first poll of the slowest site that did not return the
// old value. From then on no site returns it, so the result is too late by at most two poll intervals. A poll that waits
// for the write is not repeated.
//
// Only the slowest site matters. So one site is polled at a time, and the others only once that one has stopped
// returning the old value. Each such round removes half of the remaining sites on average.
func WaitForLastOldValue(ctx context.Context, siteIndexes []int, poll PollFunc) (endedAt time.Time, _ error) {
	type pollResult struct {
		siteIndex int
		sentAt    time.Time
		isOld     bool
		err       error
	}
	results, ticker := make(chan pollResult, len(siteIndexes)), time.NewTicker(freezePollInterval)
	defer ticker.Stop()
	var polls sync.WaitGroup
	defer polls.Wait()
	idleSites, currentSite := slices.Clone(siteIndexes), siteIndexes[0]
	for remainingCount := len(siteIndexes); remainingCount > 0; {
		select {
		case <-ctx.Done():
			return time.Time{}, context.Cause(ctx)
		case result := <-results:
			if result.err != nil {
				return time.Time{}, result.err
			}
			if result.isOld {
				idleSites = append(idleSites, result.siteIndex)
			} else if remainingCount--; result.sentAt.After(endedAt) {
				endedAt = result.sentAt
			}
		case <-ticker.C:
			polledSites := idleSites
			if index := slices.Index(idleSites, currentSite); index >= 0 {
				polledSites, idleSites = []int{currentSite}, slices.Delete(idleSites, index, index+1)
			} else if len(idleSites) > 0 {
				currentSite, idleSites = idleSites[rand.IntN(len(idleSites))], nil
			}
			for _, siteIndex := range polledSites {
				polls.Go(func() {
					sentAt := time.Now()
					isOld, err := poll(siteIndex)
					results <- pollResult{siteIndex, sentAt, isOld, err}
				})
			}
		}
	}
	return endedAt, nil
}

// startTimedFreezes freezes fresh cards from each site in turn, and times them at the sites in siteIndexes. All processes
// derive the same keys and times, so they exchange no message.
func (g *generator) startTimedFreezes(ctx context.Context, group *errgroup.Group, siteIndexes []int) {
	if g.options.TimedFreezeRate == 0 {
		return
	}
	group.Go(func() error {
		for number := 0; ; number++ {
			// The offset keeps the freezes from having one phase of the leaders' flushes and of the visibility grid.
			offset := float64(hashPair(g.runID, uint64(number))) / math.MaxUint64
			delay := time.Duration((float64(number) + offset) / g.options.TimedFreezeRate * float64(time.Second))
			if delay >= g.options.Duration || !g.sleepUntil(ctx, g.startTime+delay) {
				return nil
			}
			key, writerIndex := (firstTimedCard + cardID(number)).getKey(freezeField), number%len(g.sites)
			if slices.Contains(siteIndexes, writerIndex) {
				group.Go(func() error {
					g.writeProbe(writerIndex, key)
					return nil
				})
			}
			group.Go(func() error {
				g.timeFreeze(ctx, number, key, g.startTime+delay, siteIndexes)
				return nil
			})
		}
	})
}

func (g *generator) timeFreeze(ctx context.Context, number int, key keyID, scheduledTime time.Duration, siteIndexes []int) {
	ctx, cancel := context.WithTimeout(ctx, g.options.RequestTimeout)
	defer cancel()
	endedAt, err := WaitForLastOldValue(ctx, siteIndexes, func(siteIndex int) (bool, error) {
		read := g.executeRequest(request{command: getCommand, isPoll: true, siteIndex: siteIndex, key: key})
		if read.outcome != history.Succeeded {
			return false, ReplyError(read.failure)
		}
		return read.value&history.InitialBit != 0, nil
	})
	delay := unknownDelay
	if err == nil {
		delay = endedAt.Sub(g.origin) - scheduledTime
	}
	s := &g.statistics[siteIndexes[0]]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.raiseFreezeDelay(number, delay)
}

func (s *siteStatistics) raiseFreezeDelay(number int, delay time.Duration) {
	s.FreezeDelays = append(s.FreezeDelays, make([]time.Duration, max(number+1-len(s.FreezeDelays), 0))...)
	s.FreezeDelays[number] = max(s.FreezeDelays[number], delay)
}

func summarizeFreezeDelays(delays []time.Duration) Latency {
	var all histogram
	for _, delay := range delays {
		all.addLatency(delay, delay != unknownDelay, finePrecision)
	}
	return all.summarizeLatency()
}
