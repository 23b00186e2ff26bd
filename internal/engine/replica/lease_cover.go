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

// announceEntries sends the intents of scheduled entries at once only from the leader, whose copies arrive first.
// It visits each subscriber once for all entries, except for a roster entry, whose intent depends on the holder.
func (v *voter) announceEntries(entries []*rangelog.Entry) {
	r := v.replica
	var scratch [512]byte
	records, isUrgent := scratch[:0], v.role != consensus.Follower
	for length := 0; len(entries) > 0; entries = entries[length:] {
		first := entries[0]
		if first.VisibleAt != 0 {
			r.fedIndex = 0
		}
		if length = 1; r.engine.cluster.SupportsIntentRuns() {
			length = max(message.CountIntentRun(entries), 1)
		}
		switch isUrgent = isUrgent || first.MayBeVisible(r.engine.clock.wall); {
		case length > 1:
			records = message.AppendIntentRun(records, r.id, entries[:length])
		case first.Kind != rangelog.RosterEntry:
			records = message.AppendIntent(records, r.id, first, 0, 0)
		default:
			for index := range r.subscribers {
				s := r.subscribers[index].stream
				s.state.Records = message.AppendIntent(append(s.state.Records, records...), r.id, first, s.state.Grantee.Node, s.state.Grantee.Process)
			}
			records = records[:0]
		}
	}
	r.broadcastBytes(records, isUrgent)
}
