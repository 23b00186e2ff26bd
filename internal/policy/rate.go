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
	// Utilization is the mean of the voters or of the holders. It sets only the step by which the rate grows.
	Utilization float64
	// AppendedCost is the total of all leaders' writes that this node has appended, which have caused that utilization.
	AppendedCost Ticket
	// QueueingLeaderCount counts the other leaders that compete for the idle capacity.
	QueueingLeaderCount int
	// Delay is the time until the effect of a change is reported, and the length of a round.
	Delay time.Duration
}

const (
	// minRate, in units per second, plays the part of TCP's initial window: it is enough to measure a node with.
	minRate = 500
	// Below minCongestiveUtilization other processes cause the congestion, and fewer writes would relieve it little.
	minCongestiveUtilization = 0.25
	// decreaseFactor applies once for each round with congestion.
	decreaseFactor = 0.8
	// Without congestion the rate is between minHeadroom and maxHeadroom times the usage.
	minHeadroom, maxHeadroom = 1.05, 16
	// The rate is at least steadyHeadroom times the steady usage.
	steadyHeadroom = 1.3
	// For avoidancePeriod after the usage caused congestion, the rate grows by avoidanceGrowth a second while the demand lasts.
	avoidancePeriod = 20 * time.Second
	avoidanceGrowth = 0.03
	// steadyPeriod is the time constant of steadyUsage, and of the decay of an unused rate.
	steadyPeriod = 5 * time.Second
)

// usageMeter has the rates of the last two rounds.
type usageMeter struct{ total, last, previous float64 }

func (m *usageMeter) finishRound(total float64, duration time.Duration) {
	*m = usageMeter{total: total, last: (total - m.total) / duration.Seconds(), previous: m.last}
}

// getSustainedUsage returns the usage that has lasted long enough to show in the utilization.
func (m *usageMeter) getSustainedUsage() float64 { return min(m.last, m.previous) }

// rateController finds the rate just below the one at which queues form.
type rateController struct {
	rate     float64
	headroom float64 // The factor by which the usage may grow at once; zero during congestion and its avoidance.

	roundStartedAt clock.Instant
	own, all       usageMeter // Of this leader, and of all leaders of its ranges.
	// steadyUsage follows usage without congestion, and decays while general congestion lasts.
	steadyUsage float64

	lastDecreaseAt, avoidanceEndsAt clock.Instant
	// recoveryRate is the result of a congestion's first decrease. The later ones only drain the queues.
	recoveryRate float64
}

// GetRate returns the current limit, in writes of 2 KiB per second.
func (c *rateController) GetRate() float64 { return max(c.rate, minRate) }

// getExpectedRate returns the mean rate of the next second if the demand were unlimited.
func (c *rateController) getExpectedRate() float64 { return c.GetRate() * max(c.headroom, 1) }

// updateRate takes the total cost that was admitted so far.
func (c *rateController) updateRate(now clock.Instant, feedback Feedback, total float64, hasQueue bool) {
	if feedback.Congestion == GeneralCongestion && feedback.Utilization < minCongestiveUtilization {
		feedback.Congestion = NoCongestion
	}
	elapsed := now.Sub(c.roundStartedAt)
	isRoundComplete := elapsed >= feedback.Delay
	weight := min(elapsed.Seconds()/steadyPeriod.Seconds(), 1)
	if isRoundComplete {
		c.own.finishRound(total, elapsed)
		c.all.finishRound(float64(feedback.AppendedCost), elapsed)
		c.roundStartedAt = now
		if feedback.Congestion == GeneralCongestion {
			c.steadyUsage -= c.steadyUsage * weight
		} else if feedback.Congestion == NoCongestion && hasQueue {
			// This usage may be the capacity, so the floor stays below it.
			c.steadyUsage += max(c.own.last*decreaseFactor/steadyHeadroom-c.steadyUsage, 0) * weight
		} else if feedback.Congestion == NoCongestion {
			c.steadyUsage += (c.own.last - c.steadyUsage) * weight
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
	usage := c.own.getSustainedUsage()
	share := usage
	if hasQueue { // The leader of a hot range may take what the others leave.
		share = max(share, c.all.getSustainedUsage()/float64(feedback.QueueingLeaderCount+1))
	}
	target := max(usage+share*(headroom-1), floor)
	if c.own.last < c.rate/2 {
		c.avoidanceEndsAt = 0
	}
	if now < c.avoidanceEndsAt {
		target = max(min(target, c.GetRate()*math.Exp(avoidanceGrowth*elapsed.Seconds())), min(c.rate/decreaseFactor, c.recoveryRate))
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
	usage := min(max(c.own.last, c.own.previous), c.rate)
	// A stalled peer or a path in slow start causes congestion for one round, which says nothing about the capacity.
	isFirstDecrease := now.Sub(c.lastDecreaseAt) >= 2*interval
	if usage > floor && (!isFirstDecrease || now < c.avoidanceEndsAt) {
		c.avoidanceEndsAt = now.Add(avoidancePeriod)
	}
	c.rate = max(usage*decreaseFactor, floor)
	if isFirstDecrease {
		c.recoveryRate = c.rate
	}
	c.lastDecreaseAt = now
}
