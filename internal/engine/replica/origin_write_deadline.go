package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// Each copy of a write has a deadline from which no leader accepts it, and UNCERTAIN is sent only
// once all have passed. The write then precedes every later write of its slot in the log, or is never in it (rule R5).
//
// A deadline is enforced in elapsed time, which is never too slow, and waited out in running time, which is never too fast.

// clockReference relates a peer's running time to that of this node.
type clockReference struct {
	token   uint64 // Of the lease stream.
	process rangelog.ProcessID
	// The peer's time was at least sentAt when that of this node was receivedAt.
	sentAt, receivedAt clock.Instant
	// pauseDetector is that of the stream. The next stream to the same process continues it, since a long pause ends a stream.
	pauseDetector *clock.PauseDetector
	// continuousSince is the time of the first of the samples between which pauseDetector has found no pause, or zero.
	continuousSince clock.Instant
	// resumedAt is the peer's last message.LeaseReply.ResumedAt. A change restarts continuousSince, because the same pause may have stopped this node.
	resumedAt clock.Instant
	// maxWallOffset is an upper bound of the peer's wall time minus its running time, or zero if it has reported none.
	maxWallOffset int64
	// minLocalWallOffset is a lower bound of the peer's wall time minus this node's elapsed time, or zero.
	minLocalWallOffset int64
	// wallTimeRequestedAt is when this node sent the request whose reply gave minLocalWallOffset.
	wallTimeRequestedAt clock.Instant
}

func (e *Engine) recordClockReference(p *peer, reply message.LeaseReply) {
	if p.holderStream == nil || p.holderStream.state.GetToken() != reply.Token {
		return
	}
	if reply.Sequence == 1 {
		if p.reference.pauseDetector != nil && p.reference.process == reply.Process && e.getRunningTime().Sub(p.reference.receivedAt) < maxDetectorAge {
			p.holderStream.pauseDetector = *p.reference.pauseDetector
		} else {
			p.reference.maxWallOffset = 0
		}
		p.reference.token, p.reference.process, p.reference.pauseDetector = reply.Token, reply.Process, &p.holderStream.pauseDetector
	}
	if p.reference.token == reply.Token {
		// A copy checks the sample, because the stream's detector gets no reply that is out of sequence.
		if detector := p.holderStream.pauseDetector; !detector.HasReference(&e.clock.reading) || detector.CheckReply(&e.clock.reading, reply.EchoAt, reply.SentAt) ||
			reply.ResumedAt != p.reference.resumedAt {
			p.reference.continuousSince = e.clock.now
		}
		p.reference.sentAt, p.reference.receivedAt, p.reference.resumedAt = reply.SentAt, e.getRunningTime(), reply.ResumedAt
		if e.isPausedSeparately(p) {
			e.recordPauseCheck(p.reference.continuousSince, reply.EchoAt)
		}
	}
}

// hasCurrentReference is false until the peer answers on the current stream, since it may have restarted.
func (p *peer) hasCurrentReference() bool {
	return p.holderStream != nil && p.holderStream.state.GetToken() == p.reference.token
}

// encodeDeadline returns a time of target's clock that is no later than deadline. Zero means none.
func (e *Engine) encodeDeadline(target *peer, deadline clock.Instant, start timeoutStart) message.Deadline {
	if deadline == 0 {
		return message.Deadline{}
	}
	reference := target.reference
	if target == e.self {
		reference = clockReference{process: e.processID, sentAt: e.getRunningTime(), receivedAt: e.getRunningTime()}
	}
	duration := e.getRunningTime().Sub(reference.receivedAt) + deadline.Sub(e.clock.now)
	if target != e.self {
		duration = min(duration, e.getMaxDeadlineDuration(target, deadline, start))
	}
	return message.Deadline{
		ReferenceAt: max(reference.sentAt, clock.Instant(time.Millisecond)), Duration: 2*duration - clock.AddDriftMargin(duration), Process: reference.process,
	}
}

// isReferenceObsolete reports whether the deadline refers to another process, or to a time before a resume, since the running time omits the suspend.
func (e *Engine) isReferenceObsolete(encoded message.Deadline) bool {
	referenceAt := encoded.ReferenceAt.Add(e.clock.pause.suspendedTime)
	return encoded.ReferenceAt != 0 && (encoded.Process != e.processID || referenceAt <= e.getPossibleResumeTime())
}

// decodeDeadline takes a deadline as past if its reference is obsolete.
func (e *Engine) decodeDeadline(encoded message.Deadline) clock.Instant {
	switch {
	case encoded.ReferenceAt == 0:
		return 0
	case e.isReferenceObsolete(encoded):
		return e.clock.now
	default:
		return encoded.ReferenceAt.Add(e.clock.pause.suspendedTime + encoded.Duration)
	}
}

func (e *Engine) hasDeadlinePassed(deadline clock.Instant) bool {
	return deadline != 0 && e.clock.now >= deadline
}

// issueDeadline returns the deadline of a copy of the write that is about to be sent, which is at most maxDuration ahead.
func (op *operation) issueDeadline(maxDuration time.Duration) clock.Instant {
	if op.acceptDeadline == 0 {
		return 0
	}
	e := op.replica.engine
	if op.mayPrecedeResume() {
		op.acceptDeadline = min(op.acceptDeadline, e.clock.now)
	}
	duration := min(min(op.acceptDeadline, op.deadline).Sub(e.clock.now), maxDuration)
	op.copiesExpireAt = max(op.copiesExpireAt, e.getRunningTime().Add(duration))
	return e.clock.now.Add(duration)
}

// getCopyLifetime returns the time for which a leader may still accept the write.
func (op *operation) getCopyLifetime() time.Duration {
	return op.copiesExpireAt.Sub(op.replica.engine.getRunningTime())
}

// transferTimePerByte lets a large write reach the leader at 2 Mbit/s. No renewal can pass it on the way.
const transferTimePerByte = 4 * time.Microsecond

// getForwardLifetime returns how far ahead a forward's deadline is. It is short, so that the key's writes resume within
// a lease period of target's failure. The conversion to target's clock and the transit use a round trip of it.
func (op *operation) getForwardLifetime(target *peer) time.Duration {
	return op.replica.engine.timing.Period/2 + target.roundTrip.GetEstimate() + time.Duration(op.request.GetSize())*transferTimePerByte
}

// renewForwardIfDue moves the deadline of a forwarded write, early enough for the renewal to reach the leader.
func (op *operation) renewForwardIfDue() {
	e, target := op.replica.engine, op.forwardedTo
	lifetime, remaining := op.getForwardLifetime(target), op.getCopyLifetime()
	if op.acceptDeadline == 0 || lifetime-remaining < e.timing.Period/6 || remaining >= op.deadline.Sub(e.clock.now) {
		return
	}
	outbox := e.getOutbox(target, transport.RequestChannel)
	*outbox = message.ForwardRenewal{
		RequestID: rangelog.RequestID{Origin: e.processID, Sequence: op.sequence}, Deadline: e.encodeDeadline(target, op.issueDeadline(lifetime), op.timeoutStart),
	}.AppendTo(*outbox, op.replica.id)
}

func (e *Engine) receiveForwardRenewal(renewal message.ForwardRenewal) {
	if op := e.origin.receivedForwards[renewal.RequestID]; op != nil {
		op.acceptDeadline = max(op.acceptDeadline, e.decodeDeadline(renewal.Deadline))
		op.replica.resendToElectorate(op)
	}
}

// mergeDeadlines gives all queued copies of a request the latest deadline of any. A new leader would otherwise refuse
// the first copy, accept the origin's next request, and then have to ignore the renewed copy.
func (v *voter) mergeDeadlines() {
	deadlines := make(map[rangelog.RequestID]clock.Instant, len(v.proposals))
	for _, p := range v.proposals {
		deadlines[p.RequestID] = max(deadlines[p.RequestID], p.acceptDeadline)
	}
	for _, p := range v.proposals {
		p.acceptDeadline = deadlines[p.RequestID]
	}
}
