package replica

import (
	"math"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
)

// overdueMargin is by how much a release may exceed its usual delay before the voter postpones the entry.
const overdueMargin = 10 * time.Millisecond

// postponeState is the node-level state of the decision to postpone (rule R9).
type postponeState struct {
	// nearlyOverdue has the ranges whose postponeAt precedes the next tick.
	nearlyOverdue []*replica
	nextDueAt     clock.Instant
	// failoverStartedAt is the first failure of a voter in the last lease period, or an earlier one.
	failoverStartedAt clock.Instant
	// soleFailedVoter is nil once a second voter has failed since failoverStartedAt.
	soleFailedVoter *peer
	// stalledHolders have a stallEndsAt that may concern an unreleased entry.
	stalledHolders []*voterStream
}

// recordVoterFailure starts a failover, unless that of another voter may still delay writes. The earlier one of the same
// voter has ended once that has been back for a round trip.
func (e *Engine) recordVoterFailure(p *peer) {
	switch state := &e.postponement; {
	case e.getFailoverAge() > e.timing.Period, state.soleFailedVoter == p && p.returnedAt > state.failoverStartedAt && e.clock.now.Sub(p.returnedAt) > e.leases.maxRoundTrip:
		state.failoverStartedAt, state.soleFailedVoter = e.clock.now, p
	case state.soleFailedVoter != p:
		state.soleFailedVoter = nil
	}
}

func (e *Engine) getFailoverAge() time.Duration {
	if e.postponement.failoverStartedAt == 0 {
		return math.MaxInt64
	}
	return e.clock.now.Sub(e.postponement.failoverStartedAt)
}

// appendPromiseTime appends what precedes a Cover or a Release of releasedIndex.
func (r *replica) appendPromiseTime(buffer []byte, releasedIndex uint64) []byte {
	if promise := r.promiser.MakePromise(releasedIndex, &r.engine.clock.reading, r.engine.clock.wall); promise.MaxWait != 0 {
		return message.PromiseTime(promise.Schedule).AppendTo(buffer, r.id)
	}
	return buffer
}

// writePromise sends one holder record, a Cover or a Release of releasedIndex.
func (r *replica) writePromise(s *voterStream, releasedIndex uint64, record message.Record) {
	r.announcedTerm = 0
	s.state.Records = r.appendPromiseTime(message.ReleasedTerm(r.voter.getReleasedTerm()).AppendTo(s.state.Records, r.id), releasedIndex)
	r.writeVoterRecord(s, record)
}

func (r *replica) broadcastRelease(isUrgent bool) {
	var scratch [64]byte
	records, index := scratch[:0], r.voter.getReleasedIndex()
	if term := r.voter.getReleasedTerm(); term != r.announcedTerm {
		records, r.announcedTerm = message.ReleasedTerm(term).AppendTo(records, r.id), term
	}
	r.broadcastBytes(message.Release(index).AppendTo(r.appendPromiseTime(records, index), r.id), isUrgent)
}

// recordPromise takes the index of a Cover or a Release from a covering voter.
func (r *replica) recordPromise(l *voterSubscription, index uint64) {
	when, released := l.peer.holderStream.promiseTime, storage.Position{Term: l.releasedTerm, Index: index}
	r.follower.releasedPosition = storage.GetLaterPosition(r.follower.releasedPosition, released)
	r.commitTail(released)
	r.promises.AddPromise(l.peer.id, lease.Promise{Index: index, Schedule: when}, r.engine.clock.now)
	r.hasNewPostponement = r.hasNewPostponement || when.VisibleAt != 0
	r.raiseReleasedIndex(index)
	r.markChanged()
}

func (r *replica) evaluatePromises() {
	e := r.engine
	if wait := r.promises.Evaluate(&r.state, &e.clock.reading, e.clock.wall); wait > 0 && r.state.ReleasedIndex > r.promises.ShowableIndex {
		r.scheduleWake(e.clock.now.Add(wait))
	}
	// Beyond the log the voter set is unknown, so any voter's watermark may be needed.
	e.filters[r.id].releasedIndex = min(r.promises.ShowableIndex, r.state.ReleasedIndex, r.state.Log.GetLastIndex())
}

// repeatWaitingReads gives the reads whose target has been postponed the earlier one that rule R4 names now.
func (r *replica) repeatWaitingReads() {
	e := r.engine
	if r.hasNewPostponement = false; !r.hasCurrentLease() || r.view.Load().Generation == 0 || r.getFeedLag() > e.timing.GetSilenceTimeout() {
		return // The reads of a node that has fallen behind are many, and wait for earlier entries.
	}
	for _, op := range slices.Clone(r.waiters) {
		if op.needsEntry {
			continue
		}
		if target := r.findBlocker(op); target.IsBefore(op.target) {
			r.waiters.removeOperation(op)
			op.target = target
			r.waiters.addOperation(op)
		}
	}
}

// findFirstUnreleased returns the first scheduled entry or intent that this voter has not released.
func (r *replica) findFirstUnreleased() (rangelog.Schedule, storage.Position) {
	for _, next := range r.state.Log.GetEntriesAfter(max(r.state.ReleasedIndex, r.state.Log.Base.Index)) {
		if next.VisibleAt != 0 {
			return next.Schedule, next.Position
		}
	}
	for next := range r.state.Intents.IterateForward() {
		if next.VisibleAt != 0 {
			return next.Schedule, next.Position
		}
	}
	return rangelog.Schedule{}, storage.Position{}
}

// getPostponeTime returns when the voter next postpones the range's unreleased entries, or Never. A promise that
// leaves when the release usually does reaches the holders in time, since the lead allows for that release.
func (r *replica) getPostponeTime() clock.Instant {
	e := r.engine
	// The last postponement outlasts the stall. The bound on a write's stall does not allow for that after a second fault.
	failoverAge := e.getFailoverAge()
	isFailover := failoverAge < e.timing.Period
	if !e.clock.wall.IsBounded() || !r.isVoting() || isFailover && failoverAge > e.timing.Period/2 {
		return clock.Never
	}
	first, position := r.findFirstUnreleased()
	repeatAt := r.postponedAt.Add(e.getPostponementInterval())
	if isFailover && r.voter.hasOrphanedIntent() {
		// The holder's source may commit the next leader's entry a one-way delay after this voter.
		r.voter.orphanResolvedAt = e.clock.now.Add(e.leases.maxRoundTrip / 2)
	}
	if e.clock.now < r.voter.orphanResolvedAt {
		return repeatAt
	}
	if first.VisibleAt == 0 || time.Duration(e.clock.wall.Latest-first.VisibleAt) > e.timing.Period*3/8 {
		return clock.Never
	}
	proposedAt, delay := e.clock.now.Add(time.Duration(first.GetProposalTime()-e.clock.wall.Latest)), first.MaxWait-e.grants.maxHolderRoundTrip/2
	if r.awaitsStalledHolder(position, proposedAt.Add(delay)) {
		delay -= policy.GetBatchingDelay(e.flushInterval)
	} else if r.leaderHint != nil && r.leaderHint.releaseDelay.GetEstimate() != 0 {
		delay = min(max(delay, r.leaderHint.releaseDelay.GetEstimate()+overdueMargin), first.MaxWait)
		if !isFailover { // The estimate may date from the leader's last failure.
			delay = min(delay, r.getOrdinaryLead(first.MaxWait)-e.grants.maxHolderRoundTrip/4)
		}
	}
	return max(proposedAt.Add(delay), repeatAt)
}

// detectStalledHolders finds the holders that will delay releases until they expire. Meanwhile the voter postpones each
// entry before its usual release. Otherwise the voters that learn of the expiry first would release an entry on time
// that the others postpone.
func (e *Engine) detectStalledHolders() {
	e.postponement.stalledHolders = nil
	for _, p := range e.peerList {
		if s := p.voterStream; s != nil && s.grantDuration != 0 {
			if grantedAt := s.state.Grantee.GetLastGrantTime(); e.clock.now.Sub(grantedAt) > 2*e.timing.GetRenewalInterval() {
				s.stallEndsAt = e.getLastArrivalTime(s, grantedAt.Add(s.grantDuration))
			}
			if s.stallEndsAt != 0 && e.clock.now.Sub(s.stallEndsAt) < e.timing.GetMaxRoundTrip() {
				e.postponement.stalledHolders = append(e.postponement.stalledHolders, s)
			}
		}
	}
}

func (r *replica) awaitsStalledHolder(position storage.Position, at clock.Instant) bool {
	return slices.ContainsFunc(r.engine.postponement.stalledHolders, func(s *voterStream) bool {
		holder := r.findSubscriberNear(s.peer.id, &s.subscriberIndex)
		return at < s.stallEndsAt && holder != nil && holder.acknowledged.GetLatest().IsBefore(position)
	})
}

// getLastArrivalTime returns when every voter has a request that arrives here at arrivedAt. All compute about the same time.
func (e *Engine) getLastArrivalTime(s *voterStream, arrivedAt clock.Instant) clock.Instant {
	return arrivedAt.Add((e.grants.maxHolderRoundTrip - s.roundTrip) / 2)
}

// hasOrphanedIntent reports whether a holder has acknowledged an intent of a failed leader whose entry this voter lacks.
// Only the next leader's first entry resolves it, so the holder's reads would wait for the election.
func (v *voter) hasOrphanedIntent() bool {
	r, isLeaderLost := v.replica, v.isCutOffFromLeader()
	if !isLeaderLost && r.state.Log.GetLast().Term == v.getTerm() {
		return false
	}
	return slices.ContainsFunc(r.subscribers, func(holder subscriber) bool {
		known := holder.acknowledged.GetLatest()
		return (isLeaderLost || known.Term < v.getTerm()) && !r.state.IsResolved(known) && !v.log.HasPosition(known)
	})
}

// checkPostponement reports whether the range has an entry that may become overdue.
func (r *replica) checkPostponement() (isActive bool) {
	e := r.engine
	if e.options.PolicyOverride.ApplyToChoice(false) {
		r.postponeEntries()
	}
	postponeAt := r.getPostponeTime()
	if postponeAt < e.clock.now.Add(e.timing.GetRenewalInterval()) {
		e.postponement.nearlyOverdue, e.postponement.nextDueAt = append(e.postponement.nearlyOverdue, r), min(e.postponement.nextDueAt, postponeAt)
	}
	return postponeAt != clock.Never
}

// postponeOverdueEntries runs in a flush, after the releases.
func (e *Engine) postponeOverdueEntries() {
	if e.clock.now < e.postponement.nextDueAt {
		return
	}
	e.postponement.nextDueAt = clock.Never
	e.postponement.nearlyOverdue = slices.DeleteFunc(e.postponement.nearlyOverdue, func(r *replica) bool {
		postponeAt := r.getPostponeTime()
		if postponeAt <= e.clock.now {
			r.postponeEntries()
			postponeAt = r.getPostponeTime()
		}
		e.postponement.nextDueAt = min(e.postponement.nextDueAt, postponeAt)
		return postponeAt >= e.nextTickAt
	})
}

// getPostponementInterval returns the time between two promises of one postponement. The last promise outlasts the stall
// by up to that much more, and reads wait for it if the other voters have released the entry on time.
func (e *Engine) getPostponementInterval() time.Duration { return e.timing.GetRenewalInterval() / 2 }

// postponeEntries promises a time that the next promise reaches the farthest holder before.
func (r *replica) postponeEntries() {
	e := r.engine
	r.postponedAt = e.clock.now
	r.raisePromiseTime(e.grants.maxHolderRoundTrip/2 + e.getPostponementInterval() + e.timing.GetRenewalInterval()/2)
}

// prepareFirstRelease precedes a release that this voter has not heard of. With one voter down, two promises that allow
// an entry and two that do not make reads wait. The others postpone until they hear of this release, so its time matches theirs.
func (r *replica) prepareFirstRelease() {
	e := r.engine
	if r.postponedAt == 0 || e.clock.now.Sub(r.postponedAt) > 2*e.timing.GetRenewalInterval() || e.getFailoverAge() > e.timing.Period/2 {
		return
	}
	// Other voters may not have postponed an entry that has only just become overdue.
	if first, _ := r.findFirstUnreleased(); first.VisibleAt != 0 && time.Duration(first.VisibleAt-e.clock.wall.Latest) < e.grants.maxHolderRoundTrip/4 {
		r.raisePromiseTime(e.grants.maxHolderRoundTrip + e.timing.GetRenewalInterval())
	}
}

func (r *replica) raisePromiseTime(duration time.Duration) {
	e, horizon := r.engine, lease.GetHorizon(r.engine.timing.GetLimitedPeriod())
	duration = e.options.PolicyOverride.ApplyToDuration(duration, 4*horizon)
	if r.promiser.Postpone(&r.state, e.self.id, e.processID, e.clock.wall.Latest+int64(duration), horizon, &e.clock.reading, e.clock.wall) {
		e.counters.PostponementCount++
		r.broadcastRelease(true)
	}
}
