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
	startPacer policy.StartPacer
	// probeNonce is zero unless the batch is closed. Repeated probes share it.
	probeNonce                uint64
	firstProbeAt, lastProbeAt clock.Instant
	answeredProbes            map[*peer]bool
	neededAnswerCount         int
}

// admitStart reports whether a recovery round of the range, or an election that no write waits for, may start now.
func (r *replica) admitStart() bool {
	e := r.engine
	if e.startPacer.AdmitStart(e.now, e.timing) {
		return true
	}
	if !e.load.IsSaturated() && !e.isOverloadRecent() {
		e.startPacing = startPacing{}
		return true
	}
	if e.probeNonce == 0 {
		e.probeNonce, e.firstProbeAt, e.answeredProbes = uint64(e.processID)^uint64(e.now)<<1, e.now, map[*peer]bool{}
		r.sendProbes()
	} else if e.now.Sub(e.lastProbeAt) > e.timing.GetMaxCandidacy() {
		r.sendProbes()
	}
	return false
}

func (r *replica) sendProbes() {
	e, sentCount := r.engine, 0
	for _, id := range r.getKnownVoters() {
		if p := e.getPeer(id); p != e.self && p.isLive {
			r.sendVoterRecord(p, message.RecoveryQuery{Nonce: e.probeNonce, Epoch: r.Epoch, Last: recovery.MaxPosition})
			sentCount++
		}
	}
	e.lastProbeAt, e.neededAnswerCount = e.now, (sentCount+1)/2
	// Voters in another epoch do not answer, and must not stop the other ranges.
	if sentCount == 0 || e.now.Sub(e.firstProbeAt) > 8*e.timing.Period {
		e.startPacing = startPacing{}
	}
}

// receiveProbeAnswer reports whether nonce is that of the current probe.
func (e *Engine) receiveProbeAnswer(from *peer, nonce uint64) bool {
	if nonce == 0 || nonce != e.probeNonce {
		return false
	}
	if e.answeredProbes[from] = true; len(e.answeredProbes) >= e.neededAnswerCount {
		e.probeNonce = 0
		e.startPacer.FinishBatch(e.now.Sub(e.firstProbeAt)-from.roundTrip.GetEstimate(), e.self.linkCount, e.timing)
	}
	return true
}
