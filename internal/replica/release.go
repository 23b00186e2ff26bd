package replica

import (
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/lease"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

// durableAck says that a voter, while in the position's term, had its log up to that position durably. It had
// announced those entries before receivedAt, so its later grants carry their intents.
type durableAck struct {
	storage.Position
	voter      topology.NodeID
	receivedAt clock.Instant
	silences   []silence
}

// getGrantAge returns a lower bound of the time since the voter last granted to process without the intents.
func (a *durableAck) getGrantAge(now clock.Reading, process ProcessID) time.Duration {
	for _, s := range a.silences {
		if s.process == process {
			return now.GetMinAge(a.receivedAt) + s.age
		}
	}
	return now.GetMinAge(a.receivedAt)
}

// broadcastDurableAck tells every voter, so that each commits and releases without the leader's relay.
func (v *voter) broadcastDurableAck(position storage.Position) {
	e := v.replica.engine
	for _, id := range v.appliedVoters {
		p := e.getPeer(id)
		outbox := e.getOutbox(p, transport.RaftChannel)
		if p.silenceBatch != e.logBatchNumber || len(*outbox) == 0 {
			p.silenceBatch = e.logBatchNumber
			*outbox = wire.AppendBytes(appendRecord(*outbox, silenceRecord, v.replica.id), e.appendSilences(nil))
		}
		*outbox = appendRecord(*outbox, durableRecord, v.replica.id, position.Term, position.Index)
	}
}

func (v *voter) recordDurableAck(ack durableAck) {
	if ack.Index > v.replica.releasedIndex || ack.Index > v.replica.log.getLastIndex() {
		v.durableAcks = append(v.durableAcks, ack)
		v.requestStep()
	}
}

// findMajorityIndex returns the highest index that acknowledgements of term from a majority of voters reach,
// counting those that isCounted accepts.
func (v *voter) findMajorityIndex(voters []topology.NodeID, term uint64, isCounted func(*durableAck) bool) uint64 {
	if len(v.durableAcks) < getMajority(len(voters)) {
		return 0
	}
	var indexes [maxVoterCount]uint64
	for ackIndex := len(v.durableAcks) - 1; ackIndex >= 0; ackIndex-- {
		ack := &v.durableAcks[ackIndex]
		if slot := slices.Index(voters, ack.voter); slot >= 0 && ack.Term == term && ack.Index > indexes[slot] && isCounted(ack) {
			indexes[slot] = ack.Index
		}
	}
	slices.Sort(indexes[:len(voters)])
	return indexes[len(voters)-getMajority(len(voters))]
}

// advanceCommit extends the committed log from the Raft log: to Raft's commit index, and then as far as the
// durable acknowledgements prove (rule R3).
func (v *voter) advanceCommit() {
	r := v.replica
	if !r.isLoaded || r.log.getLastIndex() >= v.log.getLastIndex() || !v.log.hasPosition(r.log.getLast()) {
		return
	}
	v.commitThrough(v.log.hardState.Commit)
	committedIndex, term := r.log.getLastIndex(), v.log.getLast().Term
	index := min(v.log.getLastIndex(), v.findMajorityIndex(r.getVoters(), term, func(*durableAck) bool { return true }))
	if index <= committedIndex {
		return
	}
	pending := v.log.getEntriesAfter(committedIndex)[:index-committedIndex]
	if changeIndex := slices.IndexFunc(pending, func(e *entry) bool { return e.kind == voterEntry }); changeIndex >= 0 {
		pending = pending[:changeIndex]
	}
	if len(pending) > 0 && pending[len(pending)-1].Term == term {
		v.commitThrough(committedIndex + uint64(len(pending)))
	}
}

func (v *voter) commitThrough(index uint64) {
	r := v.replica
	for r.log.getLastIndex() < index && r.canExtendLog() {
		r.appendCommitted(v.log.getEntry(r.log.getLastIndex() + 1))
	}
}

// advanceRelease implements rule R3.
func (v *voter) advanceRelease() {
	r := v.replica
	for r.isLoaded && r.releasedIndex < r.log.getLastIndex() {
		// One membership precedes every entry up to the next change.
		preceding, limit := r.getMembership(r.releasedIndex), r.log.getLastIndex()
		if preceding != r.getCommittedMembership() {
			for limit = r.releasedIndex + 1; r.getMembership(limit) == preceding; {
				limit++
			}
		}
		if limit = v.findAccountedIndex(preceding, limit); limit <= r.releasedIndex {
			v.awaitExpiry(preceding.findMember(v.blocker))
			break
		}
		r.raiseReleasedIndex(limit)
	}
	settledIndex := min(r.releasedIndex, r.log.getLastIndex())
	v.durableAcks = slices.DeleteFunc(v.durableAcks, func(ack durableAck) bool {
		return ack.Index <= settledIndex || r.engine.now.Sub(ack.receivedAt) > 2*r.engine.timing.Period
	})
}

// announceRelease sends the watermark. While there is time, only the holders that this voter feeds need it promptly:
// the others have a nearer voter.
func (v *voter) announceRelease() {
	r, e := v.replica, v.replica.engine
	var first schedule
	if index := r.announcedRelease + 1; index > v.log.base.Index && index <= v.log.getLastIndex() {
		first = v.log.getEntry(index).schedule
	}
	r.announcedRelease = r.releasedIndex
	var scratch [32]byte
	r.broadcastBytes(appendRecord(scratch[:0], releaseRecord, r.id, r.releasedIndex), first.mayBeVisible(e.wall))
	arrivalAt := e.getArrivalDeadline(first, deliveryShare, e.maxHolderRoundTrip)
	for index := range r.subscribers {
		if holder := &r.subscribers[index]; holder.feed.state != feedStopped {
			e.requireArrival(&holder.stream.deadline, arrivalAt, holder.stream.roundTrip)
		}
	}
}

// awaitExpiry arranges another evaluation for the time at which the wait for holder may end without a message.
func (v *voter) awaitExpiry(holder member) {
	r, now := v.replica, v.replica.engine.reading
	age := now.GetMinAge(r.log.getEntry(r.releasedIndex + 1).committedAt)
	for index := range v.durableAcks {
		age = max(age, v.durableAcks[index].getGrantAge(now, holder.process))
	}
	v.blockerExpiresAt = now.Elapsed.Add(holder.grantDuration - age)
	if r.activate(); v.isExpiryNear() {
		v.requestStep()
	}
}

func (v *voter) isExpiryNear() bool {
	e := v.replica.engine
	return v.blockerExpiresAt.Sub(e.now) <= e.timing.GetRenewalInterval()
}

// findAccountedIndex returns the highest index, up to limit, for which every member of the roster has
// acknowledged or expired. It starts with the holder that was last waited for, which usually still is.
func (v *voter) findAccountedIndex(preceding *membership, limit uint64) uint64 {
	r := v.replica
	first, _ := searchMembers(preceding.roster, v.blocker)
	for offset := range preceding.roster {
		rosterIndex := (first + offset) % len(preceding.roster)
		holder := preceding.roster[rosterIndex]
		index := v.getAcknowledgedIndex(holder, rosterIndex)
		if index < limit {
			index = max(index, v.getExpiredIndex(holder, preceding.voters, limit))
		}
		if index < limit {
			limit, v.blocker = index, holder.node
		}
		if limit <= r.releasedIndex {
			break
		}
	}
	return limit
}

// getAcknowledgedIndex returns an index up to which the holder knows of every committed entry.
func (v *voter) getAcknowledgedIndex(holder member, rosterIndex int) uint64 {
	r := v.replica
	subscription := r.findSubscriberNear(holder.node, &rosterIndex)
	if subscription == nil || subscription.stream.grantee.process != holder.process {
		r.engine.getGrantee(holder.node, holder.process) // Its silence is reported from now on.
		return 0
	}
	committed := r.log.getLast()
	for _, position := range [...]storage.Position{subscription.acknowledged, subscription.previous} {
		if position.Term == committed.Term || r.log.hasPosition(position) {
			return position.Index
		}
	}
	return 0
}

// getExpiredIndex returns an index up to which every lease of the holder carries the intents, or has expired.
func (v *voter) getExpiredIndex(holder member, voters []topology.NodeID, limit uint64) uint64 {
	r, now := v.replica, v.replica.engine.reading
	wait := lease.AddDriftMargin(holder.grantDuration)
	// The committed log has an entry of its last term, so acknowledgements of that term cover all of it.
	index := v.findMajorityIndex(voters, r.log.getLast().Term, func(ack *durableAck) bool {
		return ack.getGrantAge(now, holder.process) > wait
	})
	for index = max(index, r.releasedIndex); index < limit && now.GetMinAge(r.log.getEntry(index+1).committedAt) > wait; {
		index++
	}
	return index
}
