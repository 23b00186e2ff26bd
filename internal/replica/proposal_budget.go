package replica

import (
	"time"

	"leasekv/internal/command"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/storage"
)

// Admission knows only the size of a request. A small one, such as EXPIRE, can load large records and put them into
// its entry, so the leader charges those when it learns their size.

const (
	// maxUnchargedEntryBytes is by how much an entry may exceed its request without a further charge.
	maxUnchargedEntryBytes = 4 << 10
	// maxStepWork bounds the evaluation in one step of a range, which delays lease renewals. It is in bytes of entries,
	// and each key counts as keyWork.
	maxStepWork, keyWork = 8 << 20, 1 << 10
)

var replyLeaderOverloaded = command.EncodeTryAgain("the leader of the key's range is overloaded")

func (e *Engine) isWriteMemoryFull(priority command.Priority) bool {
	return max(e.proposalBytes, e.unstoredBytes) > e.getWriteMemoryLimit(priority)
}

// retainRecords gives a queued proposal its loaded records, or marks it as refused if they have no room.
func (e *Engine) retainRecords(p *proposal, records []storage.Record) {
	e.proposalBytes -= p.recordBytes
	p.records, p.recordBytes = records, int64(command.GetValueSize(records))
	if p.recordBytes > int64(len(p.Payload))+rangelog.EntryOverhead && e.isWriteMemoryFull(p.request.Priority) {
		p.records, p.recordBytes, p.isRefused = nil, 0, true
	}
	e.proposalBytes += p.recordBytes
}

// buildEntry returns the entry of an accepted proposal, and the work that it took. A refusal is an entry too, because
// only the log can refuse every copy of a request.
func (v *voter) buildEntry(p *proposal, batch []*rangelog.Entry, lead time.Duration) (_ *rangelog.Entry, work int, _ error) {
	e := v.replica.engine
	if !p.isRefused {
		next, err := v.evaluateProposal(p, batch, lead)
		if err != nil {
			return nil, 0, err
		}
		work = len(next.Data) + keyWork*len(p.request.Keys)
		if excess := len(next.Data) - len(p.Payload); excess <= maxUnchargedEntryBytes || e.admission.AdmitExcess(e.now, excess) {
			return next, work, nil
		}
	}
	refusal, err := rangelog.DecodeEntry(v.getNextPosition(batch), rangelog.EncodeCommand(p.RequestID, rangelog.Schedule{}, replyLeaderOverloaded, nil))
	return refusal, work, err
}
