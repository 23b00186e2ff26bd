package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxThreadRate keeps a poller about half busy. More pollers would each sleep more often, which costs more than a request.
const maxThreadRate = 10_000

// A pacer that is minBurstLateness behind starts up to maxBurstSize routed requests together.
const (
	minBurstLateness = 500 * time.Microsecond
	maxBurstSize     = 128
)

// minWriteWakeInterval saves most wake-ups for frequent routed writes, each of which costs more than the write. Their latency
// includes the delay.
const minWriteWakeInterval = 250 * time.Microsecond

func getThreadCount(rate float64) int {
	return min(int(math.Ceil(rate/maxThreadRate)), max(runtime.NumCPU()/2, 1))
}

// arrivals is a Poisson process of requests.
type arrivals struct {
	rate       float64 // Of the whole cluster.
	start, end time.Duration
	draw       func(random *rand.Rand, siteIndex int) request
	// For minWakeInterval after a send, due requests are sent only if the thread wakes for another reason.
	minWakeInterval time.Duration
}

// startPacers sends checks and writes from the start of the warm-up to the end of the run.
func (g *generator) startPacers(ctx context.Context, group *errgroup.Group) {
	purchaseReadRate, writeRate := g.traffic.getPurchaseReadRate(), g.traffic.getTotalWriteRate()
	start, end := g.startTime-g.options.WarmUp, g.startTime+g.options.Duration
	if g.options.IsRouted {
		g.startArrivals(ctx, group, arrivals{rate: purchaseReadRate, start: start, end: end, draw: g.traffic.drawPurchaseRead})
		g.startArrivals(ctx, group, arrivals{rate: writeRate, start: start, end: end, draw: g.traffic.drawWrite, minWakeInterval: minWriteWakeInterval})
		return
	}
	g.startArrivals(ctx, group, arrivals{
		rate: purchaseReadRate + writeRate, start: start, end: end,
		draw: func(random *rand.Rand, siteIndex int) request {
			if random.Float64()*(purchaseReadRate+writeRate) < purchaseReadRate {
				return g.traffic.drawPurchaseRead(random, siteIndex)
			}
			return g.traffic.drawWrite(random, siteIndex)
		},
	})
}

// startControl sends each control to the nodes of a card that is drawn like that of a check.
func (g *generator) startControl(ctx context.Context, group *errgroup.Group) {
	if g.options.ControlShare == 0 {
		return
	}
	g.startArrivals(ctx, group, arrivals{
		rate: g.options.ControlShare * g.traffic.getPurchaseReadRate(), start: g.startTime - g.options.WarmUp, end: g.startTime + g.options.Duration,
		draw: func(random *rand.Rand, siteIndex int) request {
			r := g.traffic.drawPurchaseRead(random, siteIndex)
			r.command = controlCommand
			return r
		},
	})
}

// startArrivals divides process among the taskRunners.
func (g *generator) startArrivals(ctx context.Context, group *errgroup.Group, process arrivals) {
	process.rate *= g.getSiteShare() / float64(len(g.taskRunners))
	for _, runner := range g.taskRunners {
		g.pacerCount++
		p := &pacer{
			generator: g, arrivals: process, burst: readBurst{}, next: request{scheduledTime: process.start}, sentAt: math.MinInt64,
			random: rand.New(rand.NewPCG(g.options.Seed, hashPair(uint64(g.processIndex), uint64(g.pacerCount)))),
		}
		p.drawNext()
		ended := make(chan struct{})
		runner.addTask(func() time.Duration {
			p.sendDue()
			if ctx.Err() != nil || p.next.scheduledTime == never {
				close(ended)
				return never
			}
			return p.getWakeTime(g.getTime())
		})
		group.Go(func() error {
			select {
			case <-ended:
			case <-runner.getStopped():
			}
			return context.Cause(ctx)
		})
	}
}

// pacer sends the requests of a Poisson process, and never waits for a reply.
type pacer struct {
	arrivals
	generator *generator
	random    *rand.Rand
	next      request // After the end of the process, its scheduledTime is the constant never.
	standby   []request
	sentAt    time.Duration // Of the last request.
	burst     readBurst
}

func (p *pacer) getWakeTime(now time.Duration) time.Duration {
	if p.next.scheduledTime <= now {
		return p.next.scheduledTime
	}
	return min(max(p.next.scheduledTime, p.sentAt+p.minWakeInterval), now+monitorInterval)
}

// sendDue sends one scheduled request, or a burst of routed ones, so that a backlog does not delay the reading of replies.
func (p *pacer) sendDue() {
	g := p.generator
	now := g.getTime()
	requestLimit := 1
	if g.options.IsRouted && now-p.next.scheduledTime >= minBurstLateness {
		requestLimit = maxBurstSize
		defer p.burst.startReads()
	}
	for count := 0; count < requestLimit && p.next.scheduledTime <= now; count++ {
		if requestLimit > 1 {
			p.next.burst = p.burst
		}
		g.sendRequest(p.next, nil)
		p.sentAt, p.standby = now, g.resolveStandby(p.standby)
		p.drawNext()
	}
}

// drawNext replaces next. A share draws the whole load of its site and sends only what it owns.
func (p *pacer) drawNext() {
	g := p.generator
	for scheduledTime := p.next.scheduledTime; ; {
		scheduledTime += time.Duration(min(p.random.ExpFloat64()/p.rate*float64(time.Second), math.MaxInt64/2))
		if scheduledTime >= p.end {
			p.next.scheduledTime = never
			return
		}
		siteIndex := g.shareSiteIndex
		if g.options.Share == nil {
			siteIndex = g.traffic.drawSite(p.random)
		}
		r := p.draw(p.random, siteIndex)
		r.scheduledTime, r.isMeasured = scheduledTime, scheduledTime >= g.startTime
		if card := r.key.getCard(); !g.isOwned(card) {
			r.isTakenOver = g.takeover.slots[card.getSlot()]
			if !r.isTakenOver || g.takeover.wasPreviousAlive(&r) {
				continue
			}
			if !g.isPreviousSilent() {
				p.standby = append(p.standby, r)
				continue
			}
		}
		p.next = r
		return
	}
}
