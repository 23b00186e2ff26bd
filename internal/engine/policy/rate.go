package policy

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Feedback is what the nodes that a leader's writes load have reported.
type Feedback struct {
	Congestion Congestion
	// Utilization is the mean of the voters or of the holders. It sets only the step by which the rate grows.
	Utilization float64
	// AppendedCost is the total of all leaders' writes that this node has appended, which have caused that utilization.
	AppendedCost Cost
	// LeaderCount counts those leaders, and QueueingLeaderCount the other ones that compete for the idle capacity.
	LeaderCount, QueueingLeaderCount int
	// RangeShare is the share of those ranges that this node leads.
	RangeShare float64
	// HasDelayedReads, if not nil, reports whether this node's clients wait for a CPU. It is called only during bulk writes.
	HasDelayedReads func() bool
	// Delay is the time until the effect of a change is reported, and the length of a round.
	Delay time.Duration
	// CommitDelay is the longest time from an admission to its commit if nothing queues.
	CommitDelay time.Duration
}

const (
	// minRate, in units per second, plays the part of TCP's initial window: it is enough to measure a node with.
	minRate = 500
	// decreaseFactor applies once for each round with congestion.
	decreaseFactor = 0.8
	// Without congestion the rate is between minHeadroom and maxHeadroom times the usage.
	minHeadroom, maxHeadroom = 1.05, 16
	// The rate is at least steadyHeadroom times the steady usage, or congestedHeadroom times during and just after congestion.
	steadyHeadroom, congestedHeadroom = 1.3, 1.1
	// After congestion the rate takes plateauRoundCount rounds to reach plateauShare of the measured capacity. It takes half
	// as many after the first episode in confirmationPeriod, whose cause may be a stall or a path in slow start.
	plateauRoundCount, plateauShare = 6, 0.95
	confirmationPeriod              = 15 * time.Second
	// steadyPeriod is the time constant of steadyUsage, and of the decay of an unused rate.
	steadyPeriod = 5 * time.Second
	// riseWeight is the share of a higher usage that steadyUsage adopts in a round without congestion.
	riseWeight = 0.25
	// One slow node must not limit the cluster for ever, so the floor rises by one step after so many rounds at it.
	maxFloorRoundCount = 30
)

// usageMeter has the rates of the last two rounds.
type usageMeter struct{ total, last, previous float64 }

func (m *usageMeter) finishRound(total float64, duration time.Duration) {
	*m = usageMeter{total: total, last: (total - m.total) / duration.Seconds(), previous: m.last}
}

// getSustainedUsage returns the usage that has lasted long enough to show in the utilization.
func (m *usageMeter) getSustainedUsage() float64 { return min(m.last, m.previous) }

// congestionEpisode is a sequence of congested rounds. The bottleneck is busy throughout, and its queue is as long at
// the end as at the start, so the mean usage is this leader's share of the capacity.
type congestionEpisode struct {
	usageSum                        float64
	decreaseCount                   int
	lastDecreaseAt, lastCongestedAt clock.Instant
	plateauDelay                    time.Duration
}

// rateController finds the rate just below the one at which queues form.
type rateController struct {
	rate     float64
	headroom float64 // The factor by which the usage may grow at once; zero during congestion and its avoidance.

	rangeShare     float64
	roundStartedAt clock.Instant
	own, all       usageMeter // Of this leader, and of all leaders of its ranges.
	hadQueue       bool       // At roundStartedAt.
	// steadyUsage follows the usage while nothing queues, and decays while general congestion outlasts the decreases.
	steadyUsage                 float64
	generalRoundCount           int // Consecutive rounds with general congestion.
	floorRoundCount             int // Consecutive rounds in which writes queued at the lowest rate.
	surgeStartedAt, surgeEndsAt clock.Instant
	usageBeforeSurge            float64
	lastUncongestedAt           clock.Instant
	episode                     congestionEpisode
	bulk                        bulkLimiter
}

// GetRate returns the current limit, in writes of 2 KiB per second.
func (c *rateController) GetRate() float64 {
	return min(max(c.rate, minRate), c.bulk.getCeiling(c.own.last))
}

// IsSurging reports whether the rate is probing for the capacity, which it finds only by exceeding it for a round or two.
func (c *rateController) IsSurging(now clock.Instant) bool {
	return now < c.surgeEndsAt && c.rate < c.bulk.getCeiling(c.own.last)
}

// getExpectedRate returns the mean rate of the next second if the demand were unlimited.
func (c *rateController) getExpectedRate() float64 {
	return min(c.GetRate()*max(c.headroom, 1), c.bulk.getCeiling(c.own.last))
}

// getFloor returns the lowest rate. A load that the nodes have carried so far is not the cause of a new congestion.
func (c *rateController) getFloor(headroom float64) float64 {
	return max(headroom*c.steadyUsage, minRate)
}

func (c *rateController) getMeanUsage(feedback Feedback) float64 {
	return c.all.getSustainedUsage() / float64(max(feedback.LeaderCount, 1))
}

// updateRate takes the total cost that was admitted so far.
func (c *rateController) updateRate(now clock.Instant, feedback Feedback, total float64, hasQueue bool) {
	congestion := feedback.Congestion
	if congestion == MinorityCongestion {
		congestion = NoCongestion
	}
	c.adoptRanges(feedback.RangeShare)
	c.updateSurge(now, feedback.Delay, hasQueue)
	if elapsed := now.Sub(c.roundStartedAt); elapsed >= feedback.Delay {
		c.own.finishRound(total, elapsed)
		c.bulk.finishRound(elapsed, feedback)
		c.all.finishRound(float64(feedback.AppendedCost), elapsed)
		weight, hasLastingQueue := min(elapsed.Seconds()/steadyPeriod.Seconds(), 1), hasQueue && c.hadQueue
		c.roundStartedAt, c.hadQueue = now, hasQueue
		c.updateSteadyUsage(congestion, hasQueue || c.IsSurging(now), weight)
		if congestion == NoCongestion {
			target := c.chooseTarget(now, feedback, hasLastingQueue)
			c.rate = max(target, c.rate+(target-c.rate)*weight)
		}
	}
	switch {
	case congestion == NoCongestion:
		c.lastUncongestedAt = now
	case congestion == GeneralCongestion || !c.isInSlowStart(now) || now.Sub(c.lastUncongestedAt) > 2*feedback.Delay:
		c.decreaseRate(now, feedback, congestion)
	}
}

// adoptRanges adds the usage of the ranges that other leaders have given up, which the cluster has carried too.
func (c *rateController) adoptRanges(rangeShare float64) {
	addedUsage := max(rangeShare-c.rangeShare, 0) * max(c.all.last, c.all.previous)
	c.rangeShare, c.steadyUsage, c.rate = rangeShare, c.steadyUsage+addedUsage, c.rate+steadyHeadroom*addedUsage
}

func (c *rateController) hasRecentEpisode(now clock.Instant) bool {
	return c.episode.decreaseCount > 0 && now.Sub(c.episode.lastCongestedAt) <= confirmationPeriod
}

// isInSlowStart reports whether the usage is rising from a much lower one. The windows of all paths must then grow too,
// so a short queue only stops the growth.
func (c *rateController) isInSlowStart(now clock.Instant) bool {
	return c.own.last > 2*c.usageBeforeSurge && !c.hasRecentEpisode(now)
}

// updateSurge ignores the queue that a short stall leaves, and lets a surge outlast its queue by up to three rounds.
func (c *rateController) updateSurge(now clock.Instant, roundDuration time.Duration, hasQueue bool) {
	if duration := now.Sub(c.surgeStartedAt); hasQueue && duration > roundDuration/4 {
		c.surgeEndsAt = now.Add(min(duration, 3*roundDuration))
	} else if !hasQueue && !c.IsSurging(now) {
		c.surgeStartedAt, c.usageBeforeSurge = now, c.steadyUsage
	}
}

func (c *rateController) updateSteadyUsage(congestion Congestion, hasQueue bool, weight float64) {
	if c.generalRoundCount++; congestion != GeneralCongestion {
		c.generalRoundCount = 0
	}
	if c.floorRoundCount++; !hasQueue || c.rate > minHeadroom*c.getFloor(congestedHeadroom) {
		c.floorRoundCount = 0
	}
	switch {
	case c.generalRoundCount > 3:
		c.steadyUsage -= c.steadyUsage * weight
	case congestion != GeneralCongestion && c.floorRoundCount > maxFloorRoundCount:
		c.steadyUsage, c.floorRoundCount = max(c.own.last, c.steadyUsage), 0
	case congestion == NoCongestion && !hasQueue && c.own.getSustainedUsage() > c.steadyUsage:
		c.steadyUsage += (c.own.getSustainedUsage() - c.steadyUsage) * riseWeight
	case congestion != GeneralCongestion && !hasQueue:
		c.steadyUsage += (c.own.last - c.steadyUsage) * weight
	case congestion == NoCongestion: // This usage may be the capacity, so the floor stays below it.
		c.steadyUsage += max(c.own.last*decreaseFactor/steadyHeadroom-c.steadyUsage, 0) * riseWeight
	}
}

// chooseTarget returns the rate for a round without congestion, and sets headroom.
func (c *rateController) chooseTarget(now clock.Instant, feedback Feedback, hasLastingQueue bool) float64 {
	// The steps shrink well before the CPUs are full, since the kernel and the network may be the narrower limit.
	idleShare := 1 - feedback.Utilization
	growth := idleShare * idleShare / 3 / feedback.Utilization
	if !c.isInSlowStart(now) { // At a low rate, most of the utilization is the cost of batches, which does not grow.
		growth *= idleShare
	}
	c.headroom = min(max(1+growth, minHeadroom), maxHeadroom)
	usage := c.own.getSustainedUsage()
	share := usage
	if hasLastingQueue { // The leader of a hot range may take what the others leave.
		share = max(share, c.all.getSustainedUsage()/float64(feedback.QueueingLeaderCount+1))
	}
	target := max(usage+share*(c.headroom-1), c.getFloor(steadyHeadroom))
	if c.episode.decreaseCount == 0 {
		return target
	}
	// As in CUBIC, the rate grows most slowly near the capacity, and soon leaves an estimate that was too low.
	plateau := plateauShare * c.episode.usageSum / float64(c.episode.decreaseCount)
	phase := float64(now.Sub(c.episode.lastCongestedAt))/float64(c.episode.plateauDelay) - 1
	// A leader that lost more than the others halves the difference in each round, so that the rates converge.
	fairRate := plateauShare * (usage + c.getMeanUsage(feedback)) / 2
	if limit := max(plateau*(1+(1-decreaseFactor)*phase*phase*phase), fairRate, c.getFloor(congestedHeadroom)); limit < target {
		target, c.headroom = limit, 0
	}
	return target
}

func (c *rateController) decreaseRate(now clock.Instant, feedback Feedback, congestion Congestion) {
	episode := &c.episode
	if isFirst := !c.hasRecentEpisode(now); isFirst || now.Sub(episode.lastCongestedAt) > feedback.Delay {
		if *episode = (congestionEpisode{plateauDelay: plateauRoundCount * feedback.Delay}); isFirst {
			episode.plateauDelay /= 2
		}
	}
	episode.lastCongestedAt, c.headroom = now, 0
	if now.Sub(episode.lastDecreaseAt) < feedback.Delay {
		return
	}
	floor := c.getFloor(congestedHeadroom)
	if congestion == MildCongestion && feedback.LeaderCount > 1 && feedback.QueueingLeaderCount == 0 {
		floor = max(floor, c.getMeanUsage(feedback)) // No leader alone sheds what the others carry.
	}
	usage := max(min(max(c.own.last, c.own.previous), c.rate), floor)
	episode.usageSum, episode.decreaseCount, episode.lastDecreaseAt = episode.usageSum+usage, episode.decreaseCount+1, now
	c.rate = max(usage*decreaseFactor, floor)
}
