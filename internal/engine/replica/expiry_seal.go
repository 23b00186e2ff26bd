package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// applySeals returns the time at which the leader evaluates a request on records, and its schedule. Rule R10: a sealed
// record counts as expired, so the entry must not be visible before that deadline.
func (v *voter) applySeals(p *proposal, records []storage.Record, when rangelog.Schedule) (clock.Interval, rangelog.Schedule) {
	e := v.replica.engine
	now := v.rewindToArrival(p, records, e.clock.expiryTime)
	now.Latest = v.leader.getEvaluationTime(now.Latest)
	for index := range records {
		record := &records[index]
		if record.ExpiresAt != 0 && (p.loadedSeals.CoversRecord(record) || rangelog.FindSeal(v.log.GetEntriesAfter(p.loadedIndex), record) != nil) {
			now.Earliest = max(now.Earliest, record.ExpiresAt*int64(time.Millisecond))
		}
	}
	if wait := time.Duration(now.Earliest - e.clock.expiryTime.Earliest); wait > 0 && now.Earliest > when.VisibleAt {
		wait = min(wait, rangelog.SealLimit)
		when = rangelog.Schedule{VisibleAt: now.Earliest, MaxWait: wait.Truncate(time.Millisecond) + time.Millisecond}
	}
	return now, when
}

// queueDeadlines makes the leader seal each of deadlines shortly before it.
func (r *replica) queueDeadlines(deadlines []int64) {
	if len(r.unsealedDeadlines) == 0 && len(deadlines) > 0 {
		r.engine.maintenance.unsealedReplicas = append(r.engine.maintenance.unsealedReplicas, r)
	}
	r.unsealedDeadlines = append(r.unsealedDeadlines, deadlines...)
	slices.Sort(r.unsealedDeadlines)
	r.unsealedDeadlines = slices.Compact(r.unsealedDeadlines)
}

// getSealLimit returns the latest deadline that a seal may cover now, in Unix milliseconds.
func (e *Engine) getSealLimit() int64 {
	return (time.Duration(e.clock.expiryTime.Earliest) + rangelog.SealLimit).Milliseconds()
}

// proposeSeals seals each deadline as late as the holders can still learn of that in time, because a write of a sealed
// key waits for its deadline. When many ranges share a deadline it starts earlier, and spreads them over several ticks.
func (e *Engine) proposeSeals() {
	budget := e.tickBudget.seals
	advance := e.scheduler.lead + e.scheduler.grid + e.timing.GetRenewalInterval()*time.Duration(2+len(e.maintenance.unsealedReplicas)/budget)
	getSealTime := func(advance time.Duration) int64 {
		return min((time.Duration(e.clock.expiryTime.Latest) + advance).Milliseconds(), e.getSealLimit())
	}
	advance = e.options.PolicyOverride.ApplyToDuration(advance, 4*rangelog.SealLimit)
	// The further half of a lead bounds the rate of seals in a range whose keys expire continuously.
	dueUntil, maxUntil := getSealTime(advance), getSealTime(advance+e.scheduler.lead/2)
	var continued []*replica
	e.maintenance.unsealedReplicas = slices.DeleteFunc(e.maintenance.unsealedReplicas, func(r *replica) bool {
		if budget == 0 || r.unsealedDeadlines[0] > dueUntil {
			return false
		}
		budget--
		if r.proposeSeal(maxUntil); len(r.unsealedDeadlines) > 0 {
			continued = append(continued, r)
		}
		return true
	})
	e.maintenance.unsealedReplicas = append(e.maintenance.unsealedReplicas, continued...)
}

// proposeSeal seals the queued deadlines up to maxUntil, as far as the waiting writes allow.
func (r *replica) proposeSeal(maxUntil int64) {
	v := r.voter
	if v == nil || v.leader == nil {
		r.unsealedDeadlines = nil
		return
	}
	if v.processReady(); !v.canPropose() {
		return
	}
	if r.unsealedDeadlines[0] <= r.unsampledUntil { // Any millisecond may be a deadline, so few long seals cover them.
		until := min(r.unsampledUntil, r.engine.getSealLimit())
		maxUntil = max(maxUntil, until)
		r.queueDeadlines([]int64{until, min(until+1, r.unsampledUntil)})
	}
	if count, _ := slices.BinarySearch(r.unsealedDeadlines, v.limitExpiryTime(maxUntil)+1); count > 0 {
		v.proposeData(rangelog.EncodeSeal(r.unsealedDeadlines[count-1]))
		r.unsealedDeadlines = r.unsealedDeadlines[count:]
	}
}
