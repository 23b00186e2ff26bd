package replica

import (
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

// proposalSpace is a proposal's claim on the voters' disks.
type proposalSpace struct {
	chargedBytes int64
	// shortage is the cause of a refusal before the log.
	shortage message.Shortage
}

func isMembershipWrite(request *command.Request) bool {
	return len(request.Keys) == 1 && string(request.Keys[0]) == command.MembershipKey
}

// mayUseReserve selects the writes that can end a shortage, and the urgent ones, whose rate is limited.
func (p *proposal) mayUseReserve() bool {
	return p.isUrgent || p.request.IsDeletion() || isMembershipWrite(p.request)
}

// reserveRequestSpace reports whether the voters have space for a proposal that has just arrived. Its refusal takes none.
func (v *voter) reserveRequestSpace(p *proposal) bool {
	e := v.replica.engine
	if e.isSpaceAmple() {
		return true
	}
	byteCount := int64(rangelog.EntryOverhead)
	if !p.IsResent { // Otherwise only an entry can refuse it, which limitSpace makes.
		byteCount += int64(len(p.Payload))
	}
	if p.space.shortage = v.getOwnShortage(); e.options.DiskLedger.CanLogEntries(byteCount) {
		p.space.shortage = v.chargeVoters(p, byteCount, p.IsResent || p.mayUseReserve())
	}
	return p.space.shortage.Node == 0
}

// limitSpace replaces an outcome for which the voters have no space by an error. It can be far larger than its request.
func (v *voter) limitSpace(p *proposal, outcome *command.Outcome, when *rangelog.Schedule) {
	e := v.replica.engine
	if e.isSpaceAmple() {
		return
	}
	byteCount := int64(len(outcome.Reply)) + rangelog.EntryOverhead + outcome.History.GetLogSize()
	for index := range outcome.Writes {
		byteCount += int64(len(outcome.Writes[index].Key) + len(outcome.Writes[index].Value))
	}
	shortage := v.chargeVoters(p, byteCount, p.mayUseReserve())
	if shortage.Node == 0 && !e.reserveLogSpace(byteCount) {
		shortage = v.getOwnShortage()
	}
	if shortage.Node != 0 {
		*outcome, *when = command.Outcome{Reply: e.encodeShortage(shortage)}, rangelog.Schedule{}
	}
}

// getOwnShortage is transient if this leader is about to hand over the range.
func (v *voter) getOwnShortage() message.Shortage {
	return message.Shortage{Node: v.replica.engine.self.id, Resource: uint8(capacity.Disk), IsTransient: v.replica.isInPausedMinority()}
}

// chargeVoters raises the claim of p to byteCount, unless it returns a shortage.
//
// A report lacks the entries that were on their way to the voter's store, so this node's recent proposals count against it. Each voter
// may lead other ranges and spend the same report, so each takes an equal share.
func (v *voter) chargeVoters(p *proposal, byteCount int64, mayUseReserve bool) message.Shortage {
	r, e, addedBytes := v.replica, v.replica.engine, byteCount-p.space.chargedBytes
	if addedBytes <= 0 {
		return message.Shortage{}
	}
	if shortage := r.findBudgetShortage(byteCount, mayUseReserve); shortage.Node != 0 {
		return shortage
	}
	ledger, interval := e.options.DiskLedger, 2*(e.leases.maxRoundTrip+e.timing.GetRenewalInterval())
	// A write that exceeds the share passes alone, or it never would.
	if recentBytes := ledger.AddProposedBytes(e.clock.now, interval, 0); recentBytes > p.space.chargedBytes {
		if shortage := r.findBudgetShortage((recentBytes+addedBytes)*int64(len(r.getVoters())), mayUseReserve); shortage.Node != 0 {
			shortage.IsTransient = true
			return shortage
		}
	}
	ledger.AddProposedBytes(e.clock.now, interval, addedBytes)
	p.space.chargedBytes = byteCount
	return message.Shortage{}
}
