package policy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

// Feedback is what the nodes that a leader's writes load have reported.
type Feedback struct {
	Congestion Congestion
	// HasTransitQueue is set if the network may cause Congestion.
	HasTransitQueue bool
	// HasLateEntries is set while reads wait for the voters. It implies GeneralCongestion, and the steady usage is then no floor.
	HasLateEntries bool
	// Utilization is the mean of the voters or of all nodes.
	Utilization float64
	// AppendedCost is the total of the writes that this node has appended, of LeaderCount leaders.
	AppendedCost Cost
	LeaderCount  int
	// RangeShare is the share of those writes' ranges that this node leads.
	RangeShare float64
	// HasBulkBacklog is set while bulk writes wait at an origin.
	HasBulkBacklog bool
	// HasDelayedReads, if not nil, reports whether this node's clients wait for a CPU. It is called only during bulk writes.
	HasDelayedReads func() bool
	// Delay is the time until the effect of a change is reported, and the length of a round.
	Delay time.Duration
	// CommitDelay is the longest time from an admission to its commit if nothing queues.
	CommitDelay time.Duration
	// Jitter is the delay that stalls have recently added to a round trip between the voters.
	Jitter time.Duration
}

const (
	// minRate is the lowest limit of a class, in units per second, and openRate stands for none.
	minRate, openRate = 500, 1e7
	// decreaseFactor applies once for each round with congestion.
	decreaseFactor = 0.8
	// After congestion the limit is resumeShare of the measured capacity, and grows by n times growthStep in round n.
	resumeShare, growthStep = 0.94, 0.002
	// For a steadyPeriod, the backlog of CPUs or disks drains at a limit of drainShare times its episode's mean usage. Further
	// decreases would end it little sooner, and would lower that measure of the capacity.
	drainShare = 0.6
	// From slowGrowthRoundCount rounds on, the measured capacity was too low, and the growth accelerates.
	slowGrowthRoundCount = 20
	// A limit is at least steadyHeadroom times the steady usage. That decays with the time constant steadyPeriod, once
	// GeneralCongestion has outlasted transientRoundCount rounds, which a failover or a pause explains.
	steadyHeadroom      = 1.1
	steadyPeriod        = 5 * time.Second
	transientRoundCount = 3
	// A usage above maxRiseFactor times that of the last rounds is a steep rise.
	maxRiseFactor = 1.3
	// maxMarginExtension is the time after such a rise in which its queues drain, or enter the holders' measurements.
	maxMarginExtension = 6 * time.Second
	// minGrowth is the share by which a usage may rise in a round at any utilization.
	minGrowth = 0.04
)

// usageMeter has the rates of the last rounds, from the newest.
type usageMeter struct {
	total Cost
	rates [transientRoundCount + 1]float64
}

func (m *usageMeter) finishRound(total Cost, duration time.Duration) {
	copy(m.rates[1:], m.rates[:])
	m.rates[0], m.total = float64(total-m.total)/duration.Seconds(), total
}

func (m *usageMeter) getLast() float64 { return m.rates[0] }

// getPeak returns the usage that can have caused the congestion that is reported now.
func (m *usageMeter) getPeak() float64 { return max(m.rates[0], m.rates[1]) }

func (m *usageMeter) getMean() (mean float64) {
	for _, rate := range m.rates {
		mean += rate / float64(len(m.rates))
	}
	return mean
}

// getSustained returns the lowest usage of the last roundCount rounds.
func (m *usageMeter) getSustained(roundCount int) float64 { return slices.Min(m.rates[:roundCount]) }

// congestionEpisode is a sequence of congested rounds. The bottleneck is busy throughout, and its queue is as long at
// the end as at the start, so the mean usage is this leader's share of the capacity.
type congestionEpisode struct {
	usageSum         float64
	decreaseCount    int
	generalCount     int // Of the last decreases, for GeneralCongestion.
	lastDecreaseAt   clock.Instant
	hadTransitQueue  bool
	growthRoundCount int // Since its end.
	// lostUsage is by how much it has lowered steadyUsage, if isIsolated is set: the nodes had carried that for a steadyPeriod.
	lostUsage  float64
	isIsolated bool
}

type limitState struct {
	limit   float64
	episode congestionEpisode
}

// rateController sets no limit on ordinary writes until queues form, and then finds the rate just below that.
type rateController struct {
	// limit follows congestion, and ceiling the utilization. Each is zero if there is none.
	limit, ceiling    float64
	ceilingRoundCount int
	episode           congestionEpisode
	// undo has limit and episode from before the current episode, while that may prove spurious.
	undo            *limitState
	lastCongestedAt clock.Instant
	bulk            bulkLimiter

	admittedCosts  [ClassCount]Cost
	roundStartedAt clock.Instant
	usage          [ClassCount]usageMeter
	clusterUsage   usageMeter // Of all leaders.
	// steadyUsage is the rate of ordinary writes that the nodes have carried without a queue.
	steadyUsage float64
	// steadyPeak is the highest clusterUsage of a recent round without congestion. It includes the variation of a constant load.
	steadyPeak float64
	rangeShare float64 // As in the last Feedback.
	// rise runs out of credit when the usage rises faster than the holders can report its effect.
	rise                     tokenBucket
	lastRiseAt, marginEndsAt clock.Instant
}

func (c *rateController) getRate(class Class) float64 {
	if class == OrdinaryClass {
		return min(cmp.Or(c.limit, openRate), cmp.Or(c.ceiling, openRate))
	}
	// After a pause, ordinary connections have a backlog that makes their writes bulk. They keep the rate that they had.
	return max(c.bulk.getRate(), maxRiseFactor*(c.steadyUsage-c.usage[OrdinaryClass].getLast()))
}

func (c *rateController) updateRates(now clock.Instant, feedback Feedback, hasQueue bool) {
	if feedback.HasLateEntries {
		feedback.Congestion = GeneralCongestion
	}
	c.followRanges(feedback.RangeShare)
	if elapsed := now.Sub(c.roundStartedAt); elapsed >= feedback.Delay {
		c.roundStartedAt = now
		c.finishRound(elapsed, feedback, hasQueue)
	}
	c.bulk.undoSpuriousDecrease(feedback)
	c.updateMargin(now, feedback, hasQueue)
	if feedback.Congestion < MildCongestion {
		c.undoSpuriousDecrease()
		return
	}
	if !c.canBulkYield() && now.Sub(c.episode.lastDecreaseAt) >= feedback.Delay {
		if c.undo = nil; now.Sub(c.lastCongestedAt) > transientRoundCount*feedback.Delay {
			c.undo = &limitState{c.limit, c.episode}
		}
		c.decreaseLimit(now, feedback)
	}
	c.lastCongestedAt, c.episode.hadTransitQueue = now, c.episode.hadTransitQueue || feedback.HasTransitQueue
}

// undoSpuriousDecrease applies if an isolated congestion has ended before the decrease could have an effect. A stall caused it,
// unless it was a transit delay near a known capacity.
func (c *rateController) undoSpuriousDecrease() {
	if c.undo != nil && (c.undo.limit == 0 || !c.episode.hadTransitQueue) {
		c.limit, c.episode = c.undo.limit, c.undo.episode
	}
	c.undo = nil
}

// canBulkYield reports whether fewer bulk writes can relieve the nodes as much as a decrease of the limit.
func (c *rateController) canBulkYield() bool {
	return c.bulk.getRate() > minBulkRate && c.usage[BulkClass].getPeak() > c.usage[OrdinaryClass].getPeak()/2
}

func (c *rateController) finishRound(duration time.Duration, feedback Feedback, hasQueue bool) {
	for class := range ClassCount {
		c.usage[class].finishRound(c.admittedCosts[class], duration)
	}
	c.clusterUsage.finishRound(feedback.AppendedCost, duration)
	c.bulk.finishRound(c.roundStartedAt, feedback, &c.usage)
	c.updateCeiling(feedback, hasQueue)
	if feedback.Congestion >= MildCongestion {
		return
	}
	oldest := c.clusterUsage.rates[transientRoundCount] // The congestion of a later round may not be reported yet.
	c.steadyPeak = max(oldest, c.steadyPeak+(oldest-c.steadyPeak)*getDecayWeight(feedback))
	if !hasQueue {
		c.updateSteadyUsage(feedback)
	}
	if c.limit != 0 {
		c.increaseLimit(feedback.Utilization, hasQueue)
	}
}

func (c *rateController) updateSteadyUsage(feedback Feedback) {
	// The slowest of the links that were just congested fill first. A usage that they do not carry must not become the lowest limit.
	if feedback.Congestion == MinorityCongestion && c.episode.hadTransitQueue && c.roundStartedAt.Sub(c.lastCongestedAt) < 2*steadyPeriod {
		return
	}
	ordinary := &c.usage[OrdinaryClass]
	if sustained := ordinary.getSustained(len(ordinary.rates)); sustained > c.steadyUsage {
		c.steadyUsage += (sustained - c.steadyUsage) / 2
	} else if !feedback.HasBulkBacklog {
		c.steadyUsage += (min(ordinary.getLast(), steadyHeadroom*c.steadyUsage) - c.steadyUsage) * getDecayWeight(feedback)
	}
}

// updateCeiling bounds the rise in one round on busy CPUs, which could not drain the queues of an overshoot in time.
// The utilization includes costs that do not grow with the rate, so the bound widens while writes wait and nothing else queues.
func (c *rateController) updateCeiling(feedback Feedback, hasQueue bool) {
	usage := c.usage[OrdinaryClass].getPeak()
	if c.ceiling != 0 { // Only a usage of two rounds shows in the utilization.
		usage = c.usage[OrdinaryClass].getSustained(2)
	}
	if c.ceilingRoundCount++; !hasQueue || feedback.Congestion >= MildCongestion {
		c.ceilingRoundCount = 1
	}
	growth := max(getIdleGrowth(feedback.Utilization), minGrowth*float64(c.ceilingRoundCount))
	target := max(usage*(1+growth)+c.usage[BulkClass].getPeak(), maxRiseFactor*c.steadyUsage, minRate)
	if c.ceiling = max(target, c.ceiling*(1-getDecayWeight(feedback))); feedback.Utilization <= busyUtilization {
		c.ceiling = 0
	}
}

// getIdleGrowth returns the share by which a usage may rise. It shrinks well before the CPUs are full, since the kernel and
// the network may be the narrower limit.
func getIdleGrowth(utilization float64) float64 {
	return (1 - utilization) * (1 - utilization) / utilization
}

func getDecayWeight(feedback Feedback) float64 {
	return min(feedback.Delay.Seconds()/steadyPeriod.Seconds(), 1)
}

func (c *rateController) getMinLimit() float64 { return max(steadyHeadroom*c.steadyUsage, minRate) }

// followRanges gives a leader that has gained ranges the rate that the nodes have carried for those.
func (c *rateController) followRanges(rangeShare float64) {
	previousShare := c.rangeShare
	if c.rangeShare = rangeShare; rangeShare < previousShare {
		c.steadyUsage *= rangeShare / previousShare
	}
	if rangeShare <= previousShare {
		return
	}
	addedUsage := (rangeShare - previousShare) * min(c.steadyPeak, c.clusterUsage.getMean())
	if c.steadyUsage += addedUsage; c.limit != 0 {
		c.limit += addedUsage
	}
	if c.ceiling != 0 {
		c.ceiling = max(c.ceiling, maxRiseFactor*c.steadyUsage)
	}
}

func (c *rateController) decreaseLimit(now clock.Instant, feedback Feedback) {
	episode := &c.episode
	if episode.growthRoundCount > 0 || episode.decreaseCount == 0 {
		*episode = congestionEpisode{isIsolated: now.Sub(episode.lastDecreaseAt) > steadyPeriod}
	}
	if episode.generalCount++; feedback.Congestion != GeneralCongestion {
		episode.generalCount = 0
	} else if episode.generalCount > transientRoundCount || feedback.HasLateEntries {
		lostUsage := c.steadyUsage * getDecayWeight(feedback)
		if feedback.HasLateEntries {
			lostUsage = c.steadyUsage * (1 - decreaseFactor)
		}
		c.steadyUsage, episode.lostUsage = c.steadyUsage-lostUsage, episode.lostUsage+lostUsage
	}
	// A stall lowers the usage of a round far below the capacity.
	ordinary := &c.usage[OrdinaryClass]
	usage := min(max(ordinary.getPeak(), resumeShare*slices.Max(ordinary.rates[:])), c.getRate(OrdinaryClass))
	// A leader below the mean of all leaders counts half of the difference too, so that their limits converge.
	usage = max(usage, (usage+c.clusterUsage.getLast()/float64(max(feedback.LeaderCount, 1)))/2, c.getMinLimit())
	episode.usageSum, episode.decreaseCount, episode.lastDecreaseAt = episode.usageSum+usage, episode.decreaseCount+1, now
	previousLimit := min(usage, cmp.Or(c.limit, usage))
	c.limit = max(decreaseFactor*previousLimit, c.getMinLimit())
	if !feedback.HasLateEntries && !feedback.HasTransitQueue && time.Duration(episode.decreaseCount)*feedback.Delay < steadyPeriod {
		c.limit = max(c.limit, min(previousLimit, drainShare*episode.usageSum/float64(episode.decreaseCount)))
	}
}

func (c *rateController) increaseLimit(utilization float64, hasQueue bool) {
	episode := &c.episode
	// The usage during a stall says nothing about the capacity. If that has really fallen, the next episode follows soon, and is not isolated.
	if episode.growthRoundCount++; episode.growthRoundCount == 1 && episode.isIsolated && episode.lostUsage > 0 {
		c.steadyUsage += episode.lostUsage
		c.limit = max(c.limit, c.getMinLimit())
	}
	roundCount := float64(episode.growthRoundCount)
	growth := growthStep * roundCount * (1 + math.Pow(roundCount/slowGrowthRoundCount, 4))
	if !episode.hadTransitQueue && episode.growthRoundCount > 1 { // The queues of CPUs and disks are reported before they delay a read.
		growth = max(2*growth, getIdleGrowth(utilization)/2)
	}
	c.limit = max(min(c.limit*(1+min(growth, 1)), openRate), resumeShare*episode.usageSum/float64(episode.decreaseCount))
	if !hasQueue && episode.growthRoundCount > transientRoundCount && slices.Max(c.usage[OrdinaryClass].rates[:]) < decreaseFactor*c.limit {
		c.limit = 0
	}
}

func (c *rateController) recordCost(class Class, cost Cost) {
	c.admittedCosts[class] += cost
	c.rise.credit -= cost
}

// getClusterPeak includes the current round, once that is long enough to span several batches of each leader.
func (c *rateController) getClusterPeak(now clock.Instant, feedback Feedback) float64 {
	usage := c.clusterUsage
	if elapsed := now.Sub(c.roundStartedAt); elapsed > feedback.Delay/2 {
		usage.finishRound(feedback.AppendedCost, elapsed)
	}
	return max(usage.getLast(), c.clusterUsage.getPeak())
}

// updateMargin starts the margin of the lead with a steep rise, and prolongs it while the queues of that rise drain.
func (c *rateController) updateMargin(now clock.Instant, feedback Feedback, hasQueue bool) {
	const roundCount = transientRoundCount + 1
	bulkUsage := c.usage[BulkClass].getSustained(roundCount)
	if now < c.bulk.slowGrowthEndsAt {
		bulkUsage = c.getRate(BulkClass)
	}
	knownUsage := max(c.usage[OrdinaryClass].getSustained(roundCount), c.steadyUsage, c.limit, minRate) + bulkUsage
	isCongested := feedback.Congestion >= MildCongestion
	// The usage of all leaders varies less than that of one, whose own congested link can also hide a rise from it.
	clusterPeak, isFirstRound := c.getClusterPeak(now, feedback), c.limit == 0 || c.undo != nil && c.undo.limit == 0
	hasBulkLoad := feedback.HasBulkBacklog || c.usage[BulkClass].getPeak() > 0
	isClusterRise := c.limit == 0 && !hasBulkLoad && clusterPeak > maxRiseFactor*max(c.steadyPeak, minRate*float64(feedback.LeaderCount))
	// A congestion at the usual load is a fault of the congested nodes, and no reason to delay the writes of all sites.
	exceedsCapacity := isCongested && isFirstRound && !c.canBulkYield() && clusterPeak > steadyHeadroom*c.steadyPeak
	// While the limit probes the capacity of most sites' links, the queues of the slowest grow faster than the measured lead.
	probesLinks := hasQueue && c.limit != 0 && c.episode.hadTransitQueue && feedback.Congestion != NoCongestion && feedback.Utilization <= busyUtilization
	if c.rise.addCredit(now, maxRiseFactor*knownUsage, 2*burstDuration) < 0 || isClusterRise || exceedsCapacity {
		c.rise.credit, c.lastRiseAt, c.marginEndsAt = 0, now, now.Add(feedback.Delay)
	} else if probesLinks || isCongested && now < c.marginEndsAt && now.Sub(c.lastRiseAt) < maxMarginExtension {
		c.marginEndsAt = now.Add(feedback.Delay)
	}
}
