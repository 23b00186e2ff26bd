package replica

import (
	"bytes"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// admittedBatch counts against the leader's commit window until lastIndex is committed.
type admittedBatch struct {
	lastIndex uint64
	offsets   policy.CommitOffsets
}

func (v *voter) confirmAdmittedBatches() {
	r, l := v.replica, v.leader
	for l != nil && len(l.uncommitted) > 0 && l.uncommitted[0].lastIndex <= r.Log.GetLastIndex() {
		r.engine.admission.RecordCommit(r.engine.now, l.uncommitted[0].offsets)
		l.uncommitted = l.uncommitted[1:]
	}
}

func (v *voter) discardAdmittedBatches() {
	for _, batch := range v.leader.uncommitted {
		v.replica.engine.admission.DiscardWrites(batch.offsets)
	}
	for _, p := range v.proposals {
		v.replica.engine.admission.DiscardWrites(policy.CommitOffsets{Request: p.ticket.Offset})
	}
}

// uplinkDelayUnit is the unit of the limits in hasUplinkRoom.
const uplinkDelayUnit = 400 * time.Millisecond

// hasUplinkRoom bounds this node's unanswered proposals at all leaders, whose windows do not know this node's bandwidth.
func (e *Engine) hasUplinkRoom(priority command.Priority) bool {
	return e.proposalWindow.HasRoom(e.now, uplinkDelayUnit, [...]float64{
		command.UnpipelinedPriority: 5, command.PipelinedPriority: 4, command.BulkPriority: 3, command.LowPriority: 2.5,
	}[priority])
}

// proposalDelay is the recent time from a proposal to one leader until its entry is in this node's log.
type proposalDelay struct {
	delay      time.Duration
	measuredAt clock.Instant
}

// getEstimate assumes that the queues have drained at half speed since the measurement.
func (d proposalDelay) getEstimate(now clock.Instant) time.Duration {
	return max(d.delay-now.Sub(d.measuredAt)/2, 0)
}

// getExpectedDelay returns the time that a write must have left. With less, it would probably end as UNCERTAIN.
// A small write adds nothing to the queues, so it is tried anyway.
func (w *writeWindow) getExpectedDelay(op *operation) time.Duration {
	if w.used == 0 || op.request.GetSize() < 1<<10 {
		return 0
	}
	return w.proposalDelay.getEstimate(op.replica.engine.now) * 3 / 2
}

// getProposalDelay includes the last one at any leader, since all share this node's uplink.
func (e *Engine) getProposalDelay(leader *peer) time.Duration {
	if leader == nil {
		return 0
	}
	return max(leader.window.proposalDelay.getEstimate(e.now), e.lastProposalDelay.getEstimate(e.now))
}

// getExpectedSize returns the bytes that the write's entry probably takes on this node's feed.
func (op *operation) getExpectedSize() int {
	if op.request.IsBlind {
		return op.request.GetSize()
	}
	return op.request.GetSize() + op.replica.engine.recentExcess.GetMean(op.replica.engine.now)
}

// recordDelivery measures the delay only while the node has enough writes to fill a link. Any other delay is a fault's.
func (op *operation) recordDelivery(committed *rangelog.Entry) {
	e, leader := op.replica.engine, op.replica.writeTarget
	e.proposalWindow.ConfirmWrites(e.now, op.offset)
	if !op.request.IsBlind && !bytes.Equal(committed.Reply, replyLeaderOverloaded) {
		e.recentExcess.AddSample(e.now, len(committed.Data)-op.request.GetSize())
	}
	e.proposalWindow.RecordDelay(op.getExpectedSize(), e.now.Sub(op.firstSentAt))
	if leader != nil && leader == op.firstTarget && e.operationBytes > 2*policy.MinDeliveryWindow {
		e.lastProposalDelay = proposalDelay{min(e.now.Sub(op.firstSentAt), clientTimeout), e.now}
		leader.window.proposalDelay = proposalDelay{max(leader.window.proposalDelay.getEstimate(e.now), e.lastProposalDelay.delay), e.now}
	}
}
