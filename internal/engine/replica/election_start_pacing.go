package replica

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
)

// startPacing measures the queues of the Raft channels for a policy.StartPacer. Its probe is a recovery query without a
// generation, which every release answers, and which has no effect.
type startPacing struct {
	pacer policy.StartPacer
	// probeNonce is zero unless the batch is closed. Repeated probes share it.
	probeNonce                uint64
	firstProbeAt, lastProbeAt clock.Instant
	answeredProbes            map[*peer]bool
	neededAnswerCount         int
}

// admitStart reports whether a recovery round of the range, or an election that no write waits for, may start now.
func (r *replica) admitStart() bool {
	e := r.engine
	if e.elections.pacing.pacer.AdmitStart(e.clock.now, e.timing) {
		return true
	}
	if !e.congestionMonitor.load.IsSaturated() && !e.isOverloadRecent() {
		e.elections.pacing = startPacing{}
		return true
	}
	if e.elections.pacing.probeNonce == 0 {
		e.elections.pacing.probeNonce, e.elections.pacing.firstProbeAt, e.elections.pacing.answeredProbes = uint64(e.processID)^uint64(e.clock.now)<<1, e.clock.now, map[*peer]bool{}
		r.sendProbes()
	} else if e.clock.now.Sub(e.elections.pacing.lastProbeAt) > e.timing.GetMaxCandidacy() {
		r.sendProbes()
	}
	return false
}

func (r *replica) sendProbes() {
	e, sentCount := r.engine, 0
	for _, id := range r.getKnownVoters() {
		if p := e.getPeer(id); p != e.self && p.isLive {
			r.sendVoterRecord(p, message.RecoveryQuery{Nonce: e.elections.pacing.probeNonce, Epoch: r.state.Epoch, Last: recovery.MaxPosition})
			sentCount++
		}
	}
	e.elections.pacing.lastProbeAt, e.elections.pacing.neededAnswerCount = e.clock.now, (sentCount+1)/2
	// Voters in another epoch do not answer, and must not stop the other ranges.
	if sentCount == 0 || e.clock.now.Sub(e.elections.pacing.firstProbeAt) > 8*e.timing.Period {
		e.elections.pacing = startPacing{}
	}
}

// receiveProbeAnswer reports whether nonce is that of the current probe.
func (e *Engine) receiveProbeAnswer(from *peer, nonce uint64) bool {
	if nonce == 0 || nonce != e.elections.pacing.probeNonce {
		return false
	}
	if e.elections.pacing.answeredProbes[from] = true; len(e.elections.pacing.answeredProbes) >= e.elections.pacing.neededAnswerCount {
		e.elections.pacing.probeNonce = 0
		e.elections.pacing.pacer.FinishBatch(e.clock.now.Sub(e.elections.pacing.firstProbeAt)-from.roundTrip.GetEstimate(), e.self.subscribedRangeCount, e.timing)
	}
	return true
}
