package replica

import (
	"math"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/network/transport"
)

// An excluded node's link or engine may not carry both its feed and the replies to the reads that it forwards. While replies
// are late, the larger of the two gives way, so each has up to half. If the replies had priority, they would keep the node behind
// for ever, because its lag is why it forwards.

// inboundSharePeriod is the time constant of replyExcess.
const inboundSharePeriod = time.Second

type inboundShare struct {
	// replyExcess is the recent bytes of the request channel, less those of entries and snapshots.
	replyExcess float64
	// isFeedPaused stops the confirmations that reopen the voters' feed and snapshot windows.
	isFeedPaused bool
}

func (s *inboundShare) countMessage(channel transport.Channel, size int) {
	if channel == transport.RequestChannel {
		s.replyExcess += float64(size)
	} else if channel != transport.LeaseChannel {
		s.replyExcess -= float64(size)
	}
}

// updateInboundShare takes the time since the last tick.
func (e *Engine) updateInboundShare(interval time.Duration) {
	share, queueDelay := &e.exclusion.share, e.timing.GetSilenceTimeout()
	share.replyExcess *= math.Exp(-interval.Seconds() / inboundSharePeriod.Seconds())
	// Replies can be late for another reason, and too few to outweigh any feed. So a quarter of each period has no pause.
	phase := time.Duration(e.clock.now) % e.timing.Period
	share.isFeedPaused = e.isExcluded() && phase >= e.timing.Period/4 && share.replyExcess < 0 && e.hasLateForwardedRead(2*queueDelay)
	// The feed's window grows only if its bytes queue for less than queueDelay (hasWindowCapacity). A link with a short
	// queue drops them instead, and no reply is late. So half of each period is the feed's anyway.
	if e.isExcluded() && share.replyExcess > 0 && e.healthMonitor.copyLag > e.getSlowFeedLag() &&
		(phase < e.timing.Period/2 || e.hasLateForwardedRead(queueDelay/2)) {
		e.tickBudget.optionalForwards = 0
	}
}

// hasLateForwardedRead reports whether a reply takes over maxDelay longer than its round trip.
func (e *Engine) hasLateForwardedRead(maxDelay time.Duration) bool {
	return slices.ContainsFunc(e.origin.forwardList, func(op *operation) bool {
		return op.forwardedTo != nil && !op.needsEntry && e.clock.now.Sub(op.forwardedAt) > op.forwardedTo.roundTrip.GetEstimate()+maxDelay
	})
}
