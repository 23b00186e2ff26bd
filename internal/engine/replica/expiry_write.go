package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// Rule R10: no client has seen an unsealed record as expired. So a write that arrived before the record's expiration time can still
// find the record after an election or a queue has delayed it. A write that arrived over SealLimit early protects that
// expiration time: while it is queued, the leader appends nothing that would make the expiry final.
//
// Arrival times and expiration times are Unix milliseconds.

const noProtectedExpiration = math.MaxInt64

func convertToUnixMilliseconds(unixNanoseconds int64) int64 {
	return time.Duration(unixNanoseconds).Milliseconds()
}

// getCurrentArrival returns the arrival of a command that this node has now.
func (r *replica) getCurrentArrival() message.Arrival {
	return message.Arrival{Time: convertToUnixMilliseconds(r.engine.clock.expiryTime.Latest), CommittedIndex: r.state.Log.GetLastIndex()}
}

// findLastArrivalTime returns a time by which the commands of all writes in the Raft log had arrived, or zero if it has none.
func (v *voter) findLastArrivalTime() int64 {
	switch last := v.findLastWriteEntry(); {
	case last == nil:
		return 0
	case last.IsStampInexact || last.GetTime() == 0:
		return v.replica.getCurrentArrival().Time
	default:
		return convertToUnixMilliseconds(last.GetTime())
	}
}

// recordArrival accounts for the entry of p, which has writes.
func (v *voter) recordArrival(p *proposal) {
	v.leader.lastArrivalTime = min(max(v.leader.lastArrivalTime, p.Arrival.Time), v.replica.getCurrentArrival().Time)
}

// applySeals returns the time at which the leader evaluates a request on records, and its schedule. Rule R10: a sealed
// record counts as expired, so the entry must not be visible before that expiration time.
func (v *voter) applySeals(p *proposal, records []storage.Record, when rangelog.Schedule) (clock.Interval, rangelog.Schedule) {
	e := v.replica.engine
	now := v.rewindToArrival(p, records, e.clock.expiryTime)
	now.Latest = v.leader.getEvaluationTime(now.Latest)
	for index := range records {
		record := &records[index]
		if v.isSealed(p, record) {
			now.Earliest = max(now.Earliest, record.ExpiresAt*int64(time.Millisecond))
		}
	}
	if wait := time.Duration(now.Earliest - e.clock.expiryTime.Earliest); wait > 0 && now.Earliest > when.VisibleAt {
		wait = min(wait, rangelog.SealLimit)
		when = rangelog.Schedule{VisibleAt: now.Earliest, MaxWait: wait.Truncate(time.Millisecond) + time.Millisecond}
	}
	return now, when
}

// isSealed takes a record that p has loaded.
func (v *voter) isSealed(p *proposal, record *storage.Record) bool {
	return record.ExpiresAt != 0 && (p.loadedSeals.CoversRecord(record) || v.leader.writeIndex.IsSealed(record))
}

// rewindToArrival returns the time at which the leader evaluates p on records, before it applies the seals. If a record has
// expired by now, Earliest goes back to p's arrival.
//
// It stops at the arrival of the log's other writes: a cut at the expiration time includes a renewal with all earlier entries, so
// those must have begun before the expiration time too. A write of several keys is evaluated at now, because a client that has
// seen the expiration time pass may have read its other keys.
func (v *voter) rewindToArrival(p *proposal, records []storage.Record, now clock.Interval) clock.Interval {
	l, earliest := v.leader, convertToUnixMilliseconds(now.Earliest)
	isExpired := func(record storage.Record) bool { return record.ExpiresAt != 0 && record.ExpiresAt <= earliest }
	if slices.ContainsFunc(records, isExpired) && p.request.CanRenewKey() && p.Arrival.CommittedIndex >= l.untimedIndex {
		now.Earliest = min(earliest, max(p.Arrival.Time, l.lastArrivalTime)) * int64(time.Millisecond)
	}
	return now
}

// getFirstProtectedTime returns the earliest expiration time that a write with this arrival protects.
func getFirstProtectedTime(arrival message.Arrival) int64 {
	return arrival.Time + rangelog.SealLimit.Milliseconds() + 1
}

// findProtectedExpiration returns the earliest expiration time up to until that p protects, or noProtectedExpiration. Until its records
// are loaded, p protects any expiration time, unless it is in bulk mode: those writes are always late, and would delay every other write.
func (v *voter) findProtectedExpiration(p *proposal, until int64) int64 {
	first, expiresAt := getFirstProtectedTime(p.Arrival), int64(noProtectedExpiration)
	switch {
	case first > until || !p.request.IsConditionalWrite() || p.isRefused:
	case v.hasLoadedRecords(p):
		for index, key := range p.request.Keys {
			if record := v.getLatestRecord(p, index, key, nil); first <= record.ExpiresAt && record.ExpiresAt <= until {
				expiresAt = min(expiresAt, record.ExpiresAt)
			}
		}
	case p.request.Priority != command.LowPriority:
		expiresAt = first
	}
	return expiresAt
}

// isLateRenewal reports whether p protects an expiration time that may have passed. No write that arrived later may overtake it.
func (v *voter) isLateRenewal(p *proposal) bool {
	now := v.replica.engine.clock.expiryTime
	return now.IsBounded() && v.findProtectedExpiration(p, convertToUnixMilliseconds(now.Latest)) != noProtectedExpiration && p.request.CanRenewKey()
}

// mayHaveUnreadRenewals reports whether a pause that was long enough to make a renewal late has just ended. The leader then
// reads its sockets before it appends any write.
func (e *Engine) mayHaveUnreadRenewals() bool {
	return e.maintenance.expiry.lastPauseDuration > rangelog.SealLimit/2 && e.clock.now.Sub(e.maintenance.expiry.lastPauseAt) < 2*e.timing.GetRenewalInterval()
}

// admitLateRenewals ends the wait of the renewals that can be late before its next check of them, since other writes
// could overtake them. It returns the earliest arrival time of those that may be late, and whose records are still loading.
func (v *voter) admitLateRenewals() (maxArrivalTime int64) {
	e, waiting, interval := v.replica.engine, &v.leader.waiting, v.replica.engine.timing.GetRenewalInterval()
	maxArrivalTime = math.MaxInt64
	if waiting.renewals.GetFirst() == nil || !e.clock.expiryTime.IsBounded() {
		waiting.uncheckedRenewals, waiting.nextCheckAt = nil, 0
		return maxArrivalTime
	}
	checked := waiting.uncheckedRenewals
	if waiting.uncheckedRenewals = nil; e.clock.now >= waiting.nextCheckAt {
		checked, waiting.nextCheckAt = waiting.renewals, e.clock.now.Add(interval)
	}
	until := convertToUnixMilliseconds(e.clock.expiryTime.Latest + int64(interval))
	for write := range checked.IterateWrites() {
		switch p := write.proposal; {
		case v.findProtectedExpiration(p, until) == noProtectedExpiration:
		case v.loadRecords(p):
			v.admitAfterPredecessors(p)
		default:
			waiting.uncheckedRenewals, maxArrivalTime = append(waiting.uncheckedRenewals, p.ticket), min(maxArrivalTime, p.Arrival.Time)
		}
	}
	return maxArrivalTime
}

// prioritizeLateRenewals sorts the admitted proposals by arrival if one is a late renewal.
func (v *voter) prioritizeLateRenewals() {
	if !slices.ContainsFunc(v.proposals, v.isLateRenewal) {
		return
	}
	v.sortProposalsByArrival()
}

// sortProposalsByArrival keeps a proposal behind those of its origin, and the overdue ones of its slot: it first raises its
// arrival time to theirs.
func (v *voter) sortProposalsByArrival() {
	originTimes, overdueSlotTimes := map[rangelog.ProcessID]int64{}, map[topology.Slot]int64{}
	for _, p := range v.proposals {
		arrivalTime := max(p.Arrival.Time, originTimes[p.Origin], overdueSlotTimes[p.request.Slot])
		if p.Submission.WaitTime != 0 {
			p.Submission.WaitTime += time.Duration(arrivalTime-p.Arrival.Time) * time.Millisecond
		}
		p.Arrival.Time = arrivalTime
		if originTimes[p.Origin] = p.Arrival.Time; v.replica.engine.hasDeadlinePassed(p.acceptDeadline) {
			overdueSlotTimes[p.request.Slot] = p.Arrival.Time
		}
	}
	slices.SortStableFunc(v.proposals, func(a, b *proposal) int { return cmp.Compare(a.Arrival.Time, b.Arrival.Time) })
}

// limitExpiryTime lowers until, the time up to which the leader seals or deletes, below every protected expiration time. It
// returns zero after an election or a pause, until the origins have heard from this leader and resent their writes.
func (v *voter) limitExpiryTime(until int64) int64 {
	e := v.replica.engine
	wasPaused := e.maintenance.expiry.lastPauseAt != 0 && e.clock.now.Sub(e.maintenance.expiry.lastPauseAt) < e.timing.GetMaxRoundTrip() // No round trip is measured then.
	if wasPaused || v.awaitsResends() {
		return 0
	}
	protectExpiration := func(p *proposal) { until = min(until, v.findProtectedExpiration(p, until)-1) }
	for _, p := range v.proposals {
		protectExpiration(p)
	}
	for write := range v.leader.waiting.all.IterateWrites() {
		protectExpiration(write.proposal)
	}
	return v.limitExpiryTimeByOwnWrites(until)
}

// awaitsResends reports whether writes that were sent to the previous leader may still arrive. A backlog takes several round trips,
// so the wait ends one round trip after the last resend. It is bounded, because reads of the expiring keys wait too.
func (v *voter) awaitsResends() bool {
	e, electedAt := v.replica.engine, v.leader.electedAt
	lastActivityAt := min(max(electedAt, e.leadership.lastResendAt), electedAt.Add(e.timing.Period/2))
	return e.clock.now.Sub(lastActivityAt) < e.grants.maxHolderRoundTrip+e.timing.GetRenewalInterval()
}

// limitExpiryTimeByOwnWrites covers every state of this node's own writes between their arrival and their acceptance: in the window,
// held, forwarded, and sent to this node. They count as proposals whose records are not loaded.
func (v *voter) limitExpiryTimeByOwnWrites(until int64) int64 {
	r := v.replica
	protectExpiration := func(op *operation) {
		if op.replica == r && op.done != nil && op.request.IsConditionalWrite() && op.request.Priority != command.LowPriority {
			until = min(until, getFirstProtectedTime(op.arrival)-1)
		}
	}
	if r.windowCount > 0 {
		queue := &r.windowPeer.window.queue
		ordinary, batches := queue.GetArrivals(policy.OrdinaryClass), queue.GetArrivals(policy.BulkClass)[0]
		for _, arrivals := range append(ordinary[:], batches) {
			for op := range arrivals.IterateWrites() {
				if getFirstProtectedTime(op.arrival) > until {
					break
				}
				protectExpiration(op)
			}
		}
	}
	for _, op := range slices.Concat(r.heldWrites, r.forwardedWrites) {
		protectExpiration(op)
	}
	for _, op := range slices.Backward(r.writes) {
		if op.sequence <= v.leader.requests.GetLastAccepted(r.engine.processID) {
			break
		}
		protectExpiration(op)
	}
	return until
}

// Rule R10: a relative expiration time counts from a time after which no read misses the write. Reads miss an unscheduled write
// until its intent arrives.

// needsIntentLead reports whether p is unscheduled, and so needs scheduleAfterIntent for its relative expiration time.
func (e *Engine) needsIntentLead(p *proposal) bool {
	return p.request.HasRelativeExpiry() && !e.maySchedule(p) && len(e.cluster.Nodes) > 1 && e.canStampExactly()
}

// isResumingWrites reports whether l may still get writes that have waited for a failover. The delay of scheduleAfterIntent, on
// their entries or on an earlier one, would make them exceed the promised failover time.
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
