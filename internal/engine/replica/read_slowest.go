package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/message"
)

const (
	// slowReadThreshold is the wait, beyond the clock's uncertainty, from which a read is counted and logged.
	slowReadThreshold   = 20 * time.Millisecond
	slowReadLogInterval = time.Second
)

// waitCause is what a read has waited for. docs/policy.md lists the values.
type waitCause string

const (
	missingEntry    waitCause = "feed"
	missingPromises waitCause = "promises"
	splitPromises   waitCause = "split"
	uncertainTime   waitCause = "clock"
	missingLease    waitCause = "lease"
	forwardedRead   waitCause = "forward"
	engineQueue     waitCause = "queue"
	storeRead       waitCause = "store"
)

// slowRead is the slowest read since the last log line.
type slowRead struct {
	count   int
	logAt   clock.Instant
	wait    time.Duration
	cause   waitCause
	rangeID topology.RangeID
}

// findWaitCause returns why the entry after the visible prefix is not visible.
func (r *replica) findWaitCause() waitCause {
	switch next := r.state.Visible.Index + 1; {
	case next > r.state.Log.GetLastIndex() && next <= r.state.ReleasedIndex:
		return missingEntry
	case next <= r.state.ReleasedIndex && r.promises.IsShowable(r.state.Log.GetEntry(next)):
		return uncertainTime
	case 2*r.promises.CountReleases(next) >= len(r.getVoters()):
		return splitPromises
	default:
		return missingPromises
	}
}

// getLastWaitCause takes a read that the engine answers now, after wait.
func (op *operation) getLastWaitCause(wait time.Duration) waitCause {
	switch {
	case 2*op.replica.engine.clock.now.Sub(op.arrivedAt) < wait:
		return engineQueue
	case op.path != nil:
		return forwardedRead
	case op.waitCause == "" && op.target.Index != 0: // It has timed out.
		return op.replica.findWaitCause()
	case op.waitCause == "":
		return storeRead
	default:
		return op.waitCause
	}
}

// recordReadTime takes a read that the engine answers now.
func (e *Engine) recordReadTime(op *operation) {
	if op.hop != message.FromClient {
		return
	}
	wait := e.clock.now.Sub(op.arrivedAt) + op.queueDelay
	cause := op.getLastWaitCause(wait)
	e.recordReadWait(cause, wait)
	if wait < slowReadThreshold || e.clock.wall.IsBounded() && wait < slowReadThreshold+e.clock.wall.GetWidth() {
		return
	}
	e.counters.SlowReadCount++
	slowest := &e.slowestRead
	if slowest.count++; slowest.count == 1 {
		slowest.logAt = e.clock.now.Add(slowReadLogInterval)
	}
	if wait > slowest.wait {
		slowest.wait, slowest.cause, slowest.rangeID = wait, cause, op.replica.id
	}
}

func (e *Engine) logSlowReadsIfDue() {
	slowest := e.slowestRead
	if slowest.count == 0 || e.clock.now < slowest.logAt {
		return
	}
	e.slowestRead = slowRead{}
	getName := func(p *peer) string {
		if p == nil {
			return ""
		}
		return e.getNodeName(p.id)
	}
	r := e.getReplica(slowest.rangeID)
	e.logger.Info("slow reads", "count", slowest.count, "max_wait", slowest.wait.Round(time.Millisecond), "cause", slowest.cause,
		"range", r.id, "leader", getName(r.leaderHint), "source", getName(r.getFeedSource()))
}
