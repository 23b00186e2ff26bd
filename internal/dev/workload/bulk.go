package workload

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/fanout"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/history"
)

const (
	// minWriteWindow is the first number of writes in flight in a preload.
	minWriteWindow = 4096
	readBackWindow = 64
	wideReadWindow = 1024 // For millions of keys.
	minBackoff     = 20 * time.Millisecond
	maxBackoff     = 2 * time.Second
)

// executeAll runs requests with at most window of them in flight. A request that is backing off keeps its part of the
// window, so refusals lower the rate.
func (g *generator) executeAll(ctx context.Context, window int, requests iter.Seq[request]) error {
	return runConcurrently(ctx, window, requests, func(ctx context.Context, r request) error {
		_, err := g.executeWithRetry(ctx, r)
		return err
	})
}

// runConcurrently calls handle for each item, on up to window goroutines, until the first error.
func runConcurrently[T any](ctx context.Context, window int, items iter.Seq[T], handle func(context.Context, T) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(window)
	for item := range items {
		if groupCtx.Err() != nil {
			break
		}
		fanout.StartTask(group, func() error { return handle(groupCtx, item) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// runWithProgress calls report at each progressInterval, and after run. An error of report cancels run.
func runWithProgress(ctx context.Context, run func(context.Context) error, report func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	var reporter errgroup.Group
	reporter.Go(func() (err error) {
		defer cancel()
		for err == nil && retry.Sleep(ctx, progressInterval) == nil {
			err = report()
		}
		return err
	})
	err := run(ctx)
	cancel()
	return cmp.Or(reporter.Wait(), err, report())
}

// executeWithRetry returns the value of the successful completion. Except in the preload, it gives each attempt of a write a
// new value, so that the history accounts for all of them.
func (g *generator) executeWithRetry(ctx context.Context, r request) (value uint64, _ error) {
	r.isBulk, r.scheduledTime = true, g.getTime()
	deadline := g.getTime() + g.options.RetryTimeout
	for attemptIndex, backoff := 0, minBackoff; ; attemptIndex, backoff = attemptIndex+1, min(2*backoff, maxBackoff) {
		if result := g.executeRequest(g.selectRetryTarget(r, attemptIndex)); result.outcome == history.Succeeded {
			return result.value, nil
		} else if g.getTime() > deadline {
			return 0, fmt.Errorf("%s of %s at site %s did not succeed within %v: %s%s", commandFormats[r.command].name,
				r.key.appendName(nil, g.runID), g.options.Sites[r.siteIndex].Name, g.options.RetryTimeout, result.failure, g.describeFirstViolation())
		}
		if retry.Sleep(ctx, backoff/2+rand.N(backoff)) != nil {
			return 0, context.Cause(ctx)
		}
	}
}

// selectRetryTarget sends every second attempt of a read to the site's holders in turn. An overloaded node can refuse reads
// for as long as they are retried there, and the slot map is reloaded too rarely to avoid it.
func (g *generator) selectRetryTarget(r request, attemptIndex int) request {
	site := &g.options.Sites[r.siteIndex]
	if attemptIndex%2 == 1 && r.command.isRead() && r.fixedNode == nil && site.GetHolderIndexes != nil && site.ProxyAddress == "" {
		holders := site.GetHolderIndexes(r.key.getCard().getSlot())
		r.fixedNode = g.sites[r.siteIndex].table.Load().nodes[holders[(attemptIndex/2+1)%len(holders)]]
	}
	return r
}

func (g *generator) describeFirstViolation() string {
	g.violationMutex.Lock()
	defer g.violationMutex.Unlock()
	if len(g.violations) == 0 {
		return ""
	}
	return " (first wrong reply: " + g.violations[0] + ")"
}

// getHomeSite returns the site that loads card, and whether this process does.
func (g *generator) getHomeSite(card cardID) (siteIndex int, isLocal bool) {
	siteIndex = int(card % cardID(len(g.sites)))
	return siteIndex, g.sites[siteIndex] != nil && g.isOwned(card)
}

// listWrittenKeys returns the keys of writes that must exist, in ascending order.
func listWrittenKeys(writes []history.Operation) (keys []keyID) {
	for _, write := range writes {
		if write.Outcome == history.Succeeded || keyID(write.Key).getCard() < firstProbeCard {
			keys = append(keys, keyID(write.Key))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// readBack reads every written key at one site, and the sampled cards at every site. The replies enter the history,
// whose check then finds any lost write. It returns the number of keys read, and a problem for each site that failed.
func (g *generator) readBack(ctx context.Context, written []keyID) (keyCount uint64, problems []string) {
	window := readBackWindow
	if len(written) > wideReadWindow*readBackWindow {
		window = wideReadWindow
	}
	var sampled []keyID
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
			err := g.executeAll(ctx, window, func(yield func(request) bool) {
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
