package replica

import (
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// coverSubscriber starts to cover the range on a stream: a released base, then every intent above it (rule R1).
// The holder counts the grants only if this voter has verified that its history has the holder's copy (rule R8).
func (v *voter) coverSubscriber(holder *subscriber) {
	r, s := v.replica, holder.stream
	base, entries := lease.BuildCover(&r.state, &v.log.Log)
	holder.isPrefixVerified = holder.isPrefixVerified || v.containsHolderPosition(holder.report.Position)
	if !holder.isPrefixVerified {
		holder.isCopyChecked, r.hasUncheckedCopy = false, true
	}
	r.writePromise(s, base, message.Cover{Base: base, Epoch: v.epoch, IsPrefixVerified: holder.isPrefixVerified, Ballot: r.epochs.ancestry.GetBallot()})
	for _, announced := range entries {
		s.state.Records = message.AppendIntent(s.state.Records, r.id, announced, s.state.Grantee.Node, s.state.Grantee.Process)
	}
	if v.leaderPeer != nil {
		r.writeVoterRecord(s, message.Leader{Term: v.election.roleTerm, Node: v.leaderPeer.id})
	}
}

func (v *voter) getReleasedIndex() uint64 {
	return lease.GetWatermark(&v.replica.state, &v.log.Log)
}

func (v *voter) getReleasedTerm() uint64 {
	return lease.GetWatermarkTerm(&v.replica.state, &v.log.Log)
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
	isUrgent := v.role != consensus.Follower || announced.MayBeVisible(r.engine.clock.wall)
	if announced.Kind != rangelog.RosterEntry {
		var scratch [64]byte
		r.broadcastBytes(message.AppendIntent(scratch[:0], r.id, announced, 0, 0), isUrgent)
		return
	}
	for index := range r.subscribers {
		s := r.subscribers[index].stream
		s.state.Records = message.AppendIntent(s.state.Records, r.id, announced, s.state.Grantee.Node, s.state.Grantee.Process)
	}
	r.broadcastBytes(nil, isUrgent)
}
