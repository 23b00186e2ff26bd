package replica

import (
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/message"
)

// pauseState records the intervals that the elapsed clock has not measured correctly.
type pauseState struct {
	// detectedAt is when a voter last revealed a pause that the machine did not report. It counts as a resume.
	detectedAt clock.Instant
	// handledAt is detectedAt once the leases have ended. Readers load it without the caller's lock.
	handledAt atomic.Int64
	// suspendedTime is the part of the elapsed time that reported suspends may have inflated.
	suspendedTime time.Duration
	check         pauseCheckState
	// publishedCheck is for the node's other engines. globalCheck is nil, or for a regional keyspace that of the first engine.
	publishedCheck atomic.Pointer[pauseCheckResult]
	globalCheck    *atomic.Pointer[pauseCheckResult]
}

// getPossibleResumeTime returns the time up to which a pause of unknown length may have stopped the deadlines of writes, or zero.
func (e *Engine) getPossibleResumeTime() clock.Instant {
	return max(e.clock.reading.ResumedAt, e.clock.pause.check.suspectedAt)
}

// getRunningTime returns an elapsed time that never advances too fast, which holders can compare with their own.
func (e *Engine) getRunningTime() clock.Instant { return e.clock.now.Add(-e.clock.pause.suspendedTime) }

// recordResume is called with each reading before it replaces e.clock.reading.
func (e *Engine) recordResume(next *clock.Reading) {
	if e.clock.now != 0 && next.ResumedAt > e.clock.reading.ResumedAt {
		e.clock.pause.suspendedTime += next.ResumedAt.Sub(e.clock.now)
		e.expireQueuedProposals()
		e.counters.ClockPauseCount++
	}
	next.ResumedAt = max(next.ResumedAt, e.clock.pause.detectedAt)
}

// detectPause ends every lease and discards the quorum estimate if reply proves that this node's clocks have stood still.
// The elapsed time does not jump, so no other node concludes the same from this node's replies.
func (e *Engine) detectPause(p *peer, reply message.LeaseReply) {
	if p == e.self || !p.holderStream.pauseDetector.CheckReply(&e.clock.reading, reply.EchoAt, reply.SentAt) {
		return
	}
	e.clock.pause.detectedAt, e.clock.reading.ResumedAt = e.clock.now, e.clock.now
	for _, voter := range e.peerList {
		e.holder.DiscardGrants(&voter.replyTimes, e.clock.now)
	}
	e.updateQuorumEstimate()
	e.expireQueuedProposals()
	e.beginPauseCheckAfterDetection(p)
	e.clock.pause.handledAt.Store(int64(e.clock.now))
	e.counters.ClockPauseCount++
	e.logger.Warn("a voter's elapsed time has advanced further than this node's: the machine was paused with its clocks, "+
		"and reads since then may have been stale", "voter", e.getNodeName(p.id))
}

// maxDetectorAge limits the pause that drift could hide from the detector of an earlier stream to 120 ms.
const maxDetectorAge = time.Minute

// mayPrecedeResume reports whether a pause of unknown length may have outlasted the write's deadline (rule R5). A client's
// write can have waited for the engine since its timeout began.
func (op *operation) mayPrecedeResume() bool {
	resumedAt := op.replica.engine.getPossibleResumeTime()
	return op.arrivedAt <= resumedAt || resumedAt != 0 && op.hop == message.FromClient && op.deadline <= resumedAt.Add(clientTimeout)
}

// expireQueuedProposals follows a resume, for the same reason.
func (e *Engine) expireQueuedProposals() {
	expireProposal := func(p *proposal, mayBeReordered bool) {
		p.acceptDeadline = min(p.acceptDeadline, e.clock.now)
		if mayBeReordered && e.isUnchecked(p) { // An overdue write may have been accepted after it.
			p.isRefused, p.hasFailedPauseCheck = true, true
		}
	}
	for _, r := range e.replicaList {
		if r.voter == nil {
			continue
		}
		// A single proposal has no other to be reordered with, unless a sole voter has appended one without a check.
		mayBeReordered := len(r.voter.proposals) > 1 || len(r.voter.appliedVoters) == 1
		for _, p := range r.voter.proposals {
			expireProposal(p, mayBeReordered)
		}
		if r.voter.leader != nil {
			for write := range r.voter.leader.waiting.all.IterateWrites() {
				expireProposal(write.proposal, true)
			}
		}
	}
}

// GetPauseDetectionTimes returns the earliest and the latest of the times at which each engine last detected a pause, which
// are zero without one. No engine has a lease or a clock estimate from before the earliest.
func (s EngineSet) GetPauseDetectionTimes() (earliest, latest clock.Instant) {
	earliest = clock.Never
	for _, e := range s {
		if !e.isKeyspaceServed.Load() {
			continue // It has no peer that could reveal a pause, and no command depends on it.
		}
		detectedAt := clock.Instant(e.clock.pause.handledAt.Load())
		earliest, latest = min(earliest, detectedAt), max(latest, detectedAt)
	}
	return earliest, latest
}
