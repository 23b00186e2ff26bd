package replica

import (
	"math"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// Rule R5: a pause of this machine between the start of a write's timeout and a sample of the target's clock would prolong the
// converted deadline. A peer in another site whose samples span that interval rules the pause out. If there is none, wall time limits the deadline.

// timeoutStart is a reading of this node's clocks that no pause separates from the computation of a write's deadline.
type timeoutStart struct {
	at clock.Instant
	// minWallOffset is a lower bound of the wall time minus the elapsed time.
	minWallOffset int64
}

// getTimeoutStart is called when request arrives. One with a Deadline can have waited in its connection.
func (e *Engine) getTimeoutStart(request *command.Request) timeoutStart {
	start := timeoutStart{at: e.clock.now, minWallOffset: e.estimateWallTime().Earliest - int64(e.clock.now)}
	if timeout := clientTimeout; request.Deadline != 0 {
		if request.Priority == command.LowPriority {
			timeout = protocol.AnswerTimeout * protocol.BulkTimeoutFactor
		}
		start = timeoutStart{min(start.at, request.Deadline.Add(-timeout)), min(start.minWallOffset, e.clock.pause.check.minWallOffset)}
	}
	return start
}

// getRemoteTimeoutStart is called when another node's write arrives. A pause can have followed the sample to which its deadline refers.
func (e *Engine) getRemoteTimeoutStart(deadline message.Deadline) timeoutStart {
	return timeoutStart{at: deadline.ReferenceAt.Add(e.clock.pause.suspendedTime), minWallOffset: e.clock.pause.check.minWallOffset}
}

// pauseCheck says whether elapsed clocks rule out an undetected pause of this machine.
type pauseCheck uint8

const (
	pauseExcluded pauseCheck = iota
	pauseCheckPending
	pauseCheckUnavailable
)

// checkForPause covers the interval from start to the latest sample of target's clock.
func (e *Engine) checkForPause(target *peer, start timeoutStart) pauseCheck {
	if target == nil || target == e.self || target.reference.continuousSince < start.at {
		return pauseExcluded
	}
	result := pauseCheckUnavailable
	if target.reference.resumedAt != 0 { // Its wall clock may have stopped together with this node's.
		result = pauseCheckPending
	}
	if check := &e.clock.pause.check; check.isFollowingGlobalCheck {
		if check.checkedUntil >= target.reference.continuousSince {
			return pauseExcluded
		}
		result = pauseCheckPending
	}
	for _, p := range e.peerList {
		switch since := p.reference.continuousSince; {
		case !e.isPausedSeparately(p) || since == 0 || since >= start.at:
		case p.EchoAt >= target.reference.continuousSince:
			return pauseExcluded
		case p.isResponsive() && p.hasCurrentReference():
			result = pauseCheckPending
		}
	}
	return result
}

// needsPauseCheck reports whether the write must wait for a peer's next lease reply before it goes to target.
func (op *operation) needsPauseCheck(target *peer) bool {
	return op.acceptDeadline != 0 && op.replica.engine.checkForPause(target, op.timeoutStart) == pauseCheckPending
}

// getMaxDeadlineDuration returns a limit for message.Deadline.Duration that an undetected pause cannot have raised.
func (e *Engine) getMaxDeadlineDuration(target *peer, deadline clock.Instant, start timeoutStart) time.Duration {
	switch check, reference := e.checkForPause(target, start), &target.reference; {
	case check == pauseExcluded:
		return math.MaxInt64
	case check == pauseCheckPending || reference.maxWallOffset == 0:
		return 0
	default:
		return max(deadline.Sub(reference.sentAt)+time.Duration(start.minWallOffset-reference.maxWallOffset), 0)
	}
}
