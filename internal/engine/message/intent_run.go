package message

import (
	"encoding/binary"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// IntentRunKind is a record of the lease channel. It needs cluster version 10.
const IntentRunKind Kind = 60

const keyHashSize = 4

// IntentRun stands for the KeyIntent records of consecutive entries with one term and schedule, each of which writes one
// key. Most entries of a leader's batch are such a run, and every holder gets it from every voter.
type IntentRun struct {
	First storage.Position
	rangelog.Schedule
	hashes []byte // Little-endian, one for each entry.
}

// GetLength returns the number of entries.
func (r *IntentRun) GetLength() int { return len(r.hashes) / keyHashSize }

// GetPosition returns that of the entry at offset.
func (r *IntentRun) GetPosition(offset int) storage.Position {
	return storage.Position{Term: r.First.Term, Index: r.First.Index + uint64(offset)}
}

// GetIntent returns that of the entry at offset.
func (r *IntentRun) GetIntent(offset int) rangelog.Intent {
	hash := rangelog.KeyHash(binary.LittleEndian.Uint32(r.hashes[offset*keyHashSize:]))
	return rangelog.Intent{Position: r.GetPosition(offset), Schedule: r.Schedule, Keys: rangelog.NewSingleKeySet(hash)}
}

// CountIntentRun returns the length of the longest prefix of entries, which are consecutive, that is one IntentRun.
func CountIntentRun(entries []*rangelog.Entry) (length int) {
	for _, next := range entries {
		if next.Kind != rangelog.CommandEntry || next.Keys.Count != 1 || next.HasRelativeExpiration || next.Term != entries[0].Term || next.Schedule != entries[0].Schedule {
			break
		}
		length++
	}
	return length
}

// AppendIntentRun requires that CountIntentRun counts all of entries.
func AppendIntentRun(buffer []byte, rangeID topology.RangeID, entries []*rangelog.Entry) []byte {
	buffer, offset := beginRecord(buffer, IntentRunKind, rangeID, entries[0].Term, entries[0].Index)
	buffer = binary.AppendUvarint(rangelog.AppendSchedule(buffer, entries[0].Schedule), uint64(keyHashSize*len(entries)))
	for _, next := range entries {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(next.Keys.GetFirstHash()))
	}
	return finishRecord(buffer, offset, 0)
}

// ReadIntentRun decodes a record of IntentRunKind.
func (d *Decoder) ReadIntentRun() IntentRun {
	run := IntentRun{First: d.ReadPosition(), Schedule: rangelog.ReadSchedule(&d.body), hashes: d.body.ReadBytes()}
	if len(run.hashes)%keyHashSize != 0 {
		d.RejectRecord()
	}
	return run
}
