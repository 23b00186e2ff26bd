package replica

import (
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

// A source sends an entry as it enters the Raft log, and the holder commits it on the watermark of any voter.
// If it sent the entry at the commit, it could fail after it has acknowledged the entry. The other voters would then
// release the entry on time, and the reads of its followers would wait for it.

// pushUncommitted sends the entries of the Raft log to a follower that has the whole committed log. It stops at a
// membership change, whose release can depend on holders that know of its commit.
func (r *replica) pushUncommitted(holder *subscriber) {
	cursor, committed := &holder.feed, r.state.Log.GetLast()
	if !r.isVoting() || !r.voter.log.HasPosition(committed) {
		return
	}
	sent := committed
	if cursor.uncommitted.Term == committed.Term {
		sent.Index = min(max(committed.Index, cursor.uncommitted.Index), r.voter.log.GetLastIndex())
	}
	for index := sent.Index + 1; index <= r.voter.log.GetLastIndex(); index++ {
		next := r.voter.log.GetEntry(index)
		if next.Term != committed.Term || next.Change != nil {
			return
		}
		outbox := r.reserveFeed(holder, next)
		if outbox == nil {
			return
		}
		*outbox = message.UncommittedEntry{Entry: next}.AppendTo(*outbox, r.id)
		cursor.state, cursor.uncommitted = feedStreaming, next.Position
	}
}

func (r *replica) receiveUncommitted(from *peer, next *rangelog.Entry) {
	switch committed := r.state.Log.GetLast(); {
	case !r.acceptsFeedEntry(next):
	case r.follower.tail.AddEntry(committed, next):
		r.commitTail(r.follower.releasedPosition)
	case next.Index <= r.follower.tail.GetLast(committed).Index:
		r.engine.counters.DuplicateEntryCount++
	default:
		r.handleFeedGap(from)
	}
}

// commitTail extends the committed log by the uncommitted entries up to proof, a committed position.
func (r *replica) commitTail(proof storage.Position) {
	if lastIndex := r.state.Log.GetLastIndex(); proof.Index > lastIndex+1 {
		r.follower.tail.PrefetchFirstEntries(proof.Index - lastIndex + 1)
	}
	for {
		next := r.follower.tail.FindCommitted(r.state.Log.GetLast(), proof)
		if next == nil {
			return
		}
		if !r.acceptsFeedEntry(next) {
			r.discardTail()
			return
		}
		r.appendCommitted(next)
	}
}

// discardTail leaves a gap in the feed, after which the holder asks for the entries again.
func (r *replica) discardTail() { r.follower.tail = lease.UncommittedTail{} }
