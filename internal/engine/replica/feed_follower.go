package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// followerPenalty is the extra round trip that a holder accepts for a source with one follower fewer.
	followerPenalty = 35 * time.Millisecond
	// sourceHysteresis exceeds followerPenalty, so that the load that a change moves is no reason to change back.
	sourceHysteresis = followerPenalty + 3*time.Millisecond
	// urgentCostDifference separates a fault of the source from its distance and load.
	urgentCostDifference = 30 * time.Second
)

// feedFollower is a holder's choice of the voter that sends it committed entries.
type feedFollower struct {
	source       *peer // This node itself while its own Raft log is the source.
	backupSource *peer // Also sends the entries, or is nil.
	relay        relayLink
	tail         lease.UncommittedTail
	// releasedPosition is the latest watermark, for the uncommitted entries that arrive after it.
	releasedPosition storage.Position
	// avoidsUntil is when no voter is avoided any longer for having stalled this range, or zero.
	avoidsUntil clock.Instant
	// nextSourceSelectionAt is when the range may leave a working source for a better one, or zero.
	nextSourceSelectionAt clock.Instant
	feedRate              float64 // In bytes per second.
	committedBytes        int
	followedAt            clock.Instant
	lastControlEntryAt    clock.Instant // The arrival of an entry that is no command.
	lastProgressAt        clock.Instant
	behindIndex           uint64 // The released index at behindSince, which the log has not reached.
	behindSince           clock.Instant
	sequence              uint64 // Orders the requests of all ranges.
	keepsSourceUntil      clock.Instant
	isSnapshotPending     bool
	install               *snapshotInstall
}

func (e *Engine) receiveFeed(from *peer, d *message.Decoder) {
	if !d.ReadNext() || d.Kind != message.FeedHeaderKind {
		return
	}
	header := d.ReadFeedHeader()
	from.lastFeedAt = e.clock.now
	e.recordArrival(from)
	for d.ReadNext() {
		switch d.Kind {
		case message.FeedEntryKind:
			if next := d.ReadFeedEntry(); d.IsValid() {
				header.Offset += getFeedCost(next.Entry)
				e.exclusion.share.countEntry(getFeedCost(next.Entry))
				r := e.getReplica(d.Range)
				r.sampleTransit(from, next.Entry)
				r.sampleRelay(from, next.Entry)
				r.receiveFeedEntry(from, next.Entry, next.PrecedingTerm)
				r.relayEntries()
			}
		case message.UncommittedEntryKind:
			if next := d.ReadUncommittedEntry(); d.IsValid() {
				header.Offset += getFeedCost(next.Entry)
				e.exclusion.share.countEntry(getFeedCost(next.Entry))
				r := e.getReplica(d.Range)
				r.sampleTransit(from, next.Entry)
				r.sampleRelay(from, next.Entry)
				r.receiveUncommitted(from, next.Entry)
				r.relayEntries()
			}
		default:
		}
	}
	e.flushRelayedEntries()
	// Entries with a stale stream token are accepted, but header.Offset and header.CompleteAt are ignored.
	if s := from.holderStream; s != nil && s.state.GetToken() == header.Token {
		if s.feedCompleteAt = header.CompleteAt; !e.exclusion.share.isYieldingToReads {
			s.feedOffset = header.Offset
		}
	}
}

func (r *replica) acceptsFeedEntry(next *rangelog.Entry) bool {
	return r.canExtendLog() && r.state.IsCopyInEpoch() && lineage.GetEpoch(next.Term) == r.state.Epoch
}

func (r *replica) receiveFeedEntry(from *peer, next *rangelog.Entry, precedingTerm uint64) {
	e := r.engine
	if next.Term < precedingTerm || next.Index == 0 {
		return
	}
	if r.commitTail(storage.Position{Index: next.Index - 1, Term: precedingTerm}); !r.acceptsFeedEntry(next) {
		return
	}
	// As in Raft, an entry extends only the log that ends at its predecessor.
	switch last := r.state.Log.GetLast(); {
	case last == storage.Position{Term: precedingTerm, Index: next.Index - 1}:
		r.appendCommitted(next)
	case next.Index <= last.Index:
		e.counters.DuplicateEntryCount++
	default:
		r.handleFeedGap(from)
	}
}

// handleFeedGap asks again, unless the source had not received the last request. Only a voter is sure to have the missing entries.
func (r *replica) handleFeedGap(from *peer) {
	r.leaveRelayIfFrom(from)
	if from == r.follower.source && from.holderStream.feedCompleteAt > r.follower.followedAt {
		r.followSource()
	}
}

func (r *replica) followSource() {
	r.reportCopy()
	r.requestFeed()
}

func (r *replica) requestFeed() {
	r.follower.followedAt, r.follower.isSnapshotPending = r.engine.clock.now, false
	r.engine.lastFollowSequence++
	r.follower.sequence = r.engine.lastFollowSequence
	needsSnapshot := !r.state.IsLoaded || r.state.Log.GetLastIndex() < r.state.ConsistentFrom.Index // checkFeedProgress then repeats the request.
	if r.follower.source != nil && r.follower.source != r.engine.self && (!needsSnapshot || !r.engine.isInstallStalled()) {
		r.writeFollow(r.follower.source)
	}
}

func (r *replica) writeFollow(source *peer) {
	committed := r.state.Log.GetLast()
	r.writeHolderRecord(source, message.Follow{
		Committed: committed, StoredIndex: r.state.Visible.Index, AcceptedBallot: r.getAcceptedBallot(),
		UncommittedCount: r.follower.tail.GetLast(committed).Index - committed.Index,
	})
}

// getFeedSource returns the voter or relay on which the range depends for its entries, or nil.
func (r *replica) getFeedSource() *peer {
	if r.follower.relay.isOnlySource {
		return r.follower.relay.peer
	}
	return r.follower.source
}

func (r *replica) forgetSource(p *peer) {
	if r.follower.backupSource == p {
		r.follower.backupSource = nil
	}
	if r.follower.source == p {
		r.follower.source, r.follower.isSnapshotPending = nil, false
		r.requestReroute()
	}
}

// canFeedItself reports whether this node's Raft log continues its committed log, and is being extended.
func (r *replica) canFeedItself() bool {
	return r.isVoting() && r.state.IsLoaded && r.state.Log.GetLastIndex() >= r.voter.log.Base.Index && !r.voter.isCutOffFromLeader() &&
		slices.Contains(r.getVoters(), r.engine.self.id)
}

// getSourceCost orders the feed sources of a range: by the time since they stalled it, by health, and then by
// distance, with a penalty for load and a bonus for the current source, so that near ties do not oscillate.
// A voter that is catching up gets no new followers, but loses those only that it stalls.
func (r *replica) getSourceCost(l *voterSubscription) time.Duration {
	e, p := r.engine, l.peer
	var cost time.Duration
	if l.avoidedUntil > e.clock.now {
		cost = time.Hour + 100*l.avoidedUntil.Sub(e.clock.now)
	}
	if p == e.self {
		return cost - 2*urgentCostDifference
	}
	if p.health >= impaired || !l.IsCovering {
		cost += time.Minute
	}
	addedRate := r.follower.feedRate
	if p == r.follower.source {
		cost, addedRate = cost-sourceHysteresis, 0
	} else if p.isCatchingUp {
		cost += urgentCostDifference / 2
	}
	if r.isPreferredSource(p) {
		return cost - 2*sourceHysteresis
	}
	if len(r.relayCursors) > 0 {
		cost += e.relays.timing.GetDetourCost(p.roundTrip.GetEstimate())
	}
	return cost + p.roundTrip.GetEstimate() + time.Duration(p.followerCount)*followerPenalty + p.feedPath.getFeedRateCost(addedRate)
}

// isPreferredSource reports whether the range follows the voter whatever its load, unless its feed has lagged. A voter of this
// site needs no WAN, and a regional relay has no time for a detour.
func (r *replica) isPreferredSource(voter *peer) bool {
	e, lastSlowFeedAt := r.engine, voter.feedPath.lastSlowFeedAt
	return e.cluster.SupportsRelays() && (e.isSameSitePeer(voter) || e.isRegionVoter(voter) && r.findRegionalRelayID() == e.self.id) &&
		(lastSlowFeedAt == 0 || e.clock.now.Sub(lastSlowFeedAt) > 2*e.timing.Period)
}

// isSourceDelivering reports whether the feed of the source still arrives, for any range.
func (r *replica) isSourceDelivering() bool {
	e := r.engine
	silence := e.clock.now.Sub(max(r.follower.source.lastFeedAt, r.follower.source.gapEndsAt))
	// A retransmission delays the feed for less time than a change to a stream whose window must grow first.
	return silence < e.getSilenceTimeout(r.follower.source)+2*r.follower.source.roundTrip.GetEstimate() || e.mayHaveInputBacklog() && silence < e.timing.Period
}

func (r *replica) chooseSource() {
	e := r.engine
	if r.follower.relay.isOnlySource || r.isAwaitingSnapshot() && r.follower.source.isLive {
		return
	}
	var best *voterSubscription
	for index := range r.voterSubscriptions {
		l := &r.voterSubscriptions[index]
		// A node that is late misjudges its peers, and a change of source makes it read entries twice.
		if l.peer == r.follower.source && l.peer != e.self && e.mayHaveInputBacklog() && l.avoidedUntil <= e.clock.now && l.peer.isLive && r.isSourceDelivering() && !r.canFeedItself() {
			return
		}
		isUsable := l.peer == e.self && r.canFeedItself() || l.peer != e.self && l.peer.isResponsive()
		if isUsable && (best == nil || e.options.PolicyOverride.ApplyToChoice(r.getSourceCost(l) < r.getSourceCost(best))) {
			best = l
		}
	}
	if best == nil || best.peer == r.follower.source || r.postponeChange(best) {
		return
	}
	r.setSource(best.peer)
}

func (r *replica) leaveSource() {
	if r.follower.source == nil {
		return
	}
	if r.follower.source != r.engine.self {
		r.writeHolderRecord(r.follower.source, message.UnfollowKind)
		if r.follower.install != nil && !r.follower.install.isComplete {
			r.abortInstall()
		}
	}
	r.follower.source.feedPath.byteRate -= r.follower.feedRate
	r.follower.source = nil
}

func (r *replica) setSource(source *peer) {
	e := r.engine
	r.leaveSource()
	e.logger.Debug("feed source changed", "range", r.id, "source", source.id)
	r.follower.source, source.feedPath.byteRate = source, source.feedPath.byteRate+r.follower.feedRate
	defer r.updateBackupSource()
	if r.follower.source == r.follower.backupSource {
		// It has the request already. Only the previous source could send, or cancel, a snapshot that it has announced.
		r.follower.backupSource, r.follower.followedAt, r.follower.isSnapshotPending = nil, e.clock.now, false
		return
	}
	if r.follower.followedAt == 0 {
		r.requestFeed() // The subscriptions have just reported the copy.
	} else {
		r.followSource()
	}
}

// postponeChange reports whether the range keeps a working source for now. Each range waits for a random time, so the
// voters' loads and the new stream's window can follow. Otherwise all holders would move from voter to voter together.
func (r *replica) postponeChange(best *voterSubscription) bool {
	e, current := r.engine, r.findVoterSubscription(r.follower.source)
	if current == nil || r.follower.source == e.self || !r.follower.source.isResponsive() || r.getSourceCost(current)-r.getSourceCost(best) > urgentCostDifference {
		return false
	}
	maxDelay := 2 * e.timing.Period
	if r.getFeedLag() > e.getMaxFeedLag() {
		maxDelay /= 8
	}
	if r.follower.nextSourceSelectionAt == 0 || r.follower.nextSourceSelectionAt > e.clock.now.Add(maxDelay) {
		r.follower.nextSourceSelectionAt = e.clock.now.Add(time.Duration(e.options.Random.Int64N(int64(maxDelay))))
		r.scheduleTick()
	}
	return e.clock.now < r.follower.nextSourceSelectionAt
}

// improveSourceIfDue reports whether a postponed change is still to come.
func (r *replica) improveSourceIfDue() (isPending bool) {
	if r.follower.nextSourceSelectionAt != 0 && r.engine.clock.now >= r.follower.nextSourceSelectionAt {
		r.chooseSource()
		r.follower.nextSourceSelectionAt = 0
	}
	return r.follower.nextSourceSelectionAt != 0
}

// getFeedLag returns how long the oldest released entry has been missing from the committed log.
func (r *replica) getFeedLag() time.Duration {
	if r.follower.behindSince == 0 || r.state.IsLoaded && r.state.IsCopyInEpoch() && r.state.Log.GetLastIndex() >= r.follower.behindIndex {
		return 0
	}
	return r.engine.clock.now.Sub(r.follower.behindSince)
}

// isSourceStalled reports whether the entries that the log lacks are not on their way. Entries that are queued behind
// those of other ranges are on their way, and a second request would only add a copy.
func (r *replica) isSourceStalled() bool {
	e, source := r.engine, r.follower.source
	since, timeout := max(r.follower.behindSince, r.follower.lastProgressAt, r.follower.followedAt), e.getSilenceTimeout(source)
	switch {
	case e.clock.now.Sub(since) > 5*e.timing.Period:
		return true
	case source == e.self && (e.mayHaveInputBacklog() || e.isOverloadRecent()):
		return e.clock.now.Sub(since) > e.timing.Period
	case source == e.self:
		return e.clock.now.Sub(since) > timeout
	case min(r.getFeedLag(), e.clock.now.Sub(r.follower.followedAt)) > e.timing.Period/2 && !e.mayHaveInputBacklog() && r.hasTimelySource():
		return true // The path still delivers, but too slowly.
	}
	deadline := since.Add(timeout / 2)
	return source.holderStream.feedCompleteAt > deadline || !r.isSourceDelivering() && source.EchoAt > deadline.Add(r.getStallBackoff())
}

// getStallBackoff grows with each live voter that has stalled the range. The likely cause is then a queue on this node's own
// link, to which each change of source adds the missing entries again.
func (r *replica) getStallBackoff() (backoff time.Duration) {
	for index := range r.voterSubscriptions {
		if l := &r.voterSubscriptions[index]; l.avoidedUntil > r.engine.clock.now && l.peer.isLive {
			backoff += r.engine.timing.Period / 2
		}
	}
	return backoff
}

// hasTimelySource reports whether another voter's feed keeps up, which shows that this node's own link has spare bandwidth.
func (r *replica) hasTimelySource() bool {
	e := r.engine
	return slices.ContainsFunc(r.voterSubscriptions, func(l voterSubscription) bool {
		return l.peer != r.follower.source && l.peer.feedPath.byteRate > 0 && e.clock.now.Sub(l.peer.feedPath.lastSlowFeedAt) > e.timing.Period/2
	})
}

// checkFeedProgress changes the source of a log that is behind and does not advance.
func (r *replica) checkFeedProgress() (isBehind bool) {
	e := r.engine
	// With every released entry in the log, an old intent waits for the voters, not for the feed, and blocks only its keys.
	hasReleasedEntries := r.state.IsLoaded && r.state.IsCopyInEpoch() && r.state.ReleasedIndex <= r.state.Log.GetLastIndex()
	if (len(r.voterSubscriptions) == 0 || !hasReleasedEntries) && !r.state.Intents.IsEmpty() && e.clock.now.Sub(r.state.Intents.GetFirst().SeenAt) > maxIntentAge {
		r.discardIntents()
	}
	if len(r.voterSubscriptions) == 0 || hasReleasedEntries {
		r.follower.behindSince = 0
		if r.follower.avoidsUntil != 0 && e.clock.now > r.follower.avoidsUntil {
			r.follower.avoidsUntil = 0
			r.chooseSource()
		}
		return false
	}
	r.startCopyIfMissing()
	if r.getFeedLag() == 0 {
		r.follower.behindSince, r.follower.behindIndex = e.clock.now, r.state.ReleasedIndex
	}
	if r.voter != nil && r.getFeedLag() > e.timing.GetSilenceTimeout() {
		e.healthMonitor.lastBehindAt = e.clock.now
	}
	if r.follower.isSnapshotPending && e.clock.now.Sub(max(r.follower.followedAt, r.follower.source.lastChunkAt)) > 5*e.timing.Period {
		if r.follower.install != nil && !r.follower.install.isComplete {
			r.abortInstall()
		}
		r.follower.isSnapshotPending = false // The source sends no snapshot of any range, so the request was lost.
	}
	e.healthMonitor.nextCopyLag = max(e.healthMonitor.nextCopyLag, r.getFeedLag())
	if r.follower.relay.requestedAt != 0 && r.canExtendLog() {
		r.checkRelayProgress()
	}
	if r.follower.source == nil || r.follower.isSnapshotPending || r.follower.install != nil || r.state.IsLoaded && !r.canExtendLog() {
		return true
	}
	if r.state.IsLoaded {
		e.healthMonitor.nextFeedLag = max(e.healthMonitor.nextFeedLag, r.getFeedLag())
		// A range that has just moved brings its lag from the previous source.
		if r.getFeedLag() > e.getMaxFeedLag() && e.clock.now.Sub(r.follower.followedAt) > e.timing.GetMaxRoundTrip() {
			e.recordSlowFeed(r.follower.source)
		}
	}
	if previous := r.follower.source; !previous.isLive {
		r.chooseSource()
	} else if r.isSourceStalled() {
		e.counters.FeedStallCount++
		r.discardTail()
		r.follower.avoidsUntil = e.clock.now.Add(5 * e.timing.Period)
		r.findVoterSubscription(previous).avoidedUntil = r.follower.avoidsUntil
		r.chooseSource()
		if r.follower.source == previous {
			r.followSource()
		}
	}
	return true
}
