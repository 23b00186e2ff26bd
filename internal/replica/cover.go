package replica

import "go.etcd.io/raft/v3"

// coverSubscriber starts to cover the range on a stream: a released base, then every intent above it (rule R1).
func (v *voter) coverSubscriber(s *voterStream) {
	r := v.replica
	base := max(r.releasedIndex, v.log.base.Index)
	announcedBase := base
	if !r.isVerified() {
		// A lease needs an entry of the epoch, which follows every entry that the epoch has kept.
		if base, announcedBase = v.log.base.Index, 0; getEpoch(v.log.base.Term) == r.epoch {
			announcedBase = base
		}
	}
	r.writeVoterRecord(s, coverRecord, announcedBase, getEpoch(v.getTerm()))
	for _, announced := range v.log.getEntriesAfter(base) {
		s.records = appendIntent(s.records, r.id, announced, s.grantee)
	}
	if v.leaderPeer != nil {
		r.writeVoterRecord(s, leaderRecord, v.roleTerm, uint64(v.leaderPeer.id))
	}
}

func (v *voter) coverSubscribers() {
	for index := range v.replica.subscribers {
		v.coverSubscriber(v.replica.subscribers[index].stream)
	}
}

// announceEntry sends the intent of a scheduled entry at once only from the leader, whose copy arrives first.
func (v *voter) announceEntry(announced *entry) {
	r := v.replica
	isUrgent := v.role != raft.StateFollower || announced.mayBeVisible(r.engine.wall)
	if announced.kind != rosterEntry {
		var scratch [64]byte
		r.broadcastBytes(appendIntent(scratch[:0], r.id, announced, nil), isUrgent)
		return
	}
	for index := range r.subscribers {
		s := r.subscribers[index].stream
		s.records = appendIntent(s.records, r.id, announced, s.grantee)
	}
	r.broadcastBytes(nil, isUrgent)
}
