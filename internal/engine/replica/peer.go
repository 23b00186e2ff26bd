package replica

import (
	"bytes"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/network/transport"
)

const (
	// maxBatchBytes is the size at which an outbox is sent without waiting for the flush.
	maxBatchBytes    = 1 << 20
	maxFlushInterval = policy.MaxFlushInterval
	// maxProposalInterval bounds the time between two batches of an origin's proposals.
	maxProposalInterval = 4 * time.Millisecond
)

// peer is what this node knows of another node, or of itself: a voter is its own holder through the same streams.
type peer struct {
	id             topology.NodeID
	outbox         [transport.ChannelCount][]byte
	isAtLeaderSite bool // Caches Engine.isAtLeaderSite.

	// The peer as a voter, or as a target of forwarded commands.
	holderStream         *holderStream
	acknowledgementGroup groupNumber
	subscribedRangeCount int           // The number of ranges to which this node subscribes there.
	neededUntil          clock.Instant // Keeps the stream open, for liveness, without a subscription.
	replyTimes           lease.ReplyTimes
	EchoAt               clock.Instant // Of the latest reply, for liveness. Zero while there is no stream.
	detector             policy.FailureDetector
	returnedAt           clock.Instant // When it last answered after a timeout.
	lastReplyAt          clock.Instant
	replyDueAt           clock.Instant // The latest echo plus the longest round trip that leases allow.
	gapEndsAt            clock.Instant // When the reply to the first request after this node's last pause is due.
	gapDuration          time.Duration // The longest gap in the replies that the pauses before gapEndsAt explain.
	lastFeedAt           clock.Instant
	lastChunkAt          clock.Instant // When a snapshot chunk of the peer was last received or stored.
	isLive               bool
	wasLiveAtLastReply   bool
	queueDelay           time.Duration // By how much its last reply exceeded the round trip estimate.
	holdTime             time.Duration // The part of queueDelay for which the reply waited for the peer's flush.
	starvedQueueDelay    time.Duration // As in message.VoterReport.
	jitter               policy.Jitter // Of queueDelay.
	silence              silenceDetector
	// releaseDelay is the time from the peer's proposals until this voter releases them.
	releaseDelay              policy.Lead
	health                    health
	silentVoters              message.SilentVoters // As the peer last reported.
	stableSince               clock.Instant        // The last change of isLive or health.
	roundTrip                 policy.RoundTrip
	lead                      policy.Lead // Of the entries that the peer proposes.
	followerCount             int         // The number of nodes that the peer feeds, as it last reported.
	feedPath                  feedPath
	relay                     relayPeer
	regionRelaySites          []string       // As the peer last reported.
	transitPaths              []*transitPath // Of the entries that the peer proposes.
	maxHolderRoundTrip        time.Duration
	exclusionCause            policy.SlowCause // For which the peer excludes this node.
	hasQueuedWrites           bool
	batchingLevel             uint8
	isCongested, isCatchingUp bool

	window       writeWindow
	urgentDemand policy.UrgentDemand // Of the peer's proposals at this leader.
	reference    clockReference
	echoWaiters  []*replica         // Have writes that wait for the peer's next echo.
	firstForward rangelog.RequestID // The first command that the peer's process forwarded to this one.

	// The peer as a holder.
	voterStream *voterStream
	backoff     policy.Backoff

	grantAgesBatch          uint64 // The log write whose silence report the Raft outbox has.
	lastConfigurationSentAt clock.Instant
	probe                   probeResult
}

func (e *Engine) getPeer(id topology.NodeID) *peer {
	p := e.peers[id]
	if p == nil {
		p = &peer{id: id, isAtLeaderSite: e.isAtLeaderSite(id)}
		e.peers[id] = p
		e.peerList = append(e.peerList, p)
	}
	return p
}

// isResponsive reports whether the peer has answered a lease request, and still does.
func (p *peer) isResponsive() bool { return p.isLive && p.EchoAt != 0 }

// isQuorum reports whether isCounted accepts a quorum of voters. It passes nil as countVoters does.
func (e *Engine) isQuorum(voters []topology.NodeID, isCounted func(*peer) bool) bool {
	return rangelog.IsQuorum(voters, func(id topology.NodeID) bool { return isCounted(e.peers[id]) })
}

// countVoters counts the voters that isCounted accepts. It passes nil for a voter that this node has no record of.
func (e *Engine) countVoters(voters []topology.NodeID, isCounted func(*peer) bool) (count int) {
	for _, id := range voters {
		if isCounted(e.peers[id]) {
			count++
		}
	}
	return count
}

// countLiveVoters counts the voters that are not known to have failed.
func (e *Engine) countLiveVoters(voters []topology.NodeID) int {
	return e.countVoters(voters, mayBeLive)
}

func mayBeLive(p *peer) bool { return p == nil || p.holderStream == nil || p.isLive }

// getOutbox returns the buffer to which the caller appends whole records.
func (e *Engine) getOutbox(p *peer, channel transport.Channel) *[]byte {
	if len(p.outbox[channel]) >= e.options.MaxBatchBytes && p != e.self {
		e.sendOutbox(p, channel)
	}
	switch channel {
	case transport.RequestChannel:
		e.hasRequestOutput = true
	case transport.RaftChannel:
		e.requestFlush()
	default: // The feed has deadlines.
	}
	return &p.outbox[channel]
}

// getProposalOutbox is getOutbox for a proposal. That waits if others have just left, since a packet costs both nodes
// more than a write does, and the leader proposes only in a flush.
func (e *Engine) getProposalOutbox(p *peer) *[]byte {
	hadRequestOutput := e.hasRequestOutput
	outbox := e.getOutbox(p, transport.RequestChannel)
	e.hasRequestOutput, e.hasProposalOutput = hadRequestOutput, true
	return outbox
}

func (e *Engine) getProposalFlushTime() clock.Instant {
	if e.hasProposalOutput {
		return e.proposalsSentAt.Add(max(min(e.flushInterval, maxProposalInterval), e.getPacingInterval()))
	}
	return clock.Never
}

func (e *Engine) sendOutbox(p *peer, channel transport.Channel) {
	payload := p.outbox[channel]
	if len(payload) == 0 {
		return
	}
	p.outbox[channel] = recycleBuffer(payload)
	if p == e.self && p.outbox[channel] != nil {
		payload = bytes.Clone(payload) // The receiver retains it. Growing a new outbox would allocate several times as much.
	}
	e.sendMessage(p, channel, payload)
}

// recycleBuffer returns an empty buffer, with the array of buffer unless that is unusually large.
func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > 2*maxBatchBytes {
		return nil
	}
	return buffer[:0]
}

// sendMessage delivers a message to this node at once, so the caller must be at the top level of a call.
func (e *Engine) sendMessage(p *peer, channel transport.Channel, payload []byte) {
	if p == e.self {
		e.dispatchMessage(p, channel, payload)
	} else {
		e.options.Network.Send(p.id, channel, payload)
	}
}

// keepConnected sends an empty message with the first message of a lease stream, and then every minute or sooner.
// A failover would otherwise wait three round trips for a connection.
func (e *Engine) keepConnected(p *peer, sequence uint64, channels ...transport.Channel) {
	if sequence%1024 == 1 && p != e.self {
		for _, channel := range channels {
			e.options.Network.Send(p.id, channel, nil)
		}
	}
}

func (e *Engine) flushPeer(p *peer) {
	if s := p.holderStream; s != nil && e.takeFlushTime(&s.flushDueAt, s.needsRenewal || e.leases.acknowledger.hasDueAcknowledgements(p) || p == e.self) {
		e.sendLeaseRequest(p)
	}
	e.sendOutbox(p, transport.RaftChannel)
	s := p.voterStream
	if s == nil {
		return
	}
	isRenewal := s.needsReport
	if e.takeFlushTime(&s.flushDueAt, isRenewal || p == e.self) {
		e.sendLeaseReply(p)
	}
	if e.takeFlushTime(&s.feed.flushDueAt, isRenewal || len(p.outbox[transport.FeedChannel]) >= minEagerFeedBytes) {
		e.sendOutbox(p, transport.FeedChannel)
	}
}

// flushRequests sends commands and their replies without batching delay, and the proposals that are due.
func (e *Engine) flushRequests(isFlushDue bool) {
	if e.hasProposalOutput && isFlushDue || e.clock.now >= e.getProposalFlushTime() {
		e.hasRequestOutput, e.hasProposalOutput, e.proposalsSentAt = true, false, e.clock.now
	}
	for e.hasRequestOutput {
		e.hasRequestOutput = false
		for _, p := range e.peerList {
			e.sendOutbox(p, transport.RequestChannel)
		}
	}
}

func (e *Engine) receiveLeaseMessage(from *peer, d *message.Decoder) {
	if !d.ReadNext() {
		return
	}
	switch d.Kind {
	case message.LeaseRequestKind:
		e.receiveLeaseRequest(from, d.ReadLeaseRequest(), d)
	case message.LeaseReplyKind:
		reply := d.ReadLeaseReply()
		e.recordClockReference(from, reply)
		e.receiveLeaseReply(from, reply, d)
	case message.StreamResetKind:
		if from.holderStream != nil && from.holderStream.state.GetToken() == d.ReadNumber() {
			// A voter closes the stream of a silent holder, so its grants may be older than the elapsed clock shows.
			e.holder.DiscardGrants(&from.replyTimes, e.clock.now)
			e.reopenHolderStream(from)
		}
	default:
	}
}
