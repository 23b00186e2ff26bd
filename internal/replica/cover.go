package replica

import (
	"leasekv/internal/core/consensus"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/message"
)

// coverSubscriber starts to cover the range on a stream: a released base, then every intent above it (rule R1).
// The holder counts the grants only if this voter vouches that its history has the holder's copy (rule R8).
func (v *voter) coverSubscriber(holder *subscriber) {
	r, s := v.replica, holder.stream
	base := v.getReleasedIndex()
	holder.isPrefixVerified = holder.isPrefixVerified || v.canVouchFor(holder.report.Position)
	if !holder.isPrefixVerified {
		holder.isCopyChecked, r.hasUncheckedCopy = false, true
	}
	r.writePromise(s, base, message.Cover{Base: base, Epoch: v.epoch, IsPrefixVerified: holder.isPrefixVerified, Ballot: r.ancestry.GetBallot()})
	for _, announced := range v.log.GetEntriesAfter(base) {
		s.Records = message.AppendIntent(s.Records, r.id, announced, s.Grantee.Node, s.Grantee.Process)
	}
	if v.leaderPeer != nil {
		r.writeVoterRecord(s, message.Leader{Term: v.roleTerm, Node: v.leaderPeer.id})
	}
}

// getReleasedIndex returns the watermark that this voter announces. It omits what the voter has only heard of, which
// could otherwise circulate for ever after a rollback (rule R8). It includes the base of the Raft log, which a voter
// that has lost its store knows of nowhere else.
func (v *voter) getReleasedIndex() uint64 {
	r := v.replica
	return max(min(r.ReleasedIndex, r.Log.GetLastIndex()), v.log.Base.Index)
}

// getReleasedTerm returns the term of the entry at getReleasedIndex.
func (v *voter) getReleasedTerm() uint64 {
	if index := v.getReleasedIndex(); index != v.log.Base.Index {
		return v.replica.Log.GetPosition(index).Term
	}
	return v.log.Base.Term
}

func (v *voter) coverSubscribers() {
	for index := range v.replica.subscribers {
		v.coverSubscriber(&v.replica.subscribers[index])
	}
}

// announceEntry sends the intent of a scheduled entry at once only from the leader, whose copy arrives first.
func (v *voter) announceEntry(announced *rangelog.Entry) {
	r := v.replica
	if announced.VisibleAt != 0 {
		r.fedIndex = 0
	}
	isUrgent := v.role != consensus.Follower || announced.MayBeVisible(r.engine.wall)
	if announced.Kind != rangelog.RosterEntry {
		var scratch [64]byte
		r.broadcastBytes(message.AppendIntent(scratch[:0], r.id, announced, 0, 0), isUrgent)
		return
	}
	for index := range r.subscribers {
		s := r.subscribers[index].stream
		s.Records = message.AppendIntent(s.Records, r.id, announced, s.Grantee.Node, s.Grantee.Process)
	}
	r.broadcastBytes(nil, isUrgent)
}
