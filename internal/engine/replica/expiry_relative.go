package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// Rule R10: a relative deadline counts from a time after which no read misses the write. Reads miss an unscheduled write
// until its intent arrives.

func (e *Engine) needsIntentLead(request *command.Request) bool {
	return request.HasRelativeExpiry() && !e.maySchedule(request) && len(e.cluster.Nodes) > 1 && e.canStampExactly()
}

// isResumingWrites reports whether l may still get writes that have waited for a failover. Their time bound has no room for
// an intent lead, which adds to the width of the expiry interval, and they would also wait for that of an earlier entry.
func (e *Engine) isResumingWrites(l *leader) bool {
	return e.isFailoverRecent() && e.clock.now.Sub(l.electedAt) < e.timing.GetMaxRoundTrip()
}

// scheduleAfterIntent returns a time by which every connected holder has an intent that is sent now, even on an
// asymmetric path. It becomes the entry's timestamp.
func (e *Engine) scheduleAfterIntent(maxLead time.Duration) rangelog.Schedule {
	arrivalTime := time.Duration(e.clock.expiryTime.Latest) + min(e.grants.maxHolderRoundTrip+e.flushInterval, maxLead)
	return lease.NewSchedule(int64(arrivalTime.Truncate(time.Millisecond)+time.Millisecond), e.clock.expiryTime)
}

// getEvaluationTime raises latest to the timestamp of the last entry, which the next one follows. Otherwise a remaining
// time could exceed the TTL that the last entry has set.
func (l *leader) getEvaluationTime(latest int64) int64 {
	if l.lastEntryTime-int64(maxAnswerableLead) >= latest { // A wrong clock gave that timestamp.
		return latest
	}
	return max(latest, l.lastEntryTime)
}
