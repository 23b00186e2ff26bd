package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/engine/settingssync"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// holderStream is the holder's end of a lease stream.
type holderStream struct {
	state           lease.Stream
	ranks           rankEncoding
	settings        settingssync.Exchange
	settingsReplies settingssync.Replies

	flushDueAt    flushTime
	needsRenewal  bool
	voterSentAt   clock.Instant // Echoed, so that the voter knows that the holder keeps up.
	pauseDetector clock.PauseDetector

	promiseTime rangelog.Schedule // Of the next Cover or Release.

	feedOffset uint64 // Confirmed, which reopens the voter's window.
	// feedCompleteAt is a local time by which the voter had committed no entry that it has not delivered.
	feedCompleteAt clock.Instant

	snapshotSequence uint64 // The last snapshot chunk received.
	snapshotBytes    uint64 // Snapshot bytes stored or discarded, which reopen the voter's window.
	install          *snapshotInstall

	confirmedSnapshotBytes uint64
	snapshotConfirmedAt    clock.Instant
}

// holderState is the node-level state of the holder role.
type holderState struct {
	grantDuration         time.Duration // Requested from the leaders; zero until the round trips are known.
	grantDurationFittedAt clock.Instant
	grantExtension        policy.GrantExtension
	maxRoundTrip          time.Duration // To a voter.
	// lastPeerChangeAt is the last time at which a voter or a holder failed or returned.
	lastPeerChangeAt                       clock.Instant
	subscribedVoterCount, timelyVoterCount int
	stalledVoterCount                      int // Of the timely ones, without this node.
	acknowledger                           acknowledger
	scratch                                []byte
}

// openHolderStream starts to request leases from p. The peer counts as live until it had time to answer.
func (e *Engine) openHolderStream(p *peer) {
	if p.holderStream == nil {
		p.holderStream = &holderStream{state: lease.NewStream(e.options.Random.Uint64()), needsRenewal: true}
		p.isLive, p.lastReplyAt, p.stableSince = true, e.clock.now.Add(e.timing.GetMaxGrantDuration()), e.clock.now
		e.requestFlush()
	}
}

func (e *Engine) reopenHolderStream(p *peer) {
	if install := p.holderStream.install; install != nil && install.replica.follower.install == install {
		install.replica.abortInstall()
	}
	p.holderStream = &holderStream{state: lease.NewStream(e.options.Random.Uint64()), needsRenewal: true}
	e.requestFlush()
	for index := 0; index < len(e.replicaList) && p.subscribedRangeCount > 0; index++ {
		e.replicaList[index].resubscribe(p)
	}
	for index := 0; index < len(e.replicaList) && p.relay.rangeCount > 0; index++ {
		e.replicaList[index].leaveRelayIfFrom(p)
	}
}

// writeHolderRecord appends a record about r to the stream to voter p.
func (r *replica) writeHolderRecord(p *peer, record message.Record) {
	p.holderStream.state.Records = record.AppendTo(p.holderStream.state.Records, r.id)
	r.engine.requireArrival(&p.holderStream.flushDueAt, 0, 0)
}

func (e *Engine) sendLeaseRequest(p *peer) {
	s := p.holderStream
	if !s.needsRenewal && len(s.state.Records) == 0 {
		return
	}
	sequence, records := s.state.TakeMessage()
	e.keepConnected(p, sequence, transport.RequestChannel)
	request := message.LeaseRequest{Token: s.state.GetToken(), Sequence: sequence, SentAt: e.clock.now, ConfirmedAt: s.voterSentAt}
	if sequence == 1 {
		request.Process = e.processID
	}
	payload := request.AppendTo(e.getLeaseBuffer(p))
	if s.needsRenewal {
		if payload = s.settings.AppendTimestamp(payload, e.settings); s.voterSentAt != 0 {
			payload = e.appendAttestations(s.settings.AppendChunk(payload, e.settings))
		}
		payload = e.buildLoadReport(p).AppendTo(e.buildHolderReport(p).AppendTo(payload))
		payload = message.Steal(e.slowNode.steal.StealReport).AppendTo(payload)
		payload = message.Pauses{Level: uint8(e.slowNode.pauses.Level), Total: e.slowNode.pauses.Total}.AppendTo(payload)
		slowness := e.exclusion.meter.GetSlowness()
		payload = message.Slowness{Cause: uint8(slowness.Cause), Level: uint8(slowness.Level)}.AppendTo(payload)
		payload = e.appendCapacityReport(payload)
		if p.subscribedRangeCount > 0 && e.isRegionVoter(p) {
			payload = message.RegionMemberKind.AppendTo(payload, 0)
		}
	}
	payload = append(payload, records...)
	s.needsRenewal = false
	e.sendLeaseMessage(p, payload)
}

func (e *Engine) buildHolderReport(p *peer) message.HolderReport {
	s := p.holderStream
	report := message.HolderReport{
		RankIncrease: s.ranks.encodeRank(e.cluster), RoundTrip: p.roundTrip.GetEstimate(), Lead: p.lead.GetEstimate(),
		IsLagging: e.healthMonitor.isLagging, HasLease: e.holder.HasLease(e.clock.now), IsCongested: e.congestionMonitor.isCongested, Demand: uint64(p.window.getDemand()),
		SnapshotBytes: e.confirmSnapshotBytes(s), FeedOffset: s.feedOffset, ClockSentAt: e.options.Clock.Read().Elapsed,
	}
	if e.healthMonitor.drainStartedAt == 0 && p.subscribedRangeCount > 0 {
		report.GrantDuration = e.options.PolicyOverride.ApplyToDuration(e.leases.grantDuration, e.timing.Period)
	}
	return report
}

// getLeaseBuffer returns a new buffer for this node itself, which sends further messages while it reads that one.
func (e *Engine) getLeaseBuffer(p *peer) []byte {
	if p == e.self {
		return nil
	}
	return e.leases.scratch[:0]
}

func (e *Engine) sendLeaseMessage(p *peer, payload []byte) {
	if p != e.self {
		e.leases.scratch = payload
	}
	e.sendMessage(p, transport.LeaseChannel, payload)
}

func (e *Engine) receiveLeaseReply(p *peer, reply message.LeaseReply, d *message.Decoder) {
	s := p.holderStream
	if s == nil {
		return
	}
	s.settingsReplies.Current.EchoAt = reply.EchoAt
	header := lease.Reply{Token: reply.Token, Sequence: reply.Sequence, EchoAt: reply.EchoAt, GrantAt: reply.GrantAt}
	switch e.holder.ReceiveReply(&s.state, &p.replyTimes, header, e.clock.now, lease.ReplySteps{
		DetectPause:  func() { e.detectPause(p, reply) },
		ApplyRecords: func() bool { return e.receiveVoterStreamRecords(p, d) },
		PublishViews: e.publishChanges,
	}) {
	case lease.ReplyIgnored:
	case lease.StreamBroken:
		e.reopenHolderStream(p)
	case lease.ReplyAccepted:
		s.voterSentAt = reply.SentAt
		e.confirmation.tracker.AcceptReply(&s.settingsReplies, &s.settings, e.settings, e.clock.now)
		if reply.EchoAt > p.EchoAt || p.EchoAt == 0 {
			e.recordEcho(p, reply.EchoAt)
		}
		p.notifyEchoWaiters()
	}
}

func (e *Engine) receiveVoterStreamRecords(p *peer, d *message.Decoder) (isValid bool) {
	silentVoters := p.silentVoters
	for d.ReadNext() {
		e.receiveVoterStreamRecord(p, d)
		if d.Kind == message.CoverKind || d.Kind == message.ReleaseKind {
			p.holderStream.promiseTime = rangelog.Schedule{}
		}
	}
	e.sweepIfReconnected(p, silentVoters)
	e.writeAcknowledgement()
	e.recordArrival(p)
	return d.IsValid()
}

func (e *Engine) receiveVoterReport(p *peer, report message.VoterReport) {
	report.Clock.ReceivedAt = e.options.Clock.Read().Elapsed
	p.reference.maxWallOffset = report.Clock.LatestAtRequest + int64(report.Clock.HoldTime) - int64(p.reference.sentAt)
	p.reference.minLocalWallOffset = report.Clock.EarliestAtReply - int64(report.Clock.ReceivedAt)
	p.reference.wallTimeRequestedAt = report.Clock.SentAt
	rank, reportedHealth := p.holderStream.ranks.decodeRank(report.RankIncrease), health(report.Health)
	e.offerConfiguration(p, rank)
	p.isCongested, p.feedPath.utilization = report.IsCongested, float64(report.UtilizationPercent)/100
	p.holdTime, p.starvedQueueDelay = report.Clock.HoldTime, report.StarvedQueueDelay
	p.exclusionCause, p.silentVoters = policy.NotSlow, nil // Unless their records follow.
	p.maxHolderRoundTrip, p.hasQueuedWrites = report.MaxHolderRoundTrip, report.HasQueuedWrites
	if p.followerCount != int(report.FollowerCount) {
		e.unsweptCount = len(e.replicaList)
	}
	p.followerCount, p.batchingLevel = int(report.FollowerCount), min(report.BatchingLevel, maxBatchingLevel)
	p.window.usage.Limits = policy.OriginLimits{Window: policy.Cost(report.Window), BulkRate: float64(report.BulkRate)}
	isCatchingUp := report.IsCatchingUp || !p.isLive || e.clock.now.Sub(p.stableSince) < e.timing.Period
	if p.isCatchingUp != isCatchingUp {
		p.isCatchingUp, e.unsweptCount = isCatchingUp, len(e.replicaList)
	}
	if p.health != reportedHealth {
		p.health, p.stableSince = reportedHealth, e.clock.now
		e.handlePeerChange(p)
	}
	e.recordClockExchange(p, rank, report.Clock)
}

func (e *Engine) receiveVoterStreamRecord(p *peer, d *message.Decoder) {
	switch filter := &e.filters[d.Range]; d.Kind {
	case message.VoterReportKind:
		if report := d.ReadVoterReport(); d.IsValid() {
			e.receiveVoterReport(p, report)
		}
	case message.ExclusionKind:
		p.exclusionCause = policy.SlowCause(d.ReadExclusion())
	case message.SilentVotersKind:
		p.silentVoters = d.ReadSilentVoters()
	case message.KeyIntentKind, message.RosterIntentKind, message.VoterIntentKind, message.SealIntentKind:
		if position := d.ReadPosition(); !filter.hasIntent(position) {
			if announced := d.ReadIntent(position); d.IsValid() {
				e.getReplica(d.Range).recordIntent(p, announced)
			}
		}
	case message.IntentRunKind:
		if run := d.ReadIntentRun(); d.IsValid() {
			e.recordIntentRun(p, d.Range, &run)
		}
	case message.SettingsTimestampKind:
		p.holderStream.settings.ReceiveTimestamp(d)
	case message.SettingsChunkKind:
		e.receiveSettingsChunk(&p.holderStream.settings, d)
	case message.ConfirmationAgeKind:
		reply := &p.holderStream.settingsReplies.Current
		reply.ConfirmationAge, reply.HasConfirmationAge = d.ReadConfirmationAge(), true
	case message.SettingsAttestationKind:
		e.receiveAttestation(p, &p.holderStream.settings, p.holderStream.settingsReplies.Current.EchoAt, d)
	case message.UnverifiedSettingsKind:
		reply := &p.holderStream.settingsReplies.Current
		reply.IsUnverified, reply.HasStartedIntact = true, d.ReadUnverifiedSettings().HasStartedIntact
	case message.RegionRelaysKind:
		if nodes := d.ReadRegionRelays(); d.IsValid() {
			e.receiveRegionRelays(p, nodes)
		}
	case message.RelayEndKind:
		e.getReplica(d.Range).leaveRelayIfFrom(p)
	case message.PromiseTimeKind:
		p.holderStream.promiseTime = d.ReadPromiseTime()
	case message.ReleaseKind:
		if index := d.ReadNumber(); index > filter.releasedIndex || p.holderStream.promiseTime.VisibleAt != 0 {
			e.getReplica(d.Range).recordWatermark(p, index)
		}
	case message.CoverKind, message.UncoverKind, message.EpochKind, message.BlockageKind, message.LeaderKind, message.SnapshotPendingKind, message.DigestKind,
		message.ReleasedTermKind:
		e.getReplica(d.Range).receiveVoterStreamRecord(p, d)
	default:
	}
}

func (r *replica) recordWatermark(p *peer, index uint64) {
	if l := r.findVoterSubscription(p); l != nil && l.IsCovering {
		r.recordPromise(l, index)
	}
}

func (r *replica) receiveVoterStreamRecord(p *peer, d *message.Decoder) {
	switch e := r.engine; d.Kind {
	case message.CoverKind:
		cover := d.ReadCover()
		if l := r.findVoterSubscription(p); l != nil && d.IsValid() && r.isCurrentEpoch(cover.Epoch, cover.Ballot) {
			l.IsPrefixVerified = cover.IsPrefixVerified
			r.setCover(p, true, cover.Base)
			r.recordPromise(l, cover.Base)
			if !cover.IsPrefixVerified {
				r.writeSubscription(l) // The last report may be older than the voter's lineage.
			}
		}
	case message.EpochKind:
		if announced := d.ReadEpochRecord(); d.IsValid() {
			r.receiveEpoch(p, announced)
		}
	case message.BlockageKind:
		if blockage, l := d.ReadBlockage(), r.findVoterSubscription(p); l != nil {
			l.blockage = blockage
		}
	case message.ReleasedTermKind:
		if term, l := d.ReadNumber(), r.findVoterSubscription(p); l != nil {
			l.releasedTerm = term
		}
	case message.UncoverKind:
		r.setCover(p, false, 0)
	case message.LeaderKind:
		// A voter of a divergent epoch sends its records too, and never covers.
		if hint, l := d.ReadLeader(), r.findVoterSubscription(p); hint.Node != 0 && (len(r.epochs.ancestry) == 0 || l != nil && l.IsCovering) {
			r.setLeaderHint(hint.Term, e.getPeer(hint.Node))
		}
	case message.SnapshotPendingKind:
		// The snapshot uses another channel, and may be installed already. A base of zero cancels it.
		if base := d.ReadPosition(); r.follower.source == p && (base.Index == 0 || lineage.GetEpoch(base.Term) == r.state.Epoch) {
			r.follower.isSnapshotPending = r.state.Log.GetLast().IsBefore(base)
			if r.follower.isSnapshotPending {
				r.raiseReleasedIndex(base.Index)
			}
		}
	case message.DigestKind:
		if digest := d.ReadDigest(); d.IsValid() {
			r.recordDigest(p.id, digest.Position, digest.Hash)
		}
	default:
	}
}
