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
	for l != nil && len(l.uncommitted) > 0 && l.uncommitted[0].lastIndex <= r.state.Log.GetLastIndex() {
		r.engine.leadership.admission.RecordCommit(r.engine.clock.now, l.uncommitted[0].offsets)
		l.uncommitted = l.uncommitted[1:]
	}
}

func (v *voter) discardAdmittedBatches() {
	for _, batch := range v.leader.uncommitted {
		v.replica.engine.leadership.admission.DiscardWrites(batch.offsets)
	}
	var offsets policy.CommitOffsets
	for _, p := range v.proposals {
		offsets.AddRequest(getFlow(p.request).Class, p.offset)
	}
	v.replica.engine.leadership.admission.DiscardWrites(offsets)
}

// uplinkDelayUnit is the unit of the limits in hasUplinkCapacity.
const uplinkDelayUnit = 400 * time.Millisecond

// hasUplinkCapacity bounds this node's unanswered proposals at all leaders, whose windows do not know this node's bandwidth.
func (e *Engine) hasUplinkCapacity(priority command.Priority) bool {
	return e.origin.proposalWindow.HasCapacity(e.clock.now, uplinkDelayUnit, [...]float64{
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
	if w.usage.GetUsage() == 0 || op.getExpandedSize() < 1<<10 {
		return 0
	}
	return w.proposalDelay.getEstimate(op.replica.engine.clock.now) * 3 / 2
}

// getProposalDelay includes the last one at any leader, since all share this node's uplink.
func (e *Engine) getProposalDelay(leader *peer) time.Duration {
	if leader == nil {
		return 0
	}
	return max(leader.window.proposalDelay.getEstimate(e.clock.now), e.origin.lastProposalDelay.getEstimate(e.clock.now))
}

// getExpectedSize returns the bytes that the write's entry probably takes on this node's feed.
func (op *operation) getExpectedSize() int {
	if op.request.IsBlind {
		return op.request.GetSize()
	}
	return max(op.getExpandedSize(), op.request.GetSize()+op.replica.engine.origin.recentExpansion.GetMean(op.replica.engine.clock.now))
}

// recordDelivery measures the delay only while the node has enough writes to fill a link. Any other delay is a fault's.
func (op *operation) recordDelivery(committed *rangelog.Entry) {
	e, leader := op.replica.engine, op.replica.writeTarget
	e.origin.proposalWindow.ConfirmWrites(e.clock.now, op.offset)
	op.recordScriptExpansion(committed)
	if !op.request.IsBlind && !bytes.Equal(committed.Reply, replyLeaderOverloaded) {
		e.origin.recentExpansion.AddSample(e.clock.now, len(committed.Data)-op.request.GetSize())
	}
	e.origin.proposalWindow.RecordDelay(op.getExpectedSize(), e.clock.now.Sub(op.firstSentAt))
	if leader != nil && leader == op.firstTarget && e.origin.operationBytes > 2*policy.MinDeliveryWindow {
		e.origin.lastProposalDelay = proposalDelay{min(e.clock.now.Sub(max(op.firstSentAt, e.congestionMonitor.lastWriteOutageAt)), clientTimeout), e.clock.now}
		leader.window.proposalDelay = proposalDelay{max(leader.window.proposalDelay.getEstimate(e.clock.now), e.origin.lastProposalDelay.delay), e.clock.now}
	}
}
