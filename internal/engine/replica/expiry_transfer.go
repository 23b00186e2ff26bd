package replica

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// Rule R10: a leader that transfers its range holds the writes that it gets, and copies them to the successor at its
// vote request. The successor's seals must not overtake them.

// incomingTransfer describes the last campaign that a leader has requested of this voter.
type incomingTransfer struct {
	term        uint64
	requestedAt clock.Instant
	// The held writes have reached the predecessor after heldSince, and reach this voter by copiesDueAt.
	heldSince, copiesDueAt clock.Instant
}

// recordTransfer follows the start of the campaign.
func (v *voter) recordTransfer(predecessor *peer) {
	e := v.replica.engine
	delay := min(predecessor.roundTrip.GetEstimate()+e.timing.GetRenewalInterval(), rangelog.SealLimit/2)
	v.incomingTransfer = incomingTransfer{term: v.getTerm(), requestedAt: e.clock.now, heldSince: e.clock.now.Add(-delay), copiesDueAt: e.clock.now.Add(delay)}
}

func (v *voter) isTransferredTerm() bool { return v.incomingTransfer.term == v.getTerm() }

// getSealArrivalTime is getArrivalTime, or earlier if the predecessor may have held p. It only delays seals, and refuses nothing.
func (v *voter) getSealArrivalTime(p *proposal) clock.Instant {
	if v.isTransferredTerm() && p.startedAt < v.leader.electedAt {
		return min(v.getArrivalTime(p), max(p.startedAt, v.incomingTransfer.heldSince))
	}
	return v.getArrivalTime(p)
}
