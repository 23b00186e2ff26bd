package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// Scheduled proposals wait for the flush that opens their batch (see openBatch). Until then a leader does as little as
// possible for each, because the work of a whole batch finds the range and the dictionary in the processor's cache.

// notifyProposalProgress requests a step for an admitted proposal, unless that would only make it wait for a batch whose
// flush is scheduled already.
func (v *voter) notifyProposalProgress(p *proposal) {
	e := v.replica.engine
	if e.isCollectingBatch() && v.leader != nil && e.maySchedule(p) {
		v.joinBatch()
	} else if !p.isCompressing() { // An earlier flush would delay the one that can append it.
		v.requestStep()
	}
}

func (e *Engine) isCollectingBatch() bool { return len(e.scheduler.batchedVoters) > 0 }

func (v *voter) joinBatch() {
	if e := v.replica.engine; !v.isBatched {
		v.isBatched, e.scheduler.batchedVoters = true, append(e.scheduler.batchedVoters, v)
	}
}

// getCompressionStartTime returns until when a value may wait for others to share its task. The first flush that can open
// the batch is less than one interval before its time, so at least half an interval is left for the task.
func (e *Engine) getCompressionStartTime() clock.Instant {
	if !e.isCollectingBatch() {
		return e.clock.now
	}
	return e.scheduler.visibility.GetNextBatchTime().Add(-e.flushInterval * 5 / 4)
}

// GetMaxCallDelay returns the time for which the caller may collect calls while the engine is saturated.
func (e *Engine) GetMaxCallDelay() time.Duration {
	var lead time.Duration
	for _, p := range e.peerList {
		lead = max(lead, p.lead.GetEstimate())
	}
	return policy.GetMaxCallDelay(lead)
}
