package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// Admission knows only the size of a request. A small one, such as EXPIRE, can load large records and put them into
// its entry, so the leader charges those when it learns their size.

const (
	// maxStepWork bounds the evaluation in one step of a range, which delays lease renewals. It is in bytes of entries and of Outcome.Work,
	// and each key counts as keyWork.
	maxStepWork, keyWork = 8 << 20, 1 << 10
)

var replyLeaderOverloaded = command.EncodeTryAgain("the leader of the key's range is overloaded")

func (e *Engine) isWriteMemoryFull(p *proposal) bool {
	return max(e.leadership.proposalBytes, e.stateWriter.unstoredBytes) > e.getWriteMemoryLimit(p.request.Priority, p.isUrgent)
}

// retainRecords gives a queued proposal its loaded records, or marks it as refused if they exceed the memory limit.
func (e *Engine) retainRecords(p *proposal, records []storage.Record) {
	e.leadership.proposalBytes -= p.recordBytes
	p.records, p.recordBytes = records, int64(command.GetValueSize(records))
	if p.recordBytes > int64(len(p.Payload))+rangelog.EntryOverhead && e.isWriteMemoryFull(p) {
		p.records, p.recordBytes, p.isRefused = nil, 0, true
	}
	e.leadership.proposalBytes += p.recordBytes
}

func (p *proposal) getExpansion(entry *rangelog.Entry) int { return len(entry.Data) - len(p.Payload) }

func (e *Engine) hasCapacityForExpansion(p *proposal) bool {
	return e.leadership.admission.HasCapacityForExpansion(e.clock.now, p.entryExpansionBytes, p.expansionPriority) && e.hasMemoryForExpansion(p)
}

// buildEntry returns the entry of an accepted proposal, or nil while it waits for dictionaries or for the capacity of its expansion, and the work that it took.
// A refusal is an entry too, because only the log can refuse every copy of a request.
func (v *voter) buildEntry(p *proposal, batch []*rangelog.Entry, lead time.Duration) (_ *rangelog.Entry, work int, _ error) {
	e := v.replica.engine
	p.isRefused = p.isRefused || e.isPredecessorRefused(p.request)
	if !p.isRefused && e.hasCapacityForExpansion(p) && v.hasCapacityForScripts(p) {
		next, err := v.evaluateProposal(p, batch, lead)
		if next == nil {
			return nil, 0, err
		}
		work, p.entryExpansionBytes = len(next.Data)+keyWork*len(p.request.Keys)+p.evaluationWork, p.getExpansion(next)
		p.expansionPriority = policy.GetExpansionPriority(p.entryExpansionBytes, len(next.Writes) > 0, p.request.Priority != command.UnpipelinedPriority)
		if e.hasCapacityForExpansion(p) {
			if p.hasDeniedWrite && e.options.ReportDeniedWrite != nil {
				e.options.ReportDeniedWrite(p.request, p.OriginNode)
			}
			e.leadership.largeExpansions.addEntry(e.clock.now, v.replica, next.Index, p.entryExpansionBytes)
			return next, work, nil
		}
	}
	if !p.isRefused && e.clock.now.Sub(max(p.receivedAt, v.leader.electedAt)) <= e.leadership.admission.GetMaxExpansionDelay(p.entryExpansionBytes) {
		return nil, work, nil
	}
	reply := replyLeaderOverloaded
	if p.hasFailedPauseCheck {
		reply = replyLeaderPaused
	}
	refusal, err := rangelog.DecodeEntry(v.getNextPosition(batch), rangelog.EncodeCommand(p.RequestID, rangelog.Schedule{}, reply, nil))
	return refusal, work, err
}
