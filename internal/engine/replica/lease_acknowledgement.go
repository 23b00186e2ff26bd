package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// The voters should all release an entry on time, or all postpone it (rule R9). If they disagree, a read needs the
// promises of the farthest ones. So a holder sends an acknowledgement to all voters of its range in the same flush.

// acknowledger is the node-level state of the acknowledgements (rule R3).
type acknowledger struct {
	// pendingReplica is the range of the last intents in the current message, the earliest of which has pendingSchedule.
	pendingReplica  *replica
	pendingSchedule rangelog.Schedule

	groups    []acknowledgementGroup // Since the last renewal.
	areAllDue bool                   // In the current flush.
}

// acknowledgementGroup is a set of voters that get their acknowledgements in the same flush. Voters that share a range are
// in one group, so a deadline causes no message to the voters of unrelated ranges.
type acknowledgementGroup struct {
	flushDueAt flushTime
	isDue      bool // In the current flush.
}

// groupNumber is one more than an index in acknowledger.groups, or zero for no group.
type groupNumber int

// mergeGroups returns a group that has all voters of r, of which there must be one.
func (r *replica) mergeGroups() *acknowledgementGroup {
	e, state := r.engine, &r.engine.leases.acknowledger
	first := r.voterSubscriptions[0].peer
	if first.acknowledgementGroup == 0 {
		state.groups = append(state.groups, acknowledgementGroup{})
		first.acknowledgementGroup = groupNumber(len(state.groups))
	}
	merged := &state.groups[first.acknowledgementGroup-1]
	for index := range r.voterSubscriptions {
		voter := r.voterSubscriptions[index].peer
		if number := voter.acknowledgementGroup; number != 0 && number != first.acknowledgementGroup {
			if dueAt := state.groups[number-1].flushDueAt; dueAt != 0 {
				e.requireArrival(&merged.flushDueAt, clock.Instant(dueAt), 0)
			}
			for _, p := range e.peerList {
				if p.acknowledgementGroup == number {
					p.acknowledgementGroup = first.acknowledgementGroup
				}
			}
		}
		voter.acknowledgementGroup = first.acknowledgementGroup
	}
	return merged
}

// selectDueAcknowledgements precedes the messages of a flush. That of a tick renews every stream, which ends the groups.
func (e *Engine) selectDueAcknowledgements() {
	state := &e.leases.acknowledger
	if state.areAllDue = e.clock.now == e.lastTickAt; state.areAllDue {
		state.groups = state.groups[:0]
		for _, p := range e.peerList {
			p.acknowledgementGroup = 0
		}
	}
	for index := range state.groups {
		state.groups[index].isDue = e.takeFlushTime(&state.groups[index].flushDueAt, false)
	}
}

// hasDueAcknowledgements reports whether the current flush sends those for p.
func (a *acknowledger) hasDueAcknowledgements(p *peer) bool {
	return a.areAllDue || p.acknowledgementGroup != 0 && a.groups[p.acknowledgementGroup-1].isDue
}

// acknowledgeIntent notes that this holder knows of announced and of every earlier entry in its log. It reports false if it
// holds the acknowledgement back.
//
// A voter does so for an intent that only other followers have sent: the leader may have failed before its append
// arrived here, and then this voter could not join the others' release.
func (r *replica) acknowledgeIntent(from *peer, announced *rangelog.Intent) bool {
	e, isNew := r.engine, r.state.Acknowledged.IsBefore(announced.Position)
	if !isNew && r.acknowledgementHeldAt == 0 {
		return true
	}
	if isNew {
		r.state.Acknowledged = announced.Position
	}
	if announced.VisibleAt != 0 && r.follower.source == e.self && from != e.self && from != r.leaderHint && !r.state.IsResolved(announced.Position) {
		if r.acknowledgementHeldAt == 0 {
			r.acknowledgementHeldAt = e.clock.now
		}
		r.scheduleTick()
		return false
	}
	r.queueAcknowledgement(announced.Schedule)
	return true
}

// releaseAcknowledgementIfDue reports whether the acknowledgement is still held back.
func (r *replica) releaseAcknowledgementIfDue() (isHeld bool) {
	e := r.engine
	if r.acknowledgementHeldAt != 0 && (r.state.IsResolved(r.state.Acknowledged) || e.clock.now.Sub(r.acknowledgementHeldAt) > e.timing.GetMaxRoundTrip()) {
		r.queueAcknowledgement(rangelog.Schedule{})
		e.writeAcknowledgement()
	}
	return r.acknowledgementHeldAt != 0
}

func (r *replica) queueAcknowledgement(when rangelog.Schedule) {
	r.acknowledgementHeldAt = 0
	if e := r.engine; e.leases.acknowledger.pendingReplica != r {
		e.writeAcknowledgement()
		e.leases.acknowledger.pendingReplica, e.leases.acknowledger.pendingSchedule = r, when
	} else if when.VisibleAt < e.leases.acknowledger.pendingSchedule.VisibleAt {
		e.leases.acknowledger.pendingSchedule = when
	}
}

// writeAcknowledgement tells the voters once of consecutive intents of a range.
func (e *Engine) writeAcknowledgement() {
	r := e.leases.acknowledger.pendingReplica
	if r == nil {
		return
	}
	e.leases.acknowledger.pendingReplica = nil
	if len(r.voterSubscriptions) == 0 {
		return
	}
	group := r.mergeGroups()
	var scratch [32]byte
	record := message.Acknowledge(r.state.Acknowledged).AppendTo(scratch[:0], r.id)
	for index := range r.voterSubscriptions {
		p := r.voterSubscriptions[index].peer
		p.holderStream.state.Records = append(p.holderStream.state.Records, record...)
		arrivalAt := e.getRequiredArrivalTime(e.leases.acknowledger.pendingSchedule, r.getMargins().AcknowledgementShare, p.maxHolderRoundTrip)
		// The farthest holders determine the lead, so they do not wait for the flush interval. The leader's release is needed last.
		if e.leases.acknowledger.pendingSchedule.VisibleAt != 0 && r.voter == nil && p != r.leaderHint && e.clock.now.Add(p.roundTrip.GetEstimate()/2+e.flushInterval) > arrivalAt &&
			!e.hasReleaseSlack(e.leases.acknowledger.pendingSchedule, p) {
			e.allowEarlyFlush()
		}
		e.requireArrival(&group.flushDueAt, arrivalAt, p.roundTrip.GetEstimate())
	}
}

// hasReleaseSlack reports whether the release of voter reaches every holder in time even if the acknowledgement waits for a flush.
// Slow machines raise the lead and delay the intents, and an early flush for each of those would only add to their load.
func (e *Engine) hasReleaseSlack(when rangelog.Schedule, voter *peer) bool {
	neededTime := (voter.roundTrip.GetEstimate()+voter.maxHolderRoundTrip)/2 + policy.GetBatchingDelay(e.flushInterval)
	return e.clock.wall.IsBounded() && time.Duration(when.VisibleAt-e.clock.wall.Latest) > neededTime
}
