package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// voterStream is the voter's end of a lease stream.
type voterStream struct {
	state             lease.GrantStream
	ranks             rankEncoding
	settings          settingssync.Exchange
	peer              *peer
	flushDueAt        flushTime
	needsReport       bool
	subscriptionCount int
	subscriberIndex   int // The holder's index among the subscribers of the last range.

	lastRequestAt clock.Instant
	stallEndsAt   clock.Instant // When its last silence no longer delays a release at any voter.
	clockRequest  clockRequest  // Of the latest renewal.
	clock         holderClock
	isGranted     bool
	exclusion     policy.Exclusion
	// leadRoundTrip is roundTrip from before any exclusion, so that the queues of an excluded holder do not raise the lead.
	leadRoundTrip time.Duration

	// As the holder last reported.
	grantDuration, roundTrip, lead   time.Duration
	demand                           policy.Cost // Its writes in progress or waiting for this leader.
	isLagging, isCongested, hasLease bool
	pauses                           policy.PauseReport
	slowness                         policy.Slowness
	isRegionMember                   bool

	load      holderLoad
	capacity  holderCapacity
	feed      feedSender
	snapshots snapshotSender
}

// subscriber is a holder's subscription to one range at this voter. It has the size of a cache line, because each
// write visits every subscriber of its range several times.
type subscriber struct {
	node       topology.NodeID
	flags      message.SubscriptionFlags
	isFeedHeld bool // The range is in the stream's heldReplicas.
	// isPrefixVerified is set once this voter's log has had a reported position, and isCopyChecked once report needs no further check.
	isPrefixVerified, isCopyChecked bool
	stream                          *voterStream
	acknowledged                    lease.Acknowledgements
	*subscriberCopy
}

// subscriberCopy is what a voter knows of a subscriber's copy of the range.
type subscriberCopy struct {
	feed   feedCursor
	report message.CopyReport
}

func (r *replica) searchSubscribers(node topology.NodeID) (index int, isFound bool) {
	return slices.BinarySearchFunc(r.subscribers, node, func(s subscriber, node topology.NodeID) int {
		return cmp.Compare(s.node, node)
	})
}

// findSubscriber returns nil, or a pointer that is valid until the subscribers change.
func (r *replica) findSubscriber(node topology.NodeID) *subscriber {
	var index int
	return r.findSubscriberNear(node, &index)
}

// findSubscriberNear tries *index first, and updates it. Most ranges have the same subscribers, so that saves
// the cache misses of a search.
func (r *replica) findSubscriberNear(node topology.NodeID, index *int) *subscriber {
	if *index >= len(r.subscribers) || r.subscribers[*index].node != node {
		var isFound bool
		*index, isFound = r.searchSubscribers(node)
		if !isFound {
			return nil
		}
	}
	return &r.subscribers[*index]
}

func (r *replica) addSubscriber(s *voterStream, flags message.SubscriptionFlags, report message.CopyReport) {
	isFound := r.findSubscriberNear(s.peer.id, &s.subscriberIndex) != nil
	if !isFound {
		if r.subscribers == nil && r.voter != nil {
			r.subscribers = make([]subscriber, 0, len(r.engine.cluster.Sites))
		}
		r.subscribers = slices.Insert(r.subscribers, s.subscriberIndex, subscriber{
			node: s.peer.id, stream: s, acknowledged: lease.Acknowledgements{Process: s.state.Grantee.Process}, subscriberCopy: &subscriberCopy{},
		})
		s.subscriptionCount++
	}
	holder := &r.subscribers[s.subscriberIndex]
	if (holder.flags^flags)&(message.IsVoterFlag|message.IsRequiredFlag) != 0 {
		r.requestReconciliation()
	}
	holder.flags = flags
	r.receiveCopyReport(holder, report)
	switch {
	case r.isVoting() && isFound:
		index := r.voter.getReleasedIndex()
		r.writePromise(s, index, message.Release(index))
	case r.isVoting():
		r.voter.coverSubscriber(holder)
	case !isFound && r.blockage.Cause != recovery.NotBlocked:
		r.writeVoterRecord(s, message.Blockage(r.blockage))
	}
	r.checkReportedCopy(holder)
	r.requestMembershipCheck()
}

func (r *replica) removeSubscriber(node topology.NodeID) {
	if index, isFound := r.searchSubscribers(node); isFound {
		if r.subscribers[index].flags&(message.IsVoterFlag|message.IsRequiredFlag) != 0 {
			r.requestReconciliation()
		}
		r.subscribers[index].stopFeed()
		r.subscribers[index].stream.subscriptionCount--
		r.subscribers = slices.Delete(r.subscribers, index, index+1)
		r.requestMembershipCheck()
	}
}

// writeVoterRecord appends a record about r to the stream to one holder.
func (r *replica) writeVoterRecord(s *voterStream, record message.Record) {
	s.state.Records = record.AppendTo(s.state.Records, r.id)
	r.engine.requireArrival(&s.flushDueAt, 0, 0)
}

// broadcastRecord appends a record about r to the stream to each of its holders.
func (r *replica) broadcastRecord(record message.Record) {
	r.broadcastBytes(record.AppendTo(nil, r.id), true)
}

// broadcastBytes appends an encoded record, which waits for the next message of each stream unless it is urgent.
func (r *replica) broadcastBytes(record []byte, isUrgent bool) {
	for index := range r.subscribers {
		s := r.subscribers[index].stream
		s.state.Records = append(s.state.Records, record...)
		if isUrgent {
			r.engine.requireArrival(&s.flushDueAt, 0, 0)
		}
	}
}

func (e *Engine) closeVoterStream(p *peer) {
	s := p.voterStream
	if s == nil {
		return
	}
	s.state.CloseStream()
	p.voterStream = nil
	e.sendOutbox(p, transport.FeedChannel) // Its header names this stream.
	for index := 0; index < len(e.replicaList) && s.subscriptionCount > 0; index++ {
		e.replicaList[index].removeSubscriber(p.id)
	}
	for index := 0; index < len(e.replicaList) && s.feed.relayedRangeCount > 0; index++ {
		e.replicaList[index].stopRelaying(s)
	}
	e.cancelSnapshots(s)
}

func (e *Engine) resetVoterStream(p *peer, token uint64) {
	e.closeVoterStream(p)
	e.sendLeaseMessage(p, message.StreamReset(token).AppendTo(e.getLeaseBuffer(p)))
}

func (e *Engine) receiveLeaseRequest(p *peer, request message.LeaseRequest, d *message.Decoder) {
	if request.Sequence == 1 {
		e.closeVoterStream(p)
		p.voterStream = &voterStream{peer: p, state: e.grants.grantor.OpenStream(request.Token, p.id, request.Process, e.clock.now)}
	}
	s := p.voterStream
	if s == nil || !s.state.AcceptRequest(request.Token, request.Sequence) {
		e.resetVoterStream(p, request.Token)
		return
	}
	for d.ReadNext() {
		switch d.Kind {
		case message.HolderReportKind:
			if report := d.ReadHolderReport(); d.IsValid() {
				e.receiveHolderReport(s, report)
			}
		case message.SettingsTimestampKind:
			s.settings.ReceiveTimestamp(d)
		case message.SettingsChunkKind:
			e.receiveSettingsChunk(&s.settings, d)
		case message.SettingsAttestationKind:
			e.receiveAttestation(p, &s.settings, e.convertRunningTime(request.ConfirmedAt), d)
		case message.PausesKind:
			pauses := d.ReadPauses()
			s.pauses = policy.PauseReport{Level: policy.PauseLevel(pauses.Level), Total: pauses.Total}
		case message.StealKind:
			s.load.steal = policy.StealReport(d.ReadSteal())
		case message.SlownessKind:
			slowness := d.ReadSlowness()
			s.slowness = policy.Slowness{Cause: policy.SlowCause(slowness.Cause), Level: policy.SlowLevel(slowness.Level)}
		case message.ExhaustionKind:
			e.receiveExhaustion(s, d.ReadExhaustion())
		case message.SpaceKind:
			e.receiveSpace(s, d.ReadSpace())
		case message.KeySampleKind:
			e.receiveKeySample(d)
		case message.LoadReportKind:
			e.receiveLoadReport(s, d.ReadLoadReport())
		case message.SubscribeKind, message.UnsubscribeKind, message.AcknowledgeKind, message.FollowKind, message.UnfollowKind:
			e.getReplica(d.Range).receiveHolderStreamRecord(s, d)
		case message.RegionMemberKind:
			s.isRegionMember = true
		case message.RelayFollowKind:
			if last := d.ReadPosition(); d.IsValid() {
				e.getReplica(d.Range).startRelaying(s, last)
			}
		case message.RelayUnfollowKind:
			e.getReplica(d.Range).stopRelaying(s)
		default:
		}
	}
	if !d.IsValid() {
		e.resetVoterStream(p, request.Token)
		return
	}
	if e.isHolderOutdated(s) {
		e.closeVoterStream(p)
		return
	}
	s.lastRequestAt, s.stallEndsAt = e.clock.now, min(s.stallEndsAt, e.getLastArrivalTime(s, e.clock.now))
	// This request may have passed Raft messages that were queued before it.
	if len(s.feed.heldReplicas) == 0 && !e.hasBacklog() {
		s.feed.completeAt = request.SentAt
	}
	e.recordHolderClock(s, request)
	s.state.AnswerRequest(request.SentAt, e.decideGrant(s, request.ConfirmedAt), e.clock.now)
}

func (e *Engine) receiveHolderReport(s *voterStream, report message.HolderReport) {
	s.capacity, s.pauses = holderCapacity{}, policy.PauseReport{}
	s.slowness, s.isRegionMember = policy.Slowness{}, false
	s.clockRequest = clockRequest{sentAt: report.ClockSentAt, atArrival: e.options.Clock.Read()}
	s.roundTrip, s.lead, s.isLagging = report.RoundTrip, report.Lead, report.IsLagging
	s.hasLease, s.isCongested, s.demand = report.HasLease, report.IsCongested, policy.Cost(report.Demand)
	s.needsReport = true
	e.requestFlush()
	e.offerConfiguration(s.peer, s.ranks.decodeRank(report.RankIncrease))
	e.offerSettings(s)
	e.recordSnapshotProgress(s, report.SnapshotBytes)
	e.resumeFeeds(s, report.FeedOffset)
	if grantDuration := min(report.GrantDuration, e.timing.GetMaxGrantDuration()); grantDuration != s.grantDuration {
		s.grantDuration, e.grants.needsMembershipCheck = grantDuration, true
	}
}

func (r *replica) receiveHolderStreamRecord(s *voterStream, d *message.Decoder) {
	switch holder := r.findSubscriberNear(s.peer.id, &s.subscriberIndex); d.Kind {
	case message.SubscribeKind:
		if subscription := d.ReadSubscribe(); d.IsValid() {
			r.addSubscriber(s, subscription.Flags, subscription.Report)
		}
	case message.UnsubscribeKind:
		// The holder may have subscribed again, and must not take a cover that is in flight for the new one.
		r.removeSubscriber(s.peer.id)
		r.writeVoterRecord(s, message.UncoverKind)
	case message.AcknowledgeKind:
		isNew := holder != nil && holder.acknowledged.AddPosition(d.ReadPosition())
		if isNew && r.isVoting() && r.voter.releaseTracker.Blocker == holder.node && r.state.ReleasedIndex < r.state.Log.GetLastIndex() {
			r.voter.requestStep()
		}
	case message.FollowKind:
		// Until the holder knows the epoch, its copy can still grow by entries that the epoch has lost.
		if follow := d.ReadFollow(); d.IsValid() && holder != nil && lineage.GetEpoch(holder.report.Term) == r.state.Epoch {
			r.startFeed(holder, follow)
		}
	case message.UnfollowKind:
		if holder != nil {
			holder.stopFeed()
		}
	default:
	}
}

// sendLeaseReply sends the pending records, followed in effect by the latest grant.
func (e *Engine) sendLeaseReply(p *peer) {
	s := p.voterStream
	if !s.needsReport && len(s.state.Records) == 0 {
		return
	}
	reply, records := s.state.TakeReply()
	e.keepConnected(p, reply.Sequence, transport.RequestChannel, transport.FeedChannel)
	if p.subscribedRangeCount > 0 { // Both nodes are voters.
		e.keepConnected(p, reply.Sequence, transport.RaftChannel)
	}
	header := message.LeaseReply{Token: reply.Token, Sequence: reply.Sequence, SentAt: e.getRunningTime(), EchoAt: reply.EchoAt, GrantAt: reply.GrantAt}
	if reply.Sequence == 1 {
		header.Process = e.processID
	}
	if resumedAt := e.getPossibleResumeTime(); resumedAt != 0 && p != e.self && !e.isPausedSeparately(p) {
		header.ResumedAt = resumedAt
	}
	payload := e.appendVerification(header.AppendTo(e.getLeaseBuffer(p)))
	if payload = s.settings.AppendTimestamp(payload, e.settings); s.needsReport {
		payload = e.appendAttestations(e.appendConfirmationAge(s.settings.AppendChunk(payload, e.settings), s))
		payload = message.VoterReport{
			RankIncrease: s.ranks.encodeRank(e.cluster), Health: uint8(e.healthMonitor.level), BatchingLevel: e.congestionMonitor.batchingLevel, FollowerCount: e.updateRoundedFeedLoad(),
			Window: uint64(e.congestionMonitor.originLimits.Window), BulkRate: uint64(e.congestionMonitor.originLimits.BulkRate), UtilizationPercent: e.getUtilizationPercent(),
			IsCongested: e.hasStandingQueue(), IsCatchingUp: e.isCatchingUp(), HasQueuedWrites: e.leadership.admission.HasQueue() || e.leadership.admission.HasWaitingExpansion(e.clock.now),
			MaxHolderRoundTrip: e.grants.maxHolderRoundTrip, Clock: e.answerClockRequest(s.clockRequest), StarvedQueueDelay: e.getStarvedQueueDelay(),
		}.AppendTo(payload)
		payload = message.Exclusion(s.exclusion.Cause).AppendTo(payload)
		if p.subscribedRangeCount > 0 {
			payload = e.listSilentVoters().AppendTo(payload)
		}
		if s.isRegionMember {
			payload = e.region.relayNodes.AppendTo(payload)
		}
	}
	payload = append(payload, records...)
	s.needsReport = false
	e.sendLeaseMessage(p, payload)
}
