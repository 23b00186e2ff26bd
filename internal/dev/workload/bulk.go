package workload

import (
	"context"
	"fmt"
	"iter"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/history"
)

const (
	typicalWriteLatency = 450 * time.Millisecond
	// loadWindow is the least number of preload writes in flight, which loads 9,000 keys a second.
	loadWindow     = 4096
	readBackWindow = 64
	minBackoff     = 20 * time.Millisecond
	maxBackoff     = 2 * time.Second
)

// executeAll runs requests with at most window of them in flight. A request that is backing off keeps its part of the
// window, so refusals lower the rate.
func (g *generator) executeAll(ctx context.Context, window int, requests iter.Seq[request]) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(window)
	for r := range requests {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error { return g.executeWithRetry(groupCtx, r) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// executeWithRetry gives each attempt of a write a new value, so that the history accounts for all of them.
func (g *generator) executeWithRetry(ctx context.Context, r request) error {
	r.isBulk, r.scheduledTime = true, g.getTime()
	deadline := g.getTime() + g.options.RetryTimeout
	for backoff := minBackoff; g.executeRequest(r).outcome != history.Succeeded; backoff = min(2*backoff, maxBackoff) {
		if g.getTime() > deadline {
			return fmt.Errorf("%s of %s at site %s did not succeed within %v%s", commandFormats[r.command].name,
				r.key.appendName(nil, g.runID), g.options.Sites[r.siteIndex].Name, g.options.RetryTimeout, g.describeFirstViolation())
		}
		if retry.Sleep(ctx, backoff/2+rand.N(backoff)) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (g *generator) describeFirstViolation() string {
	g.violationMutex.Lock()
	defer g.violationMutex.Unlock()
	if len(g.violations) == 0 {
		return ""
	}
	return " (first wrong reply: " + g.violations[0] + ")"
}

// getWriteWindow returns this process's part of loadWindow, or of what the measurement has in flight, if that is more.
func (g *generator) getWriteWindow() int {
	window := max(loadWindow, g.options.WriteRate*typicalWriteLatency.Seconds()*g.getOwnedSlotShare())
	return max(int(window*g.getSiteShare()), 1)
}

// getHomeSite returns the site that loads card, and whether this process does.
func (g *generator) getHomeSite(card cardID) (siteIndex int, isLocal bool) {
	siteIndex = int(card % cardID(len(g.sites)))
	return siteIndex, g.sites[siteIndex] != nil && g.isOwned(card)
}

// getLoadStride returns the step between consecutive cards of the preload. It is coprime to cardCount, so every card is
// visited once. Seed 1 loads in ascending order. Other seeds scatter the cards, so that a repeated load leaves segments
// partly live, as real overwrites do, instead of emptying them in order.
func getLoadStride(seed, cardCount uint64) uint64 {
	const multiplier = 2654435761
	stride := (seed-1)*multiplier%cardCount + 1
	for new(big.Int).GCD(nil, nil, new(big.Int).SetUint64(stride), new(big.Int).SetUint64(cardCount)).Uint64() != 1 {
		stride++
	}
	return stride
}

// loadKeys writes each card from its home site.
func (g *generator) loadKeys(ctx context.Context) error {
	g.printProgress("loading %d cards", g.traffic.cardCount)
	nextProgressTime := g.getTime() + progressInterval
	cardCount := uint64(g.traffic.cardCount)
	stride := getLoadStride(g.options.Seed, cardCount)
	err := g.executeAll(ctx, g.getWriteWindow(), func(yield func(request) bool) {
		for index := range cardCount {
			card := cardID(index * stride % cardCount)
			siteIndex, isLocal := g.getHomeSite(card)
			if !isLocal {
				continue
			}
			for key := card.getKey(freezeField); key <= card.getKey(tokenField); key++ {
				if !key.isAbsent() && !yield(request{command: setCommand, siteIndex: siteIndex, key: key}) {
					return
				}
			}
			if now := g.getTime(); now > nextProgressTime {
				nextProgressTime = now + progressInterval
				g.printProgress("loaded %d%%", index*100/cardCount)
			}
		}
	})
	if err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return nil
}

// readBack reads every written key at one site, and the sampled cards at every site. The replies enter the history,
// whose check then finds any lost write. It returns the number of keys read, and a problem for each site that failed.
func (g *generator) readBack(ctx context.Context) (keyCount uint64, problems []string) {
	var written, sampled []keyID
	for _, operation := range g.recorder.GetOperations() {
		if !operation.IsRead() && (operation.Outcome == history.Succeeded || keyID(operation.Key).getCard() < firstProbeCard) {
			written = append(written, keyID(operation.Key))
		}
	}
	for card := range g.traffic.sampledCards {
		if !g.isOwned(card) {
			continue
		}
		sampled = append(sampled, card.getKey(counterField))
		if card < g.traffic.cardCount {
			sampled = append(sampled, card.getKey(freezeField), card.getKey(limitField), card.getKey(tokenField))
		}
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for siteIndex, site := range g.sites {
		if site == nil {
			continue
		}
		keys := slices.Concat(sampled, written)
		slices.Sort(keys)
		keys, written = slices.Compact(keys), nil
		group.Go(func() {
			err := g.executeAll(ctx, readBackWindow, func(yield func(request) bool) {
				for _, key := range keys {
					if !yield(request{command: getCommand, siteIndex: siteIndex, key: key}) {
						return
					}
				}
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				problems = append(problems, "read-back: "+err.Error())
			} else {
				keyCount += uint64(len(keys))
			}
		})
	}
	group.Wait()
	return keyCount, problems
}
