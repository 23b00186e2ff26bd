package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

// A relay is a holder that forwards the entries of its feed as they arrive, so that a value crosses the WAN into a site once.
// It sends the same records as a voter, and nothing that a lease depends on. It retains no entry for its followers: one
// that has fallen behind the relay's store gets a RelayEnd, and follows a voter. feed_relay_follower.go has the other end.

// relayCursor is a relay's position in the entries that it forwards to one follower.
type relayCursor struct {
	stream *voterStream
	// sent is the last entry that the follower has or was sent. If it is uncommitted, a later term may replace it.
	sent   storage.Position
	isHeld bool // The range is in the stream's heldReplicas.
}

// canRelayTo reports whether this node may be the relay of the range for p, and keeps up. A relay to other sites follows
// a voter, so no path has a cycle or more than two relays.
func (r *replica) canRelayTo(p *peer) bool {
	e := r.engine
	isRelay := e.findSiteRelayID(p.id, r.id) == e.self.id || r.follower.relay.peer == nil && r.findRegionalRelayID() == e.self.id && e.isPlaced(p.id, r.id)
	return isRelay && r.voter == nil && r.state.IsLoaded && r.state.IsCopyInEpoch() && r.follower.install == nil && !e.isExcluded()
}

func (r *replica) findRelayCursor(s *voterStream) *relayCursor {
	if index := slices.IndexFunc(r.relayCursors, func(cursor relayCursor) bool { return cursor.stream == s }); index >= 0 {
		return &r.relayCursors[index]
	}
	return nil
}

func (r *replica) startRelaying(s *voterStream, last storage.Position) {
	r.stopRelaying(s)
	if !r.canRelayTo(s.peer) || r.getFeedLag() > r.engine.getMaxFeedLag() {
		r.writeVoterRecord(s, message.RelayEndKind)
		return
	}
	r.relayCursors = append(r.relayCursors, relayCursor{stream: s, sent: last})
	s.feed.relayedRangeCount++
	r.relayEntries()
}

func (r *replica) stopRelaying(s *voterStream) {
	r.removeRelayCursors(func(cursor *relayCursor) bool { return cursor.stream == s })
}

func (r *replica) removeRelayCursors(isRemoved func(*relayCursor) bool) {
	for index := len(r.relayCursors) - 1; index >= 0; index-- {
		if cursor := &r.relayCursors[index]; isRemoved(cursor) {
			cursor.stream.feed.relayedRangeCount--
			r.relayCursors = slices.Delete(r.relayCursors, index, index+1)
		}
	}
}

// endRelayingUnless tells the followers that isContinued rejects to follow a voter.
func (r *replica) endRelayingUnless(isContinued func(*relayCursor) bool) {
	r.removeRelayCursors(func(cursor *relayCursor) bool {
		if isContinued(cursor) {
			return false
		}
		r.writeVoterRecord(cursor.stream, message.RelayEndKind)
		return true
	})
}

// reconcileRelaying follows a change of the configuration, the copy or this node's exclusion.
func (r *replica) reconcileRelaying() {
	r.endRelayingUnless(func(cursor *relayCursor) bool {
		return r.canRelayTo(cursor.stream.peer) && r.pushRelayedEntries(cursor)
	})
}

func (r *replica) relayEntries() { r.endRelayingUnless(r.pushRelayedEntries) }

// pushRelayedEntries sends the entries that the follower lacks. It reports false if this node cannot.
func (r *replica) pushRelayedEntries(cursor *relayCursor) bool {
	log, committed := &r.state.Log, r.state.Log.GetLast()
	if !r.state.IsLoaded || !r.state.IsCopyInEpoch() {
		return false
	}
	if cursor.isHeld || cursor.sent.Term > committed.Term {
		return true
	}
	if cursor.sent.Term < committed.Term { // The next term may have replaced the follower's last entries.
		index := min(cursor.sent.Index, committed.Index)
		for index > log.Base.Index && log.GetPosition(index).Term > cursor.sent.Term {
			index--
		}
		cursor.sent.Index = index
	}
	if cursor.sent.Index <= committed.Index && !log.HasPosition(cursor.sent) {
		return false
	}
	// Rule R8: without a lease, the committed log may be of a history that the running voters lack.
	if cursor.sent.Index < committed.Index && !r.lease.IsValid(r.engine.clock.now) {
		return false
	}
	for cursor.sent.Index < committed.Index {
		if !r.sendRelayedEntry(cursor, log.GetEntry(cursor.sent.Index+1), true) {
			return true
		}
	}
	for _, next := range r.follower.tail.GetEntriesAfter(committed, cursor.sent.Index) {
		if !r.sendRelayedEntry(cursor, next, false) {
			break
		}
	}
	return true
}

// sendRelayedEntry holds the feed and reports false if the window is full.
func (r *replica) sendRelayedEntry(cursor *relayCursor, next *rangelog.Entry, isCommitted bool) bool {
	e, s := r.engine, cursor.stream
	if !e.hasFeedCapacity(s) {
		cursor.isHeld, s.feed.heldReplicas = true, append(s.feed.heldReplicas, r)
		return false
	}
	e.requireArrival(&s.feed.flushDueAt, 0, 0)
	if outbox := e.getFeedOutbox(s); isCommitted {
		*outbox = message.FeedEntry{Entry: next, PrecedingTerm: cursor.sent.Term}.AppendTo(*outbox, r.id)
	} else {
		*outbox = message.UncommittedEntry{Entry: next}.AppendTo(*outbox, r.id)
	}
	s.feed.window.SentBytes += getFeedCost(next)
	cursor.sent, e.hasRelayOutput = next.Position, true
	e.counters.RelayedEntryCount++
	return true
}

// flushRelayedEntries ends a feed message. An entry that waited for the next flush would be lost to a stall of this node meanwhile.
func (e *Engine) flushRelayedEntries() {
	if !e.hasRelayOutput {
		return
	}
	e.hasRelayOutput = false
	for _, p := range e.peerList {
		if s := p.voterStream; s != nil && s.feed.relayedRangeCount > 0 {
			s.feed.flushDueAt = 0
			e.sendOutbox(p, transport.FeedChannel)
		}
	}
}
