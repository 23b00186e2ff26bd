package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxPacerRate keeps a pacer about a tenth busy with system calls, so that its own queueing stays negligible.
const maxPacerRate = 8000

// startPacers sends Poisson arrivals of checks and of writes from the start of the warm-up to the end of the run.
func (g *generator) startPacers(ctx context.Context, group *errgroup.Group) {
	share := 1.0
	if g.options.Share != nil {
		share = g.traffic.getSiteShare(g.shareSiteIndex)
	}
	for streamIndex, stream := range []struct {
		rate float64
		draw func(*rand.Rand, int) request
	}{
		{g.options.ReadRate / keysPerCard * share, g.traffic.drawCheck},
		{g.traffic.getTotalWriteRate() * share, g.traffic.drawWrite},
	} {
		pacerCount := math.Ceil(stream.rate * g.getOwnedSlotShare() / maxPacerRate)
		for pacerIndex := range int(pacerCount) {
			random := rand.New(rand.NewPCG(g.options.Seed, hashPair(uint64(g.processIndex), uint64(pacerIndex*2+streamIndex))))
			group.Go(func() error { return g.runPacer(ctx, random, stream.rate/pacerCount, stream.draw) })
		}
	}
}

// runPacer never waits for a reply. A share draws the whole load of its site and sends only what its node owns.
func (g *generator) runPacer(ctx context.Context, random *rand.Rand, rate float64, draw func(*rand.Rand, int) request) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	endTime := g.startTime + g.options.Duration
	for scheduledTime := g.startTime - g.options.WarmUp; ; {
		scheduledTime += time.Duration(min(random.ExpFloat64()/rate*float64(time.Second), math.MaxInt64/2))
		if scheduledTime >= endTime {
			return nil
		}
		siteIndex := g.shareSiteIndex
		if g.options.Share == nil {
			siteIndex = g.traffic.drawSite(random)
		}
		r := draw(random, siteIndex)
		if !g.isOwned(r.key.getCard()) {
			continue
		}
		for delay := scheduledTime - g.getTime(); delay > 0 && ctx.Err() == nil; delay = scheduledTime - g.getTime() {
			if err := timer.sleep(min(delay, monitorInterval)); err != nil {
				return err
			}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		r.scheduledTime, r.isMeasured = scheduledTime, scheduledTime >= g.startTime
		g.send(r, nil)
	}
}
