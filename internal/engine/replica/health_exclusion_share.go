package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// An excluded node's link or engine may not carry both its feed and the replies to the reads that it forwards. The replies
// normally have priority. But the node forwards because it lags, so the feed has priority if that lets it catch up.

// inboundShare is reset while the node is not excluded.
type inboundShare struct {
	meter            policy.InboundMeter
	releasedIndexSum uint64 // Over all ranges, in the last tick.
	// isYieldingToReads stops the confirmations that reopen the voters' feed and snapshot windows.
	isYieldingToReads bool
}

func (s *inboundShare) countMessage(channel transport.Channel, size int) {
	if channel == transport.RequestChannel {
		s.meter.ReplyBytes += float64(size)
	} else if channel != transport.LeaseChannel {
		s.meter.FeedBytes += float64(size)
	}
}

func (s *inboundShare) countEntry(cost uint64) {
	s.meter.EntryCount++
	s.meter.EntryBytes += float64(cost)
}

// updateInboundShare takes the time since the last tick.
func (e *Engine) updateInboundShare(interval time.Duration) {
	share := &e.exclusion.share
	if !e.isExcluded() {
		*share = inboundShare{}
		return
	}
	e.measureReleasedEntries()
	share.meter.DecayTotals(interval)
	phase, queueDelay := time.Duration(e.clock.now)%e.timing.Period, e.timing.GetSilenceTimeout()
	isFeedStarved := e.isBehind() && !e.isShortOfCPU() && !e.hasStoreBacklog() && share.meter.IsFeedStarved()
	// The first quarter of each period is the feed's, so that it never stops.
	share.isYieldingToReads = !isFeedStarved && phase >= e.timing.Period/4 && e.hasLateForwardedRead(2*queueDelay)
	// The feed's window grows only if its bytes queue for less than queueDelay (hasWindowCapacity). A link with a short
	// queue drops them instead, and no reply is late. So the reads wait for half of each period anyway.
	if isFeedStarved && (phase < e.timing.Period/2 || e.hasLateForwardedRead(queueDelay/2)) {
		e.tickBudget.optionalForwards = 0
	}
}

func (e *Engine) measureReleasedEntries() {
	var sum uint64
	for _, r := range e.replicaList {
		sum += r.state.ReleasedIndex
	}
	share := &e.exclusion.share
	if share.releasedIndexSum != 0 && sum > share.releasedIndexSum {
		share.meter.ReleasedCount += float64(sum - share.releasedIndexSum)
	}
	share.releasedIndexSum = sum
}

// hasLateForwardedRead reports whether a reply takes over maxDelay longer than its round trip.
func (e *Engine) hasLateForwardedRead(maxDelay time.Duration) bool {
	return slices.ContainsFunc(e.origin.forwardList, func(op *operation) bool {
		return op.forwardedTo != nil && !op.needsEntry && e.clock.now.Sub(op.forwardedAt) > op.forwardedTo.roundTrip.GetEstimate()+maxDelay
	})
}
