package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// Rule R5: after an undetected pause of its machine, a leader accepts writes whose deadlines have passed. They are harmless unless
// they follow a write that began after the pause. So it appends a proposal only once it knows that no such pause preceded it.

var replyLeaderPaused = command.EncodeTryAgain("the machine of the range's leader may have been paused")

// pauseCheckState is what the peers' clocks have shown about this node's.
type pauseCheckState struct {
	// checkedUntil is the time up to which there was no undetected pause.
	checkedUntil clock.Instant
	// minWallOffset and maxWallOffset bound the wall time minus the elapsed time at checkedUntil.
	minWallOffset, maxWallOffset int64
	// suspectedAt is when a wall clock or the global engine last suggested a pause. For writes, it counts as a resume.
	suspectedAt clock.Instant
	// neededAt is the latest time that needs a check, and requestedAt the latest echo that was requested for one.
	neededAt, requestedAt clock.Instant
	// expectsPeerUntil keeps hasResponsivePeer set while the sender of a write has time to answer.
	expectsPeerUntil  clock.Instant
	hasResponsivePeer bool
	// isFollowingGlobalCheck is set while only the peers of the global engine advance checkedUntil.
	isFollowingGlobalCheck bool
	waitingVoters          []*voter
}

// holderClock compares a holder's elapsed clock with this node's. A contradiction only discards the earlier samples, because a
// suspend of the holder explains it too.
type holderClock struct {
	detector clock.PauseDetector
	// continuousSince is the time of the first of the samples between which detector has found no pause, or zero.
	continuousSince clock.Instant
	// confirmedAt is when this node sent the last reply that the holder has confirmed.
	confirmedAt clock.Instant
}

// isPausedSeparately reports whether p's clock counts as evidence. The nodes of one site may share a hypervisor.
func (e *Engine) isPausedSeparately(p *peer) bool {
	return p != e.self && (e.isSingleSiteCluster || !e.isSameSitePeer(p))
}

// canRevealPause reports whether samples that began at continuousSince span every time that is still unchecked.
func (e *Engine) canRevealPause(continuousSince clock.Instant) bool {
	return continuousSince > e.clock.reading.ResumedAt && continuousSince <= e.clock.pause.check.checkedUntil
}

func (e *Engine) recordHolderClock(s *voterStream, request message.LeaseRequest) {
	if !e.isPausedSeparately(s.peer) || request.ConfirmedAt == 0 {
		return
	}
	confirmedAt, hasReference := e.convertRunningTime(request.ConfirmedAt), s.clock.detector.HasReference(&e.clock.reading)
	switch hasPaused := s.clock.detector.CheckReply(&e.clock.reading, confirmedAt, request.SentAt); {
	case hasPaused:
		s.clock = holderClock{continuousSince: e.clock.now}
	case !hasReference:
		s.clock.continuousSince = e.clock.now
	default:
		e.recordPauseCheck(s.clock.continuousSince, confirmedAt)
	}
	s.clock.confirmedAt = confirmedAt
}

// recordPauseCheck takes a peer's answer to a message of the time echoAt, which has revealed no pause.
func (e *Engine) recordPauseCheck(continuousSince, echoAt clock.Instant) {
	if e.canRevealPause(continuousSince) && echoAt > e.clock.pause.check.checkedUntil {
		e.advancePauseCheck(echoAt)
	}
}

func (e *Engine) advancePauseCheck(until clock.Instant) {
	check, wallTime := &e.clock.pause.check, e.estimateWallTime()
	check.checkedUntil, check.minWallOffset, check.maxWallOffset = until, wallTime.Earliest-int64(e.clock.now), wallTime.Latest-int64(e.clock.now)
	for _, v := range check.waitingVoters {
		v.awaitsPauseCheck = false
		v.markDirty()
	}
	check.waitingVoters = slices.Delete(check.waitingVoters, 0, len(check.waitingVoters))
}

// beginPauseCheckIfNeeded records the wall time of a start or a resume, before any deadline can refer to a later time.
func (e *Engine) beginPauseCheckIfNeeded() {
	if beganAt := max(e.clock.reading.ResumedAt, 1); e.clock.pause.check.checkedUntil < beganAt {
		e.advancePauseCheck(beganAt)
	}
}

// beginPauseCheckAfterDetection prefers the wall time of the peer that has revealed a pause, since this node's has stopped too.
func (e *Engine) beginPauseCheckAfterDetection(p *peer) {
	e.beginPauseCheckIfNeeded()
	check := &e.clock.pause.check
	check.maxWallOffset = max(check.maxWallOffset, p.reference.maxWallOffset+int64(p.reference.sentAt.Sub(e.clock.now)+p.roundTrip.GetEstimate()))
}

// requireSenderEcho keeps a sole voter from trusting its clock when another node's write arrives.
func (r *replica) requireSenderEcho(sender *peer) {
	if e := r.engine; e.isPausedSeparately(sender) && r.isVoting() && len(r.voter.appliedVoters) == 1 {
		check := &e.clock.pause.check
		check.hasResponsivePeer, check.expectsPeerUntil = true, e.clock.now.Add(e.timing.GetMaxGrantDuration())
		if !e.isHolderResponsive(sender) {
			e.watchPeer(sender.id)
		}
	}
}

// isPauseExcludedBySender reports whether the time in a proposal shows that no undetected pause preceded it. It normally does.
func (e *Engine) isPauseExcludedBySender(sender *peer, sentAt clock.Instant) bool {
	s := sender.voterStream
	return s != nil && sentAt != 0 && e.canRevealPause(s.clock.continuousSince) && s.clock.detector.IsTimeExplained(&e.clock.reading, sentAt)
}

// isUnchecked reports whether an undetected pause may have preceded p.
func (e *Engine) isUnchecked(p *proposal) bool {
	return p.needsPauseCheck && p.receivedAt > e.clock.pause.check.checkedUntil && !p.isRefused
}

// awaitPauseCheck reports whether p must wait, and then arranges the voter's next step. A sole voter that reaches no peer must trust its clock.
func (v *voter) awaitPauseCheck(p *proposal) bool {
	e := v.replica.engine
	check := &e.clock.pause.check
	if !e.isUnchecked(p) || !check.hasResponsivePeer && len(v.appliedVoters) == 1 {
		return false
	}
	if !v.awaitsPauseCheck {
		v.awaitsPauseCheck, check.waitingVoters = true, append(check.waitingVoters, v)
	}
	return true
}

// requestEchoIfNeeded asks the nearest peer. It opens a stream to a holder only if it has none to another node, as a sole voter does not.
func (e *Engine) requestEchoIfNeeded() {
	check := &e.clock.pause.check
	if check.neededAt <= max(check.requestedAt, check.checkedUntil) {
		return
	}
	echoAt := clock.Instant(time.Duration(e.clock.now).Truncate(time.Millisecond)) // As in a message.
	if echoAt < check.neededAt {
		e.flushDueAt = min(e.flushDueAt, echoAt.Add(time.Millisecond))
	}
	if echoAt == check.requestedAt {
		return
	}
	var nearest, nearestHolder *peer
	for _, p := range e.peerList {
		switch {
		case !e.isPausedSeparately(p):
		case p.isResponsive() && (nearest == nil || p.roundTrip.GetEstimate() < nearest.roundTrip.GetEstimate()):
			nearest = p
		case e.isHolderResponsive(p) && (nearestHolder == nil || p.voterStream.roundTrip < nearestHolder.voterStream.roundTrip):
			nearestHolder = p
		}
	}
	if target := cmp.Or(nearest, nearestHolder); target != nil {
		e.watchPeer(target.id).holderStream.needsRenewal = true
		check.requestedAt = echoAt
	}
}

// isHolderResponsive is false for an excluded holder, which must not delay writes.
func (e *Engine) isHolderResponsive(p *peer) bool {
	s := p.voterStream
	return s != nil && s.clock.confirmedAt != 0 && e.clock.now.Sub(s.clock.confirmedAt) < e.timing.GetMaxGrantDuration() && s.exclusion.Cause == policy.NotSlow
}

// restartPauseCheckIfNeeded gives up if no peer responds that could check the time since checkedUntil, as after a restart of all peers.
// Only wall clocks can then reveal a pause. A wrong one costs the writes in progress.
func (e *Engine) restartPauseCheckIfNeeded() {
	check := &e.clock.pause.check
	check.hasResponsivePeer, check.isFollowingGlobalCheck = e.clock.now < check.expectsPeerUntil, false
	peerWallOffset, echoAt, hasHolderSamples := int64(0), clock.Instant(0), false
	for _, p := range e.peerList {
		if !e.isPausedSeparately(p) {
			continue
		}
		isResponsive, isHolderResponsive := p.isResponsive(), e.isHolderResponsive(p)
		check.hasResponsivePeer = check.hasResponsivePeer || isResponsive || isHolderResponsive
		if isResponsive && e.canRevealPause(p.reference.continuousSince) || isHolderResponsive && e.canRevealPause(p.voterStream.clock.continuousSince) {
			return
		}
		if isResponsive && p.hasCurrentReference() && p.holderStream.pauseDetector.HasReference(&e.clock.reading) {
			peerWallOffset, echoAt = max(peerWallOffset, p.reference.minLocalWallOffset), max(echoAt, p.reference.wallTimeRequestedAt)
		}
		hasHolderSamples = hasHolderSamples || isHolderResponsive && p.voterStream.clock.detector.HasReference(&e.clock.reading)
	}
	e.followGlobalPauseCheck()
	uncheckedTime := e.clock.now.Sub(check.checkedUntil)
	if peerWallOffset == 0 {
		if hasHolderSamples { // A holder reports its wall time only in a reply.
			check.neededAt = e.clock.now
		}
		return
	}
	if peerWallOffset > check.maxWallOffset+int64(clock.AddDriftMargin(uncheckedTime)-uncheckedTime) {
		e.suspectPause()
	} else if echoAt > check.checkedUntil { // A pause may have followed the request.
		e.advancePauseCheck(echoAt)
	}
}

func (e *Engine) suspectPause() {
	e.clock.pause.check.suspectedAt = e.clock.now
	e.expireQueuedProposals()
	e.advancePauseCheck(e.clock.now)
}
