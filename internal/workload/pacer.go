package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxThreadRate keeps a pacer or a poller about a tenth busy, so that its own queueing stays negligible.
const maxThreadRate = 6000

func getThreadCount(rate float64) int {
	return min(int(math.Ceil(rate/maxThreadRate)), max(runtime.NumCPU()/2, 1))
}

// arrivals is a Poisson process of requests.
type arrivals struct {
	rate       float64 // Of the whole cluster.
	start, end time.Duration
	draw       func(random *rand.Rand, siteIndex int) request
}

// startPacers sends checks and writes from the start of the warm-up to the end of the run.
func (g *generator) startPacers(ctx context.Context, group *errgroup.Group) {
	checkRate, writeRate := g.traffic.getCheckRate(), g.traffic.getTotalWriteRate()
	g.startArrivals(ctx, group, arrivals{
		rate: checkRate + writeRate, start: g.startTime - g.options.WarmUp, end: g.startTime + g.options.Duration,
		draw: func(random *rand.Rand, siteIndex int) request {
			if random.Float64()*(checkRate+writeRate) < checkRate {
				return g.traffic.drawCheck(random, siteIndex)
			}
			return g.traffic.drawWrite(random, siteIndex)
		},
	})
}

func (g *generator) startArrivals(ctx context.Context, group *errgroup.Group, process arrivals) {
	process.rate *= g.getSiteShare()
	pacerCount := getThreadCount(process.rate * g.getOwnedSlotShare())
	process.rate /= float64(pacerCount)
	for range pacerCount {
		g.pacerCount++
		random := rand.New(rand.NewPCG(g.options.Seed, hashPair(uint64(g.processIndex), uint64(g.pacerCount))))
		release := reserveProcessor()
		group.Go(func() error {
			defer release()
			return g.runPacer(ctx, random, process)
		})
	}
}

// runPacer never waits for a reply. A share draws the whole load of its site and sends only what its node owns.
func (g *generator) runPacer(ctx context.Context, random *rand.Rand, process arrivals) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	var standby []request
	for scheduledTime := process.start; ; {
		scheduledTime += time.Duration(min(random.ExpFloat64()/process.rate*float64(time.Second), math.MaxInt64/2))
		if scheduledTime >= process.end {
			return nil
		}
		siteIndex := g.shareSiteIndex
		if g.shareNode == nil {
			siteIndex = g.traffic.drawSite(random)
		}
		r := process.draw(random, siteIndex)
		r.scheduledTime, r.isMeasured = scheduledTime, scheduledTime >= g.startTime
		if card := r.key.getCard(); !g.isOwned(card) {
			if r.isTakenOver = g.takeover.slots[card.getSlot()]; !r.isTakenOver {
				continue
			}
			if !g.isPreviousSilent() {
				standby = append(standby, r)
				continue
			}
		}
		for delay := scheduledTime - g.getTime(); delay > 0 && ctx.Err() == nil; delay = scheduledTime - g.getTime() {
			if err := timer.sleep(min(delay, monitorInterval)); err != nil {
				return err
			}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		g.send(r, nil)
		standby = g.resolveStandby(standby)
	}
}
