package policy

import (
	"math"
	"time"

	"leasekv/internal/clock"
)

// Congestion is how many of the nodes that a leader's writes load have a standing queue.
type Congestion uint8

const (
	// NoCongestion lets the rate grow.
	NoCongestion Congestion = iota
	// PartialCongestion concerns a few nodes, which may stop a surge but not the load that the cluster has carried so far.
	PartialCongestion
	// GeneralCongestion concerns most voters or many holders.
	GeneralCongestion
)

// Feedback is what the nodes that a leader's writes load have reported.
type Feedback struct {
	Congestion Congestion
	// Utilization is that of the busiest node. It sets only the step by which the rate grows.
	Utilization float64
	// Delay is the time until the effect of a change is reported, and the length of a round.
	Delay time.Duration
}

const (
	// minRate, in units per second, plays the part of TCP's initial window: it is enough to measure a node with.
	minRate = 500
	// decreaseFactor applies once for each round with congestion.
	decreaseFactor = 0.8
	// Without congestion the rate is between minHeadroom and maxHeadroom times the usage.
	minHeadroom, maxHeadroom = 1.05, 16
	// The rate is at least steadyHeadroom times the steady usage.
	steadyHeadroom = 1.3
	// For avoidancePeriod after the usage caused congestion, the rate grows by avoidanceGrowth a second.
	avoidancePeriod = 4 * time.Second
	avoidanceGrowth = 0.06
	// steadyPeriod is the time constant of steadyUsage, and of the decay of an unused rate.
	steadyPeriod = 5 * time.Second
)

// rateController finds the rate just below the one at which queues form.
type rateController struct {
	rate     float64
	headroom float64 // The factor by which the usage may grow at once; zero during congestion and its avoidance.

	roundStartedAt       clock.Instant
	roundStartTotal      float64
	usage, previousUsage float64 // The admitted rates of the last two rounds.
	// steadyUsage follows usage without congestion, and decays while general congestion lasts.
	steadyUsage float64

	lastDecreaseAt, avoidanceEndsAt clock.Instant
}

// GetRate returns the current limit, in writes of 2 KiB per second.
func (c *rateController) GetRate() float64 { return max(c.rate, minRate) }

// getExpectedRate returns the mean rate of the next second if the demand were unlimited.
func (c *rateController) getExpectedRate() float64 { return c.GetRate() * max(c.headroom, 1) }

// updateRate takes the total cost that was admitted so far.
func (c *rateController) updateRate(now clock.Instant, feedback Feedback, total float64, hasQueue bool) {
	elapsed := now.Sub(c.roundStartedAt)
	isRoundComplete := elapsed >= feedback.Delay
	weight := min(elapsed.Seconds()/steadyPeriod.Seconds(), 1)
	if isRoundComplete {
		c.usage, c.previousUsage = (total-c.roundStartTotal)/elapsed.Seconds(), c.usage
		c.roundStartedAt, c.roundStartTotal = now, total
		if feedback.Congestion == GeneralCongestion {
			c.steadyUsage -= c.steadyUsage * weight
		} else if feedback.Congestion == NoCongestion && hasQueue {
			// This usage may be the capacity, so the floor stays below it.
			c.steadyUsage += max(c.usage*decreaseFactor/steadyHeadroom-c.steadyUsage, 0) * weight
		} else if feedback.Congestion == NoCongestion {
			c.steadyUsage += (c.usage - c.steadyUsage) * weight
		}
	}
	// A load that the nodes have carried so far is not the cause of a new congestion.
	floor := max(steadyHeadroom*c.steadyUsage, minRate)
	c.headroom = 0
	if feedback.Congestion != NoCongestion {
		c.decreaseRate(now, floor, feedback.Delay)
		return
	}
	// The steps shrink well before the CPUs are full, since the kernel and the network may be the narrower limit.
	idleShare := 1 - feedback.Utilization
	headroom := min(max(1+idleShare*idleShare*idleShare/3/feedback.Utilization, minHeadroom), maxHeadroom)
	// Only a usage that has lasted for two rounds shows in the utilization.
	target := max(min(c.usage, c.previousUsage)*headroom, floor)
	if now < c.avoidanceEndsAt {
		target = min(target, c.GetRate()*math.Exp(avoidanceGrowth*elapsed.Seconds()))
	} else {
		c.headroom = headroom
	}
	if isRoundComplete {
		c.rate = max(target, c.rate+(target-c.rate)*weight)
	}
}

func (c *rateController) decreaseRate(now clock.Instant, floor float64, interval time.Duration) {
	if now.Sub(c.lastDecreaseAt) < interval {
		return
	}
	usage := min(max(c.usage, c.previousUsage), c.rate)
	if usage > floor {
		c.avoidanceEndsAt = now.Add(avoidancePeriod)
	}
	c.rate, c.lastDecreaseAt = max(usage*decreaseFactor, floor), now
}
