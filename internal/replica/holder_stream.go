package replica

import (
	"encoding/binary"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/core/field"
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/policy"
	"leasekv/internal/storage"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

// holderStream is the holder's end of a lease stream. Both ends number their messages. After a gap, or a restart
// of the voter, the holder opens a stream with a new token, on which no range is covered yet.
type holderStream struct {
	rankEncoding
	token                         uint64
	sendSequence, receiveSequence uint64
	records                       []byte
	deadline                      sendDeadline
	needsRenewal                  bool
	voterSentAt                   clock.Instant // Echoed, so that the voter knows that the holder keeps up.

	feedOffset uint64 // Confirmed, which reopens the voter's window.
	// feedCompleteAt is a local time by which the voter had committed no entry that it has not delivered.
	feedCompleteAt clock.Instant

	snapshotSequence uint64 // The last snapshot chunk received.
	snapshotBytes    uint64 // Snapshot bytes stored or discarded, which reopen the voter's window.
	install          *snapshotInstall
}

// holderState is the node-level state of the holder role.
type holderState struct {
	grantDuration         time.Duration // Requested from the leaders; zero until the round trips are known.
	grantDurationFittedAt clock.Instant
	maxRoundTrip          time.Duration // To a voter.
	// lastPeerChangeAt is the last time at which a voter or a holder failed or returned.
	lastPeerChangeAt                   clock.Instant
	linkedVoterCount, timelyVoterCount int
	stalledVoterCount                  int // Of the timely ones, without this node.
	leaseScratch                       []byte
}

// openHolderStream starts to request leases from p. The peer counts as live until it had time to answer.
func (e *Engine) openHolderStream(p *peer) {
	if p.holderStream == nil {
		p.holderStream = &holderStream{token: e.options.Random.Uint64(), needsRenewal: true}
		p.isLive, p.lastReplyAt, p.stableSince = true, e.now.Add(e.timing.GetMaxGrantDuration()), e.now
		e.requestFlush()
	}
}

func (e *Engine) reopenHolderStream(p *peer) {
	if install := p.holderStream.install; install != nil && install.replica.install == install {
		install.replica.abortInstall()
	}
	p.holderStream = &holderStream{token: e.options.Random.Uint64(), needsRenewal: true}
	e.requestFlush()
	for index := 0; index < len(e.replicaList) && p.linkCount > 0; index++ {
		e.replicaList[index].resubscribe(p)
	}
}

// writeHolderRecord appends a record about r to the stream to voter p.
func (r *replica) writeHolderRecord(p *peer, kind recordKind, fields ...uint64) {
	p.holderStream.records = appendRecord(p.holderStream.records, kind, r.id, fields...)
	r.engine.requireArrival(&p.holderStream.deadline, 0, 0)
}

func (e *Engine) sendLeaseRequest(p *peer) {
	s := p.holderStream
	if !s.needsRenewal && len(s.records) == 0 {
		return
	}
	s.sendSequence++
	e.keepConnected(p, s.sendSequence, transport.RequestChannel)
	message := e.beginLeaseMessage(p, leaseRequestMessage, s.token, s.sendSequence)
	if s.sendSequence == 1 {
		message = binary.LittleEndian.AppendUint64(message, uint64(e.processID))
	}
	message = wire.AppendUvarints(message, field.EncodeInstant(e.now), field.EncodeInstant(s.voterSentAt), wire.EncodeBool(s.needsRenewal))
	if s.needsRenewal {
		grantDuration := e.grantDuration
		if e.drainStartedAt != 0 || p.linkCount == 0 {
			grantDuration = 0
		}
		message = wire.AppendUvarints(message, s.encodeRank(e.cluster), field.EncodeDuration(grantDuration),
			field.EncodeDuration(p.roundTrip.GetEstimate()), field.EncodeDuration(p.lead.GetEstimate()),
			wire.EncodeBool(e.isLagging), wire.EncodeBool(e.hasLease()), wire.EncodeBool(e.isCongested),
			uint64(max(p.window.used+p.window.queued, 0)), s.snapshotBytes, s.feedOffset)
		message = e.appendClockRequest(message)
	}
	message = append(message, s.records...)
	s.records, s.needsRenewal = s.records[:0], false
	e.sendLeaseMessage(p, message)
}

func (e *Engine) beginLeaseMessage(p *peer, kind recordKind, token, sequence uint64) []byte {
	var message []byte
	if p != e.self {
		message = e.leaseScratch[:0]
	}
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(append(message, byte(kind)), token), sequence)
}

func (e *Engine) sendLeaseMessage(p *peer, message []byte) {
	if p != e.self {
		e.leaseScratch = message
	}
	e.sendMessage(p, transport.LeaseChannel, message)
}

func (e *Engine) receiveLeaseReply(p *peer, token uint64, reader *wire.Reader) {
	s := p.holderStream
	if s == nil || s.token != token {
		return
	}
	if s.receiveSequence++; reader.ReadUvarint() != s.receiveSequence {
		e.reopenHolderStream(p)
		return
	}
	sentAt, echoAt := field.ReadInstant(reader), field.ReadInstant(reader)
	grantAt := echoAt.Add(-field.ReadDuration(reader))
	if reader.ReadBool() {
		e.receiveVoterReport(p, reader)
	}
	for reader.HasMore() {
		e.receiveVoterStreamRecord(p, reader)
	}
	if reader.GetError() != nil || echoAt > e.now {
		e.reopenHolderStream(p)
		return
	}
	s.voterSentAt = sentAt
	// Rule R1: readers must see the intents before the grant that follows them.
	e.settleReplicas()
	e.leaseGroups.RecordGrant(&p.ReplyTimes, grantAt, e.now)
	if echoAt > p.EchoAt || p.EchoAt == 0 {
		e.recordEcho(p, echoAt)
	}
	p.notifyEchoWaiters()
}

func (e *Engine) receiveVoterReport(p *peer, reader *wire.Reader) {
	rank, reportedHealth, followerCount := p.holderStream.readRank(reader), health(reader.ReadUvarint()), reader.ReadUvarint()
	window, batchingLevel := policy.Ticket(reader.ReadUvarint()), uint8(min(reader.ReadUvarint(), maxBatchingLevel))
	p.isCongested, p.utilization = reader.ReadBool(), float64(reader.ReadUvarint())/100
	isCatchingUp := reader.ReadBool() || !p.isLive || e.now.Sub(p.stableSince) < e.timing.Period
	p.maxHolderRoundTrip, p.hasQueuedWrites = field.ReadDuration(reader), reader.ReadBool()
	exchange := e.readClockReport(reader)
	if reader.GetError() != nil {
		return
	}
	e.offerConfiguration(p, rank)
	p.followerCount, p.window.limit, p.batchingLevel = int(followerCount), window, batchingLevel
	if p.isCatchingUp != isCatchingUp {
		p.isCatchingUp, e.unsweptCount = isCatchingUp, len(e.replicaList)
	}
	if p.health != reportedHealth {
		p.health, p.stableSince = reportedHealth, e.now
		e.handlePeerChange(p)
	}
	e.recordClockExchange(p, rank, exchange)
}

func (e *Engine) receiveVoterStreamRecord(p *peer, reader *wire.Reader) {
	kind, rangeID := readKind(reader), e.readRangeID(reader)
	switch filter := &e.filters[rangeID]; kind {
	case keyIntentRecord, rosterIntentRecord, voterIntentRecord:
		if announced := readIntent(kind, reader); reader.GetError() == nil && !filter.hasIntent(announced.Position) {
			e.getReplica(rangeID).recordIntent(p, announced)
		}
	case releaseRecord:
		if index := reader.ReadUvarint(); index > filter.releasedIndex {
			e.getReplica(rangeID).recordWatermark(p, index)
		}
	default:
		e.getReplica(rangeID).receiveVoterStreamRecord(p, kind, reader)
	}
}

func (r *replica) recordWatermark(p *peer, index uint64) {
	if l := r.findLink(p); l != nil && l.IsCovering {
		r.engine.filters[r.id].releasedIndex = index
		r.raiseReleasedIndex(index)
	}
}

func (r *replica) receiveVoterStreamRecord(p *peer, kind recordKind, reader *wire.Reader) {
	switch e := r.engine; kind {
	case coverRecord:
		base, epoch, isVouchedFor := reader.ReadUvarint(), readEpoch(reader), reader.ReadBool()
		r.observeEpoch(epoch)
		if l := r.findLink(p); l != nil && epoch == r.Epoch {
			l.IsVouchedFor = isVouchedFor
			r.setCover(p, true, base)
			if !isVouchedFor {
				r.writeSubscription(l) // The last report may be older than the voter's lineage.
			}
		}
	case epochRecord:
		r.observeEpoch(readEpoch(reader))
	case blockageRecord:
		if blockage, l := readBlockage(reader), r.findLink(p); l != nil {
			l.blockage = blockage
		}
	case uncoverRecord:
		r.setCover(p, false, 0)
	case leaderRecord:
		if term, leaderID := reader.ReadUvarint(), field.ReadNodeID(reader); leaderID != 0 {
			r.setLeaderHint(term, e.getPeer(leaderID))
		}
	case snapshotPendingRecord:
		// The snapshot uses another channel, and may be installed already. A base of zero cancels it.
		if base := field.ReadPosition(reader); r.source == p && (base.Index == 0 || lineage.GetEpoch(base.Term) == r.Epoch) {
			if r.isSnapshotPending = r.Log.GetLast().IsBefore(base); r.isSnapshotPending {
				r.raiseReleasedIndex(base.Index)
			}
		}
	case digestRecord:
		if position, digest := field.ReadPosition(reader), reader.ReadUvarint(); reader.GetError() == nil {
			r.recordDigest(p.id, position, digest)
		}
	default:
		reader.Fail()
	}
}

// acknowledgePosition tells the voters that this holder knows of position and of every earlier entry in its log.
func (r *replica) acknowledgePosition(position storage.Position, when rangelog.Schedule) {
	if e := r.engine; r.Acknowledged.IsBefore(position) {
		r.Acknowledged = position
		for index := range r.links {
			p := r.links[index].peer
			p.holderStream.records = appendRecord(p.holderStream.records, acknowledgeRecord, r.id, position.Term, position.Index)
			e.requireArrival(&p.holderStream.deadline, e.getArrivalDeadline(when, acknowledgementShare, p.maxHolderRoundTrip), p.roundTrip.GetEstimate())
		}
	}
}
