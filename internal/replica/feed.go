package replica

import (
	"cmp"
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/storage"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

// maxFeedBacklog is the number of unsent feed bytes for one holder at which its cursors pause.
const maxFeedBacklog = 8 << 20

// feedCursor is a voter's position in the committed entries that it sends to one holder.
type feedCursor struct {
	state       feedState
	term        uint64 // Of the end of the holder's log when it asked.
	index       uint64 // The last entry that the holder has or was sent.
	storedIndex uint64 // The holder's store has every write up to this index.
}

type feedState uint8

const (
	feedStopped feedState = iota
	feedRequested
	feedStreaming
	feedAwaitingSnapshot
)

func (r *replica) startFeed(holder *subscriber, committed storage.Position, storedIndex uint64) {
	if holder.feed.state == feedStopped {
		holder.stream.followCount++
	}
	holder.feed = feedCursor{state: feedRequested, term: committed.Term, index: committed.Index, storedIndex: storedIndex}
	if r.voter != nil && r.pushFeed(holder) {
		r.holdFeed()
	} else if r.voter == nil || !r.isLoaded {
		r.fedIndex = 0
	}
}

// holdFeed makes the next review try again.
func (r *replica) holdFeed() {
	r.fedIndex = 0
	r.activate()
}

func (s *subscriber) stopFeed() {
	if s.feed.state != feedStopped {
		s.stream.followCount--
	}
	s.feed = feedCursor{}
}

// pushFeeds sends the committed entries that followers lack.
func (r *replica) pushFeeds() {
	r.fedIndex = r.log.getLastIndex()
	for index := range r.subscribers {
		if holder := &r.subscribers[index]; holder.feed.state != feedStopped && r.pushFeed(holder) {
			r.holdFeed()
		}
	}
}

func (r *replica) pushFeed(holder *subscriber) (hasBacklog bool) {
	e, cursor := r.engine, &holder.feed
	if cursor.state == feedRequested && !r.verifyEpoch(cursor) {
		return r.isLoaded
	}
	if !r.isLoaded || cursor.state == feedAwaitingSnapshot || cursor.index >= r.log.getLastIndex() {
		return false
	}
	if cursor.index < r.log.base.Index {
		if cursor.state == feedRequested {
			cursor.state = feedAwaitingSnapshot
			r.queueSnapshot(holder.stream)
		} else {
			holder.stopFeed() // The holder asks again, with its current stored index.
		}
		return false
	}
	cursor.state = feedStreaming
	p := holder.stream.peer
	for _, next := range r.log.getEntriesAfter(cursor.index) {
		// The queue can only have grown when the outbox was sent.
		outbox := e.getOutbox(p, transport.FeedChannel)
		if len(*outbox) == 0 && e.options.Network.GetQueuedBytes(p.id, transport.FeedChannel) > maxFeedBacklog {
			return true
		}
		*outbox = appendEntry(wire.AppendUvarints(*outbox, uint64(r.id), next.Term-r.log.getPosition(cursor.index).Term), next)
		cursor.index++
	}
	return false
}

// feedFollower is a holder's choice of the voter that sends it committed entries.
type feedFollower struct {
	source *peer // This node itself while its own Raft log is the source.
	// sourceRank skips that many of the best sources, because they were overdue until rankChangedAt.
	sourceRank        int
	rankChangedAt     clock.Instant
	followedAt        clock.Instant
	lastProgressAt    clock.Instant
	behindIndex       uint64 // The released index at behindSince, which the log has not reached.
	behindSince       clock.Instant
	isSnapshotPending bool
	install           *snapshotInstall
}

func (e *Engine) receiveFeed(from *peer, reader *wire.Reader) {
	from.lastFeedAt = e.now
	for reader.HasMore() {
		r, termIncrease, next := e.readReplica(reader), reader.ReadUvarint(), readEntry(reader)
		if next != nil {
			r.observeEpoch(getEpoch(next.Term))
		}
		if next == nil || !r.canExtendLog() || !r.isCurrentEpoch(from) || !r.mayFollow(next.Position) {
			continue
		}
		// As in Raft, an entry extends only the log that ends at its predecessor. Epochs make logs differ.
		if last := r.log.getLast(); last == (storage.Position{Term: next.Term - termIncrease, Index: next.Index - 1}) {
			r.appendCommitted(next)
		} else if next.Index > last.Index && from == r.source && e.now.Sub(r.followedAt) > e.getFeedTimeout(from) && !r.isFeedQueued() {
			r.followSource()
		}
	}
}

// isFeedQueued reports whether the missing entries are probably queued behind other ranges' entries, because this node
// is short of CPU and the source still delivers. Another request would then queue a second copy, and reading the
// copies would keep the node short of CPU. A range that makes no progress for five lease periods asks again anyway.
func (r *replica) isFeedQueued() bool {
	e := r.engine
	return e.shortOfCPUShare > 0.5 && r.source != nil && r.source != e.self && r.findLink(r.source) != nil &&
		e.now.Sub(r.source.lastFeedAt) < e.timing.Period && e.now.Sub(max(r.lastProgressAt, r.followedAt)) < 5*e.timing.Period
}

func (e *Engine) getFeedTimeout(source *peer) time.Duration {
	return source.roundTrip.GetEstimate() + e.timing.GetSilenceTimeout()
}

func (r *replica) followSource() {
	r.followedAt, r.isSnapshotPending = r.engine.now, false
	if r.source != nil && r.source != r.engine.self {
		committed := r.log.getLast()
		r.writeHolderRecord(r.source, followRecord, committed.Term, committed.Index, r.visible.Index, r.epoch)
	}
}

func (r *replica) forgetSource(p *peer) {
	if r.source == p {
		r.source, r.isSnapshotPending = nil, false
		r.requestReroute()
	}
}

// canFeedItself reports whether this node's Raft log continues its committed log, and is being extended.
func (r *replica) canFeedItself() bool {
	return r.isVoting() && r.isLoaded && r.log.getLastIndex() >= r.voter.log.base.Index && !r.voter.isCutOffFromLeader()
}

// getSourceCost orders the feed sources of a range: by health, then by distance, with a penalty for load and a
// bonus for the current source, so that near ties neither pile up on one voter nor oscillate.
func (r *replica) getSourceCost(p *peer) time.Duration {
	cost := p.roundTrip.GetEstimate() + time.Duration(p.followerCount)*time.Millisecond
	if p.health >= impaired || !r.isCoveredBy(p) {
		cost += time.Minute
	}
	if p == r.source {
		cost -= 15 * time.Millisecond
	}
	return cost
}

func (r *replica) chooseSource() {
	e := r.engine
	if r.isSnapshotPending && r.source.isLive || r.isFeedQueued() && !r.canFeedItself() {
		return
	}
	candidates := make([]*peer, 0, 2*maxVoterCount)
	for index := range r.links {
		if p := r.links[index].peer; p != e.self && p.isResponsive() {
			candidates = append(candidates, p)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *peer) int { return cmp.Compare(r.getSourceCost(a), r.getSourceCost(b)) })
	if r.canFeedItself() {
		candidates = slices.Insert(candidates, 0, e.self)
	}
	var source *peer
	if len(candidates) > 0 {
		source = candidates[r.sourceRank%len(candidates)]
	}
	if source != r.source {
		if r.source != nil && r.source != e.self {
			r.writeHolderRecord(r.source, unfollowRecord)
			if r.install != nil && !r.install.isComplete {
				r.abortInstall()
			}
		}
		r.source = source
		r.followSource()
	}
}

// getFeedLag returns how long the oldest released entry has been missing from the committed log.
func (r *replica) getFeedLag() time.Duration {
	if r.behindSince == 0 || r.isLoaded && r.isVerified() && r.log.getLastIndex() >= r.behindIndex {
		return 0
	}
	return r.engine.now.Sub(r.behindSince)
}

// reviewFeed changes the source of a log that is behind and does not advance.
func (r *replica) reviewFeed() (isBehind bool) {
	e := r.engine
	if len(r.intents) > 0 && e.now.Sub(r.intents[0].seenAt) > maxIntentAge {
		r.discardIntents()
	}
	if len(r.links) == 0 || r.isLoaded && r.isVerified() && r.releasedIndex <= r.log.getLastIndex() {
		r.behindSince = 0
		if r.sourceRank != 0 && e.now.Sub(r.rankChangedAt) > 5*e.timing.Period {
			r.sourceRank = 0
			r.chooseSource()
		}
		return false
	}
	if r.getFeedLag() == 0 {
		r.behindSince, r.behindIndex = e.now, r.releasedIndex
	}
	if r.isSnapshotPending && e.now.Sub(max(r.followedAt, r.source.lastChunkAt)) > 5*e.timing.Period {
		if r.install != nil && !r.install.isComplete {
			r.abortInstall()
		}
		r.isSnapshotPending = false // The source sends no snapshot of any range, so the request was lost.
	}
	if r.source == nil || r.isSnapshotPending || r.install != nil || r.isLoaded && !r.canExtendLog() {
		return true
	}
	if r.isLoaded {
		e.nextFeedLag = max(e.nextFeedLag, r.getFeedLag())
	}
	if r.isFeedQueued() {
		return true
	}
	// A source that is busy with other ranges gets longer, since a second source would only add traffic.
	stalledFor, timeout := e.now.Sub(max(r.behindSince, r.lastProgressAt, r.followedAt)), e.getFeedTimeout(r.source)
	maxStall := e.timing.Period
	if r.source.isCongested {
		maxStall *= 3
	}
	if stalledFor > timeout && e.now.Sub(r.source.lastFeedAt) > timeout && !r.source.isCongested || stalledFor > maxStall {
		previous := r.source
		r.sourceRank, r.rankChangedAt = r.sourceRank+1, e.now
		if r.chooseSource(); r.source == previous {
			r.followSource()
		}
	}
	return true
}
