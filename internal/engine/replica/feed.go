package replica

import (
	"math"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

// maxFlowWindow is below the size at which the transport drops a channel's queue.
const maxFlowWindow = 60 << 20

// minEagerFeedBytes is the size from which a longer wait would save little of a feed message's cost.
const minEagerFeedBytes = 32 << 10

// maxFeedMessageBytes keeps a holder's outbox in the processor's cache, and from growing when its backlog is sent.
const maxFeedMessageBytes = 96 << 10

// feedSender sends the committed entries of all ranges that one holder follows.
type feedSender struct {
	followCount int
	// relayedRangeCount counts the ranges that the holder follows here although this node is not their voter.
	relayedRangeCount int
	window            policy.FlowWindow
	// offsetLimit is the offset up to which the transport's queue stays short. Entries that wait here can go to another source.
	offsetLimit uint64
	flushDueAt  flushTime
	// heldReplicas wait, in order, for capacity in the window.
	heldReplicas []*replica
	// completeAt is the holder's time of the last request at whose arrival no feed was held.
	completeAt clock.Instant
}

func getFeedCost(sent *rangelog.Entry) uint64 { return uint64(len(sent.Data)) + 64 }

// hasWindowCapacity reports whether a feed or snapshot window permits more bytes. The windows of one kind share an eighth of the memory.
// The backlog of an excluded holder stays here. On its link or in its engine, the replies to the commands that it forwards would wait behind it.
func (e *Engine) hasWindowCapacity(s *voterStream, window *policy.FlowWindow) bool {
	maxSize := uint64(min(e.options.MemoryBytes/8/int64(max(e.grants.followerCount, 4)), maxFlowWindow))
	// The estimate of a round trip follows a rise only after seconds, so the window of a distant holder would collapse.
	if s.exclusion.IsExcluded() && s.exclusion.Cause != policy.LongRoundTrip {
		maxSize = min(maxSize, window.GetSizeForDelay(e.getConfirmationDelay(s)+s.load.steal.StallDuration+e.timing.GetSilenceTimeout()))
	}
	return window.HasCapacity(maxSize)
}

func (e *Engine) hasFeedCapacity(s *voterStream) bool {
	return s.feed.window.SentBytes < s.feed.offsetLimit && e.hasWindowCapacity(s, &s.feed.window)
}

// confirmBytes reports whether total exceeds the confirmed byte offset.
func (e *Engine) confirmBytes(s *voterStream, window *policy.FlowWindow, total uint64) bool {
	return window.ConfirmBytes(e.clock.now, total, e.getConfirmationDelay(s))
}

// getConfirmationDelay includes the wait for the holder's next renewal.
func (e *Engine) getConfirmationDelay(s *voterStream) time.Duration {
	return s.roundTrip + e.timing.GetRenewalInterval()
}

// getFeedOutbox returns the buffer of the next feed message to a holder, after its header.
func (e *Engine) getFeedOutbox(s *voterStream) *[]byte {
	if len(s.peer.outbox[transport.FeedChannel]) >= maxFeedMessageBytes && s.peer != e.self {
		e.sendOutbox(s.peer, transport.FeedChannel)
	}
	outbox := e.getOutbox(s.peer, transport.FeedChannel)
	if len(*outbox) == 0 {
		*outbox = message.FeedHeader{Token: s.state.GetToken(), Offset: s.feed.window.SentBytes, CompleteAt: s.feed.completeAt}.AppendTo(*outbox)
	}
	return outbox
}

// resumeFeeds continues the held feeds as far as the window allows.
func (e *Engine) resumeFeeds(s *voterStream, confirmedOffset uint64) {
	e.confirmBytes(s, &s.feed.window, confirmedOffset)
	room := int(s.feed.window.GetSize()*2/3) - e.options.Network.GetQueuedBytes(s.peer.id, transport.FeedChannel)
	s.feed.offsetLimit = s.feed.window.SentBytes + uint64(max(room, 0))
	for len(s.feed.heldReplicas) > 0 && e.hasFeedCapacity(s) {
		r := s.feed.heldReplicas[0]
		s.feed.heldReplicas = s.feed.heldReplicas[1:]
		if holder := r.findSubscriber(s.peer.id); holder != nil && holder.isFeedHeld {
			holder.isFeedHeld = false
			r.pushFeed(holder)
		}
		if cursor := r.findRelayCursor(s); cursor != nil && cursor.isHeld {
			cursor.isHeld = false
			r.relayEntries()
		}
	}
	if len(s.feed.heldReplicas) > 0 {
		e.getFeedOutbox(s) // If the last messages were lost, only a header makes the holder confirm their offset.
	}
}

// feedCursor is a voter's position in the committed entries that it sends to one holder.
type feedCursor struct {
	state          feedState
	term           uint64 // Of the end of the holder's log when it asked.
	index          uint64 // The last entry that the holder has or was sent.
	storedIndex    uint64 // The holder's store has every write up to this index.
	acceptedBallot lineage.Ballot
	// uncommitted is the last entry that the holder got before its commit. It has the earlier ones of that term too.
	uncommitted storage.Position
}

type feedState uint8

const (
	feedStopped feedState = iota
	feedRequested
	feedStreaming
	feedAwaitingSnapshot
)

func (r *replica) startFeed(holder *subscriber, follow message.Follow) {
	if holder.feed.state == feedStopped {
		holder.stream.feed.followCount++
	}
	holder.feed = feedCursor{state: feedRequested, term: follow.Committed.Term, index: follow.Committed.Index, storedIndex: follow.StoredIndex, acceptedBallot: follow.AcceptedBallot}
	holder.feed.uncommitted = storage.Position{Term: follow.Committed.Term, Index: follow.Committed.Index + follow.UncommittedCount}
	if r.voter == nil || !r.state.IsLoaded {
		r.fedIndex = 0
	}
	if r.isVoting() && follow.Committed.IsBefore(holder.report.Position) && !r.isDivergent(holder) {
		r.voter.commitReportedPosition(holder.report.Position)
	}
	if r.voter != nil {
		r.pushFeed(holder)
	}
}

func (s *subscriber) stopFeed() {
	if s.feed.state != feedStopped {
		s.stream.feed.followCount--
	}
	s.feed = feedCursor{}
}

// pushFeeds sends the committed entries that followers lack.
func (r *replica) pushFeeds() {
	r.fedIndex = r.state.Log.GetLastIndex()
	var buffer [16]*subscriber
	followers := buffer[:0]
	for index := range r.subscribers {
		if holder := &r.subscribers[index]; holder.stream.feed.followCount > 0 {
			cpucache.Prefetch(holder.subscriberCopy)
			followers = append(followers, holder)
		}
	}
	for _, holder := range followers {
		r.pushFeed(holder)
	}
}

func (r *replica) pushFeed(holder *subscriber) {
	cursor := &holder.feed
	if cursor.state == feedStopped || holder.isFeedHeld {
		return
	}
	if !r.state.IsLoaded || !r.state.IsCopyInEpoch() || cursor.state == feedRequested && !r.verifyFollower(holder) {
		return
	}
	if cursor.state == feedAwaitingSnapshot || cursor.index > r.state.Log.GetLastIndex() {
		return
	}
	if cursor.index < r.state.Log.Base.Index {
		if cursor.state == feedRequested {
			cursor.state = feedAwaitingSnapshot
			r.queueSnapshot(holder.stream, cursor.storedIndex != 0)
		} else {
			holder.stopFeed() // The holder asks again, with its current stored index.
		}
		return
	}
	for cursor.index < r.state.Log.GetLastIndex() {
		next := r.state.Log.GetEntry(cursor.index + 1)
		cursor.state = feedStreaming
		if next.Term != cursor.uncommitted.Term || next.Index > cursor.uncommitted.Index {
			outbox := r.reserveFeed(holder, next)
			if outbox == nil {
				return
			}
			*outbox = message.FeedEntry{Entry: next, PrecedingTerm: r.state.Log.GetPosition(cursor.index).Term}.AppendTo(*outbox, r.id)
		}
		cursor.index++
	}
	r.pushUncommitted(holder)
}

// reserveFeed returns the buffer to which the caller appends next. If the window is full, it holds the feed and returns nil.
func (r *replica) reserveFeed(holder *subscriber, next *rangelog.Entry) *[]byte {
	e, s := r.engine, holder.stream
	if !e.hasFeedCapacity(s) {
		holder.isFeedHeld, s.feed.heldReplicas = true, append(s.feed.heldReplicas, r)
		return nil
	}
	e.requireArrival(&s.feed.flushDueAt, e.getRequiredArrivalTime(next.Schedule, deliveryShare, e.grants.maxHolderRoundTrip), s.roundTrip)
	outbox := e.getFeedOutbox(s)
	s.feed.window.SentBytes += getFeedCost(next)
	return outbox
}

// updateRoundedFeedLoad returns the feed load for the holders' choice of source. Without hysteresis, the load would settle where it
// is rounded up, and each range that leaves would let one other enter: an exchange that takes seconds for every range.
func (e *Engine) updateRoundedFeedLoad() uint64 {
	const hysteresis = 0.125
	if math.Abs(e.grants.feedLoad-float64(e.grants.roundedFeedLoad)) > 0.5+hysteresis {
		e.grants.roundedFeedLoad = uint64(math.Round(e.grants.feedLoad))
	}
	return e.grants.roundedFeedLoad
}
