package replica

import (
	"cmp"
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/core/field"
	"leasekv/internal/core/lease"
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/core/recovery"
	"leasekv/internal/policy"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
	"leasekv/internal/wire"
)

// voterStream is the voter's end of a lease stream.
type voterStream struct {
	rankEncoding
	peer                          *peer
	token                         uint64
	sendSequence, receiveSequence uint64
	records                       []byte
	deadline                      sendDeadline
	needsReport                   bool
	subscriptionCount             int
	subscriberIndex               int // The holder's index among the subscribers of the last range.

	grantee         *grantee
	echoAt, grantAt clock.Instant // In the holder's time: the latest request received, and the latest granted.
	lastRequestAt   clock.Instant
	clockRequest    clockRequest  // Of the latest renewal.
	responsiveSince clock.Instant // Zero while the holder does not keep up.
	isGranted       bool

	// As the holder last reported.
	grantDuration, roundTrip, lead   time.Duration
	demand                           policy.Ticket // Its writes in progress or waiting for this leader.
	isLagging, isCongested, hasLease bool

	feedSender
	snapshotSender
}

// subscriber is a holder's subscription to one range at this voter.
type subscriber struct {
	node         topology.NodeID
	stream       *voterStream
	acknowledged lease.Acknowledgements
	flags        subscriptionFlags
	isFeedHeld   bool // The range is in the stream's heldFeeds.
	// isVouchedFor is set once this voter's log has had a reported position, and isCopyChecked once report needs no further check.
	isVouchedFor, isCopyChecked bool
	feed                        feedCursor
	report                      copyReport
}

// subscriptionFlags describes the holder's copy.
type subscriptionFlags uint8

const (
	isLeavingFlag  subscriptionFlags = 1 << iota // The holder asks to be removed from the roster.
	isLoadedFlag                                 // The holder has a copy.
	isVoterFlag                                  // The holder has the voter role, so a node without a current copy can find the range there.
	isRequiredFlag                               // The holder is a voter whose committed voter set includes this node.
)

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
		if *index, isFound = r.searchSubscribers(node); !isFound {
			return nil
		}
	}
	return &r.subscribers[*index]
}

func (r *replica) addSubscriber(s *voterStream, flags subscriptionFlags, report copyReport) {
	index, isFound := r.searchSubscribers(s.peer.id)
	if !isFound {
		r.subscribers = slices.Insert(r.subscribers, index, subscriber{node: s.peer.id, stream: s})
		s.subscriptionCount++
	}
	holder := &r.subscribers[index]
	if (holder.flags^flags)&(isVoterFlag|isRequiredFlag) != 0 {
		r.requestRelink()
	}
	holder.flags = flags
	r.receiveCopyReport(holder, report)
	switch {
	case r.isVoting() && isFound:
		r.writeVoterRecord(s, releaseRecord, r.voter.getReleasedIndex())
	case r.isVoting():
		r.voter.coverSubscriber(holder)
	case !isFound && r.blockage.Cause != recovery.NotBlocked:
		r.writeVoterRecord(s, blockageRecord, uint64(r.blockage.Cause), uint64(r.blockage.Node))
	}
	r.requestMembershipReview()
}

func (r *replica) removeSubscriber(node topology.NodeID) {
	if index, isFound := r.searchSubscribers(node); isFound {
		if r.subscribers[index].flags&(isVoterFlag|isRequiredFlag) != 0 {
			r.requestRelink()
		}
		r.subscribers[index].stopFeed()
		r.subscribers[index].stream.subscriptionCount--
		r.subscribers = slices.Delete(r.subscribers, index, index+1)
		r.requestMembershipReview()
	}
}

// writeVoterRecord appends a record about r to the stream to one holder.
func (r *replica) writeVoterRecord(s *voterStream, kind recordKind, fields ...uint64) {
	s.records = appendRecord(s.records, kind, r.id, fields...)
	r.engine.requireArrival(&s.deadline, 0, 0)
}

// broadcastRecord appends a record about r to the stream to each of its holders.
func (r *replica) broadcastRecord(kind recordKind, fields ...uint64) {
	var scratch [48]byte
	r.broadcastBytes(appendRecord(scratch[:0], kind, r.id, fields...), true)
}

// broadcastBytes appends an encoded record, which waits for the next message of each stream unless it is urgent.
func (r *replica) broadcastBytes(record []byte, isUrgent bool) {
	for index := range r.subscribers {
		s := r.subscribers[index].stream
		if s.records = append(s.records, record...); isUrgent {
			r.engine.requireArrival(&s.deadline, 0, 0)
		}
	}
}

func (e *Engine) closeVoterStream(p *peer) {
	s := p.voterStream
	if s == nil {
		return
	}
	p.voterStream = nil
	e.sendOutbox(p, transport.FeedChannel) // Its header names this stream.
	for index := 0; index < len(e.replicaList) && s.subscriptionCount > 0; index++ {
		e.replicaList[index].removeSubscriber(p.id)
	}
	e.cancelSnapshots(s)
}

func (e *Engine) resetVoterStream(p *peer, token uint64) {
	e.closeVoterStream(p)
	e.sendLeaseMessage(p, e.beginLeaseMessage(p, streamResetMessage, token, 0))
}

func (e *Engine) receiveLeaseRequest(p *peer, token uint64, reader *wire.Reader) {
	sequence := reader.ReadUvarint()
	if sequence == 1 {
		e.closeVoterStream(p)
		p.voterStream = &voterStream{peer: p, token: token, grantee: e.getGrantee(p.id, rangelog.ProcessID(reader.ReadUint64()))}
	}
	s := p.voterStream
	if s == nil || s.token != token || sequence != s.receiveSequence+1 {
		e.resetVoterStream(p, token)
		return
	}
	s.receiveSequence = sequence
	requestAt, confirmedAt := field.ReadInstant(reader), field.ReadInstant(reader)
	if reader.ReadBool() {
		e.receiveHolderReport(s, reader)
	}
	for reader.HasMore() {
		e.receiveHolderStreamRecord(s, reader)
	}
	if reader.GetError() != nil {
		e.resetVoterStream(p, token)
		return
	}
	s.echoAt, s.lastRequestAt = requestAt, e.now
	if len(s.heldFeeds) == 0 {
		s.feedCompleteAt = requestAt
	}
	e.decideGrant(s, confirmedAt)
}

func (e *Engine) receiveHolderReport(s *voterStream, reader *wire.Reader) {
	rank, grantDuration := s.readRank(reader), min(field.ReadDuration(reader), e.timing.GetMaxGrantDuration())
	s.roundTrip, s.lead, s.isLagging = field.ReadDuration(reader), field.ReadDuration(reader), reader.ReadBool()
	s.hasLease, s.isCongested, s.demand = reader.ReadBool(), reader.ReadBool(), policy.Ticket(reader.ReadUvarint())
	snapshotBytes, feedOffset := reader.ReadUvarint(), reader.ReadUvarint()
	s.clockRequest = e.readClockRequest(reader)
	if reader.GetError() != nil {
		return
	}
	s.needsReport = true
	e.requestFlush()
	e.offerConfiguration(s.peer, rank)
	e.recordSnapshotProgress(s, snapshotBytes)
	e.resumeFeeds(s, feedOffset)
	if grantDuration != s.grantDuration {
		s.grantDuration, e.needsMembershipReview = grantDuration, true
	}
}

func (e *Engine) receiveHolderStreamRecord(s *voterStream, reader *wire.Reader) {
	kind, r := readKind(reader), e.readReplica(reader)
	switch holder := r.findSubscriberNear(s.peer.id, &s.subscriberIndex); kind {
	case subscribeRecord:
		if flags, report := subscriptionFlags(reader.ReadUvarint()), readCopyReport(reader); reader.GetError() == nil {
			r.addSubscriber(s, flags, report)
		}
	case unsubscribeRecord:
		// The holder may have subscribed again, and must not take a cover that is in flight for the new one.
		r.removeSubscriber(s.peer.id)
		r.writeVoterRecord(s, uncoverRecord)
	case acknowledgeRecord:
		if position := field.ReadPosition(reader); holder != nil && holder.acknowledged.AddPosition(position) {
			if r.isVoting() && r.voter.Blocker == holder.node {
				r.voter.requestStep()
			}
		}
	case followRecord:
		// Until the holder knows the epoch, its copy can still grow by entries that the epoch has lost.
		if committed, storedIndex := field.ReadPosition(reader), reader.ReadUvarint(); holder != nil && lineage.GetEpoch(holder.report.term) == r.Epoch {
			r.startFeed(holder, committed, storedIndex)
		}
	case unfollowRecord:
		if holder != nil {
			holder.stopFeed()
		}
	default:
		reader.Fail()
	}
}

// sendLeaseReply sends the pending records, followed in effect by the latest grant.
func (e *Engine) sendLeaseReply(p *peer) {
	s := p.voterStream
	if !s.needsReport && len(s.records) == 0 {
		return
	}
	s.sendSequence++
	e.keepConnected(p, s.sendSequence, transport.RequestChannel, transport.FeedChannel)
	message := wire.AppendUvarints(e.beginLeaseMessage(p, leaseReplyMessage, s.token, s.sendSequence),
		field.EncodeInstant(e.now), field.EncodeInstant(s.echoAt), field.EncodeDuration(s.echoAt.Sub(s.grantAt)), wire.EncodeBool(s.needsReport))
	if s.needsReport {
		message = wire.AppendUvarints(message, s.encodeRank(e.cluster), uint64(e.health), uint64(e.followerCount),
			uint64(e.admission.GetWindow(e.busyOriginCount)), uint64(e.batchingLevel), wire.EncodeBool(e.isCongested),
			uint64(100*e.utilization), wire.EncodeBool(e.isCatchingUp()), field.EncodeDuration(e.maxHolderRoundTrip),
			wire.EncodeBool(e.admission.HasQueue(e.now)))
		message = e.appendClockReport(message, s.clockRequest)
	}
	message = append(message, s.records...)
	s.records, s.needsReport = s.records[:0], false
	e.sendLeaseMessage(p, message)
}
