package workload

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const (
	// The window of the preload, in cards, grows while a write takes less than maxLoadLatency, and shrinks otherwise.
	// That is several round trips of any WAN, and a tenth of the lifetime of a bulk write.
	minLoadWindow, maxLoadWindow = 16, 16384
	maxLoadLatency               = 2 * time.Second
)

// Load only preloads the keys, or a share of them.
func Load(ctx context.Context, options Options) error {
	g, err := newGenerator(ctx, &options)
	if err != nil {
		return err
	}
	defer g.close()
	return g.loadKeys(ctx)
}

// getLoadVersion returns the version of every preloaded value. It belongs to an earlier run, so the history needs no entry
// for each key, and a repeated attempt changes nothing.
func (g *generator) getLoadVersion() valueVersion { return valueVersion{runID: g.runID - 1} }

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

// loader writes each card from its home site, with one MSET. An index is a position in the order of all cards.
type loader struct {
	*generator
	cardCount, stride uint64

	mutex           sync.Mutex
	hasCompletion   sync.Cond
	window          float64
	pendingIndexes  map[uint64]bool
	nextIndex       uint64
	loadedCardCount uint64
	hasFailed       bool
}

func (g *generator) loadKeys(ctx context.Context) (err error) {
	l := &loader{generator: g, cardCount: uint64(g.traffic.cardCount), pendingIndexes: map[uint64]bool{}}
	l.stride, l.hasCompletion.L = getLoadStride(g.options.Seed, l.cardCount), &l.mutex
	l.window = max(minWriteWindow*g.getSiteShare()*g.getOwnedSlotShare()/keysPerCard, minLoadWindow)
	if l.nextIndex, err = l.readCheckpoint(ctx); err != nil {
		return err
	}
	g.printProgress("loading %d cards, from %d%%", l.cardCount, l.nextIndex*100/l.cardCount)
	startTime := g.getTime()
	report := func() error {
		index, loadedCount := l.getProgress()
		g.printProgress("loaded %d%%, %.0f keys/s", index*100/l.cardCount, float64(loadedCount*keysPerCard)/(g.getTime()-startTime).Seconds())
		return l.writeCheckpoint(index)
	}
	if err := runWithProgress(ctx, l.sendCards, report); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	g.hasLoadedAllKeys = g.options.Share == nil && l.loadedCardCount == l.cardCount
	return nil
}

// getRequest returns the command for the card at index, and whether this process loads that card.
func (l *loader) getRequest(command commandKind, index uint64) (_ request, isLocal bool) {
	card := cardID(index * l.stride % l.cardCount)
	siteIndex, isLocal := l.getHomeSite(card)
	return request{command: command, siteIndex: siteIndex, key: card.getKey(freezeField)}, isLocal
}

func (l *loader) sendCards(ctx context.Context) error {
	limiter := rate.NewLimiter(rate.Inf, 0)
	if cardRate := l.options.LoadRate * l.getSiteShare() * l.getOwnedSlotShare() / keysPerCard; cardRate > 0 {
		limiter = rate.NewLimiter(rate.Limit(cardRate), 1+int(cardRate*monitorInterval.Seconds()))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for index := l.nextIndex; index < l.cardCount; index++ {
			r, isLocal := l.getRequest(loadCommand, index)
			if !isLocal {
				continue
			}
			if err := limiter.Wait(ctx); err != nil {
				return err
			}
			l.admitWrite(index)
			group.Go(func() error {
				startTime := l.getTime()
				_, err := l.executeWithRetry(ctx, r)
				l.finishWrite(index, l.getTime()-startTime, err)
				return err
			})
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.nextIndex = l.cardCount
		return nil
	})
	return group.Wait()
}

func (l *loader) admitWrite(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for float64(len(l.pendingIndexes)) >= l.window && !l.hasFailed {
		l.hasCompletion.Wait()
	}
	l.pendingIndexes[index], l.nextIndex = true, index+1
}

// finishWrite leaves a failed write pending, so that no checkpoint passes it.
func (l *loader) finishWrite(index uint64, latency time.Duration, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.hasCompletion.Signal()
	if err != nil {
		l.hasFailed = true
		return
	}
	if latency > maxLoadLatency {
		l.window = max(l.window-0.5, minLoadWindow)
	} else if l.window < 2*float64(len(l.pendingIndexes)) {
		l.window = min(l.window+1, maxLoadWindow)
	}
	delete(l.pendingIndexes, index)
	l.loadedCardCount++
}

// getProgress returns the index before which every card of this process is acknowledged.
func (l *loader) getProgress() (index, loadedCardCount uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Min(slices.AppendSeq([]uint64{l.nextIndex}, maps.Keys(l.pendingIndexes))), l.loadedCardCount
}
