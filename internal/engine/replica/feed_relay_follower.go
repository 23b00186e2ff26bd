package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// A range whose relay is timely has no voter as its source. Its intents still come from the voters, and so reveal an entry
// that is overdue. All ranges of that relay then follow voters as well, until its suspension ends.

// rangesPerRelayProbe bounds the share of the entries that arrive twice during a long suspension.
const rangesPerRelayProbe = 32

// relayLink is a range's use of its relay.
type relayLink struct {
	peer *peer // The relay that findRelay has chosen, or nil.
	// requestedAt is when the range began to follow peer. It is zero while the range does not.
	requestedAt   clock.Instant
	nextRequestAt clock.Instant
	isOnlySource  bool // follower.source is nil then.
	isAwaited     bool // The range is in relayMonitor.awaitedReplicas.
	// timelyIndex is the last entry that a voter has delivered by its deadline during a suspension.
	timelyIndex uint64
}

// relayPeer is the state of a peer as this node's relay.
type relayPeer struct {
	rangeCount         int // Of the ranges whose relayLink names it.
	followedRangeCount int // Of those that have a requestedAt.
	isUsable           bool
	suspension         policy.RelaySuspension
}

// relayMonitor is the node-level state of the relay's follower.
type relayMonitor struct {
	timing             policy.RelayTiming
	areVotersCongested bool // Most of them.
	// awaitedReplicas have had an intent without its entry. None of those is overdue before nextCheckAt.
	awaitedReplicas []*replica
	nextCheckAt     clock.Instant
	isCheckDeferred bool
	// nextRetryAt is when the ranges that could not follow their relays try again, or zero.
	nextRetryAt clock.Instant
}

// findSiteRelayID returns the first copy of a range at the site of holder, or zero unless holder has another.
func (e *Engine) findSiteRelayID(holder topology.NodeID, rangeID topology.RangeID) topology.NodeID {
	if node := e.cluster.GetNode(holder); node != nil {
		if holders := e.cluster.GetHolders(node.Site, rangeID); slices.Index(holders, holder) > 0 {
			return holders[0]
		}
	}
	return 0
}

// findRelay returns nil for a voter, and if the relay is one: an ordinary feed then serves the purpose.
func (r *replica) findRelay() *peer {
	e := r.engine
	id := cmp.Or(e.findSiteRelayID(e.self.id, r.id), r.findRegionalRelayID())
	if id == 0 || id == e.self.id || !r.isPlaced || r.voter != nil || r.findVoterSubscription(e.peers[id]) != nil {
		return nil
	}
	return e.getPeer(id)
}

// updateRelays is called at each tick.
func (e *Engine) updateRelays() {
	if !e.cluster.SupportsRelays() {
		return
	}
	e.updateRegionIfDue()
	timing := policy.RelayTiming{VoterRoundTrip: e.leases.maxRoundTrip, FlushInterval: e.flushInterval}
	congestedVoterCount := 0
	for _, p := range e.peerList {
		if p.subscribedRangeCount > 0 && p.isResponsive() && p != e.self {
			if p.isCongested {
				congestedVoterCount++
			}
			timing.MaxHolderRoundTrip, timing.VoterRoundTrip = max(timing.MaxHolderRoundTrip, p.maxHolderRoundTrip), min(timing.VoterRoundTrip, p.roundTrip.GetEstimate())
		}
		if p.relay.rangeCount > 0 {
			e.watchPeer(p.id)
			if p.relay.isUsable && e.options.PolicyOverride.ApplyToChoice(false) {
				e.suspendRelay(p)
			}
		}
		if e.hasRedundantRelayFeeds(p) {
			e.scheduleRelayRetry()
		}
		e.setRelayUsability(p, p.relay.rangeCount > 0 && p.isResponsive() && p.health < impaired && !p.relay.suspension.IsSuspended(e.clock.now))
	}
	e.relays.timing, e.relays.areVotersCongested = timing, 2*congestedVoterCount > e.leases.subscribedVoterCount
	if e.relays.nextRetryAt != 0 && e.clock.now >= e.relays.nextRetryAt {
		e.relays.nextRetryAt, e.unsweptCount = 0, len(e.replicaList)
	}
}

func (e *Engine) setRelayUsability(p *peer, isUsable bool) {
	if p.relay.isUsable == isUsable {
		return
	}
	if p.relay.isUsable = isUsable; isUsable {
		e.unsweptCount = len(e.replicaList)
		return
	}
	// The ranges that expect an entry are first, and so get the nearest voter.
	for _, replicas := range [...][]*replica{e.relays.awaitedReplicas, e.replicaList} {
		for _, r := range replicas {
			if r.follower.relay.peer == p {
				r.resumeVoterFeed()
			}
		}
	}
}

func (e *Engine) suspendRelay(p *peer) {
	e.counters.RelaySuspensionCount++
	e.logger.Debug("following voters because the relay is late", "relay", e.getNodeName(p.id))
	p.relay.suspension.SuspendRelay(e.clock.now, e.timing)
	e.setRelayUsability(p, false)
}

// updateRelay makes the range follow its relay, and leaves the voter once the relay has had time to refuse.
func (r *replica) updateRelay() {
	e, link := r.engine, &r.follower.relay
	if p := r.findRelay(); p != link.peer {
		if r.leaveRelay(); link.peer != nil {
			link.peer.relay.rangeCount--
		}
		if link.peer = p; p != nil {
			p.relay.rangeCount++
		}
	}
	switch {
	case link.peer == nil:
	case !r.state.IsLoaded || !r.state.IsCopyInEpoch() || r.follower.install != nil || r.follower.isSnapshotPending ||
		r.state.Log.GetLastIndex() < r.state.ConsistentFrom.Index || len(r.voterSubscriptions) == 0:
		r.leaveRelay()
		e.scheduleRelayRetry()
	case !link.peer.relay.isUsable:
		r.leaveSuspendedRelay()
	case link.isOnlySource:
	case e.isExcluded(): // It keeps the voter, so the relay would only send each entry again.
		r.leaveRelay()
		e.scheduleRelayRetry()
	case e.clock.now < link.nextRequestAt || r.getFeedLag() > e.getMaxFeedLag():
		e.scheduleRelayRetry()
	case link.requestedAt == 0:
		link.requestedAt = e.clock.now
		link.peer.relay.followedRangeCount++
		r.writeHolderRecord(link.peer, message.RelayFollow(r.follower.tail.GetLast(r.state.Log.GetLast())))
		r.requestReroute()
	case link.peer.EchoAt <= link.requestedAt:
		r.requestReroute()
	default:
		r.leaveSource()
		link.isOnlySource, r.follower.followedAt = true, e.clock.now
		r.updateBackupSource()
		r.awaitRelayedEntry(r.findRelayDeadline())
	}
}

// hasRedundantRelayFeeds reports whether more ranges follow p in a long suspension than are needed to show whether it is still late.
func (e *Engine) hasRedundantRelayFeeds(p *peer) bool {
	return p.relay.suspension.IsLong(e.clock.now, e.timing) && p.relay.followedRangeCount > 1+p.relay.rangeCount/rangesPerRelayProbe
}

// leaveSuspendedRelay ends a redundant feed once the voter has had time to deliver.
func (r *replica) leaveSuspendedRelay() {
	e, link := r.engine, &r.follower.relay
	switch {
	case link.requestedAt == 0 || r.follower.source == nil || !e.hasRedundantRelayFeeds(link.peer):
	case r.follower.source.EchoAt <= r.follower.followedAt:
		r.requestReroute()
	default:
		r.leaveRelay()
	}
}

func (e *Engine) scheduleRelayRetry() {
	if e.relays.nextRetryAt == 0 && e.cluster.SupportsRelays() {
		e.relays.nextRetryAt = e.clock.now.Add(e.timing.Period / 2)
	}
}

// leaveRelay also answers a RelayEnd, which may have crossed a later request.
func (r *replica) leaveRelay() {
	e, link := r.engine, &r.follower.relay
	if link.requestedAt == 0 {
		return
	}
	r.writeHolderRecord(link.peer, message.RelayUnfollowKind)
	link.peer.relay.followedRangeCount--
	link.requestedAt, link.nextRequestAt = 0, e.clock.now.Add(e.timing.Period/2)
	e.scheduleRelayRetry()
	r.resumeVoterFeed()
}

// leaveRelayIfFrom is leaveRelay for an event that concerns p.
func (r *replica) leaveRelayIfFrom(p *peer) {
	if r.follower.relay.peer == p {
		r.leaveRelay()
	}
}

// resumeVoterFeed follows the voter that can deliver soonest. chooseSource balances the load later.
func (r *replica) resumeVoterFeed() {
	if !r.follower.relay.isOnlySource {
		return
	}
	r.follower.relay.isOnlySource = false
	if source := r.findFastestSource(); source != nil {
		r.setSource(source)
		r.engine.allowEarlyFlush()
	}
	r.requestReroute()
}

// getRelayDeadline returns when the entry of pending is overdue, and whether the later entries wait for its commit.
func (r *replica) getRelayDeadline(pending *rangelog.Intent) (deadline clock.Instant, needsCommit bool) {
	e := r.engine
	// An entry without keys may change the membership.
	needsCommit = pending.Term != r.state.Log.GetLast().Term || pending.Keys.Count == 0
	if needsCommit || pending.VisibleAt == 0 || !e.clock.wall.IsBounded() {
		return e.relays.timing.GetUnscheduledDeadline(pending.SeenAt, needsCommit, e.timing), needsCommit
	}
	return e.getScheduledRelayDeadline(pending.Schedule, pending.SeenAt), false
}

// getScheduledRelayDeadline requires a bounded clock.
func (e *Engine) getScheduledRelayDeadline(when rangelog.Schedule, intentSeenAt clock.Instant) clock.Instant {
	visibleAt := e.clock.now.Add(time.Duration(when.VisibleAt - e.clock.wall.Earliest))
	return e.relays.timing.GetScheduledDeadline(visibleAt.Add(-when.MaxWait), intentSeenAt, visibleAt)
}

// findRelayDeadline returns the earliest deadline of the entries that the range lacks, or clock.Never.
func (r *replica) findRelayDeadline() clock.Instant {
	earliest, last := clock.Never, r.follower.tail.GetLast(r.state.Log.GetLast())
	for pending := range r.state.Intents.IterateForward() {
		if last.IsBefore(pending.Position) {
			deadline, needsCommit := r.getRelayDeadline(pending)
			if earliest = min(earliest, deadline); needsCommit {
				break
			}
		}
	}
	return earliest
}

func (r *replica) awaitRelayedEntry(deadline clock.Instant) {
	monitor := &r.engine.relays
	if deadline == clock.Never {
		return
	}
	monitor.nextCheckAt = min(monitor.nextCheckAt, max(deadline, r.engine.clock.now))
	if !r.follower.relay.isAwaited {
		r.follower.relay.isAwaited, monitor.awaitedReplicas = true, append(monitor.awaitedReplicas, r)
	}
}

// checkRelayedEntries suspends the relays whose entries are overdue.
func (e *Engine) checkRelayedEntries() {
	// After a pause of this node the entries may be in its sockets.
	if lateness := e.clock.now.Sub(e.relays.nextCheckAt); lateness > maxFlushInterval/2 && !e.relays.isCheckDeferred {
		e.relays.nextCheckAt, e.relays.isCheckDeferred = e.clock.now.Add(min(lateness/2, maxFlushInterval)), true
		return
	}
	e.relays.nextCheckAt, e.relays.isCheckDeferred = clock.Never, false
	var lateRelays []*peer
	e.relays.awaitedReplicas = slices.DeleteFunc(e.relays.awaitedReplicas, func(r *replica) bool {
		link, deadline := &r.follower.relay, clock.Never
		if link.isOnlySource {
			deadline = r.findRelayDeadline()
		}
		if deadline <= e.clock.now {
			if deadline = e.clock.now.Add(e.timing.GetRenewalInterval()); !e.hasOtherCauseOfDelay(link.peer) && !slices.Contains(lateRelays, link.peer) {
				lateRelays = append(lateRelays, link.peer)
			}
		}
		e.relays.nextCheckAt, link.isAwaited = min(e.relays.nextCheckAt, deadline), deadline != clock.Never
		return !link.isAwaited
	})
	for _, p := range lateRelays {
		e.suspendRelay(p)
	}
}

// sampleRelay extends the suspension of a relay that is still late, so that no read waits after its return. An entry that
// the voter has not delivered in time either is no evidence: its leader or this node has stalled.
func (r *replica) sampleRelay(from *peer, arrived *rangelog.Entry) {
	e, link := r.engine, &r.follower.relay
	if link.requestedAt == 0 || !link.peer.relay.suspension.IsSuspended(e.clock.now) || arrived.VisibleAt == 0 || !e.clock.wall.IsBounded() {
		return
	}
	switch isLate := e.getScheduledRelayDeadline(arrived.Schedule, 0) < e.clock.now; {
	case from != link.peer && !isLate:
		link.timelyIndex = arrived.Index
	case from == link.peer && isLate && arrived.Index <= link.timelyIndex && e.healthMonitor.feedLag <= e.getMaxFeedLag() && !e.hasOtherCauseOfDelay(from):
		from.relay.suspension.ExtendSuspension(e.clock.now)
	}
}

// hasOtherCauseOfDelay reports whether a voter's feed would be as late as that of relay, and so would only add load.
func (e *Engine) hasOtherCauseOfDelay(relay *peer) bool {
	// While no message at all arrives, the silence is that of this node's own network stack.
	isInputStalled := e.clock.now.Sub(e.arrivals.lastArrivalAt) > e.timing.GetRenewalInterval()+maxFlushInterval
	isRunning := e.arrivals.lastArrivalAt.Sub(relay.lastReplyAt) < 2*e.timing.GetRenewalInterval()
	return isInputStalled || e.hasBacklog() || isRunning && (e.mayHaveInputBacklog() || e.relays.areVotersCongested || e.isFailoverRecent())
}

// checkRelayProgress is checkFeedProgress for a range that lacks a released entry, and follows its relay. That entry
// may have no intent, or one whose deadline an overload has suspended.
func (r *replica) checkRelayProgress() {
	e, timeout := r.engine, r.engine.timing.GetSilenceTimeout()
	if !r.follower.relay.isOnlySource {
		if r.getFeedLag() > e.getMaxFeedLag() { // Both feeds are late, so the second only loads this node's link.
			r.leaveRelay()
		}
		return
	}
	if e.hasOtherCauseOfDelay(r.follower.relay.peer) {
		timeout = e.timing.Period
	}
	if e.healthMonitor.nextFeedLag = max(e.healthMonitor.nextFeedLag, r.getFeedLag()); e.clock.now.Sub(max(r.follower.behindSince, r.follower.lastProgressAt)) > timeout {
		r.leaveRelay()
	}
}
