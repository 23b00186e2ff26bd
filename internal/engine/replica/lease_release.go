package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

// broadcastDurableAck tells every voter, so that each commits and releases without the leader's relay.
func (v *voter) broadcastDurableAck(position storage.Position) {
	e := v.replica.engine
	for _, id := range v.appliedVoters {
		p := e.getPeer(id)
		outbox := e.getOutbox(p, transport.RaftChannel)
		if p.grantAgesBatch != e.logWriter.GetFinishedBatchCount() || len(*outbox) == 0 {
			p.grantAgesBatch = e.logWriter.GetFinishedBatchCount()
			*outbox = message.GrantAges(e.grants.grantor.ListGrantAges(&e.clock.reading, 2*e.timing.GetRenewalInterval())).AppendTo(*outbox)
		}
		*outbox = message.Durable(position).AppendTo(*outbox, v.replica.id)
	}
}

// recordDurableAck requests a step only if ack may commit an entry, or hasten the expiry of a holder.
func (v *voter) recordDurableAck(ack lease.DurableAck) {
	r := v.replica
	if ack.Index > r.state.ReleasedIndex || ack.Index > r.state.Log.GetLastIndex() {
		v.releaseTracker.AddAck(ack)
		if len(ack.GrantAges) > 0 || ack.Index > r.state.Log.GetLastIndex() && v.releaseTracker.MayCommit(&r.state, ack.Term) {
			v.requestStep()
		}
	}
}

// advanceCommit extends the committed log from the Raft log: to Raft's commit index, and then as far as the
// durable acknowledgements prove (rule R3).
func (v *voter) advanceCommit() {
	r := v.replica
	if !r.state.IsLoaded || r.state.Log.GetLastIndex() >= v.log.GetLastIndex() || !v.log.HasPosition(r.state.Log.GetLast()) {
		return
	}
	v.commitThrough(v.log.HardState.Commit)
	v.commitThrough(v.releaseTracker.FindCommitIndex(&r.state, &v.log.Log))
}

// commitReportedPosition extends the committed log to the position of a follower's interrupted snapshot, which is committed.
// verifyFollower waits for that position, and Raft cannot commit it again if the majority needs that follower.
func (v *voter) commitReportedPosition(position storage.Position) {
	if v.log.HasPosition(position) && v.log.HasPosition(v.replica.state.Log.GetLast()) {
		v.commitThrough(position.Index)
	}
}

func (v *voter) commitThrough(index uint64) {
	r := v.replica
	for r.state.Log.GetLastIndex() < index && r.canExtendLog() {
		r.appendCommitted(v.log.GetEntry(r.state.Log.GetLastIndex() + 1))
	}
}

// advanceRelease implements rule R3.
func (v *voter) advanceRelease() {
	r, e := v.replica, v.replica.engine
	releasedIndex, blockerExpiresAt := v.releaseTracker.FindReleasedIndex(&r.state, e.clock.reading, r.getAcknowledgements)
	if releasedIndex > r.state.ReleasedIndex {
		r.prepareFirstRelease()
	}
	r.raiseReleasedIndex(releasedIndex)
	if releasedIndex < r.state.Log.GetLastIndex() {
		// The wait may end without a message.
		v.blockerExpiresAt = blockerExpiresAt
		r.scheduleTick()
		if v.isExpiryNear() {
			v.requestStep()
		}
	}
	v.releaseTracker.PruneAcks(min(r.state.ReleasedIndex, r.state.Log.GetLastIndex()), e.clock.now.Add(-2*e.timing.Period))
}

// getAcknowledgements returns those of the holder's node, which may run another process by now.
func (r *replica) getAcknowledgements(holder rangelog.Member, rosterIndex int) (acknowledged lease.Acknowledgements) {
	if subscription := r.findSubscriberNear(holder.Node, &rosterIndex); subscription != nil {
		acknowledged = subscription.acknowledged
	}
	if acknowledged.Process != holder.Process {
		r.engine.grants.grantor.TrackGrantee(holder.Node, holder.Process, r.engine.clock.now) // Its silence is reported from now on.
	}
	return acknowledged
}

// announceRelease sends the watermark to every holder, since each needs those of half of the voters.
func (v *voter) announceRelease() {
	r, e := v.replica, v.replica.engine
	var first rangelog.Schedule
	if index := r.announcedRelease + 1; index > v.log.Base.Index && index <= v.log.GetLastIndex() {
		first = v.log.GetEntry(index).Schedule
	}
	r.announcedRelease = v.getReleasedIndex()
	r.broadcastRelease(first.MayBeVisible(e.clock.wall))
	if first.VisibleAt != 0 && r.leaderHint != nil && e.clock.wall.IsBounded() {
		r.leaderHint.releaseDelay.AddSample(first.GetProposalTime(), time.Duration(e.clock.wall.Latest-first.GetProposalTime()))
	}
	arrivalAt := e.getRequiredArrivalTime(first, r.getMargins().ReleaseShare, e.grants.maxHolderRoundTrip)
	for index := range r.subscribers {
		if holder := &r.subscribers[index]; holder.flags&message.IsVoterFlag != 0 {
			e.requireArrival(&holder.stream.flushDueAt, 0, 0) // One that lacks an acknowledgement postpones until it has this.
		} else {
			e.requireArrival(&holder.stream.flushDueAt, arrivalAt, holder.stream.roundTrip)
		}
	}
}

func (v *voter) isExpiryNear() bool {
	e := v.replica.engine
	return v.blockerExpiresAt.Sub(e.clock.now) <= e.timing.GetRenewalInterval()
}
