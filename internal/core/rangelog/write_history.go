package rangelog

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/storage"
)

// MaxReservedCount bounds WriteHistory.ReservedCount.
const MaxReservedCount = 1023

// WriteHistory has the values that a pipeline wrote and then replaced within one entry. Only the change stream reads it.
//
// Readers of that stream identify a write by its key and log index. So the pipeline is divided into steps that write no key twice.
// The last step has the index of the entry, and the others have those of the ReservedCount empty entries that directly precede it.
// Those have no effect if the entry itself is lost. The zero value has one step. Any other needs cluster version 10.
type WriteHistory struct {
	ReservedCount int
	// FinalSteps has the step of each of the entry's writes, from 0 to ReservedCount.
	FinalSteps []int
	Replaced   []ReplacedWrite
}

// ReplacedWrite has a plain value.
type ReplacedWrite struct {
	storage.Write
	Step int
}

// GetLogSize approximates the bytes that the history and its empty entries add to the log.
func (h *WriteHistory) GetLogSize() int64 {
	size := h.ReservedCount * EntryOverhead
	for index := range h.Replaced {
		size += len(h.Replaced[index].Key) + len(h.Replaced[index].Value)
	}
	return int64(size)
}

func (h *WriteHistory) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(data, uint64(h.ReservedCount))
	for _, step := range h.FinalSteps {
		data = binary.AppendUvarint(data, uint64(step))
	}
	data = binary.AppendUvarint(data, uint64(len(h.Replaced)))
	for index := range h.Replaced {
		data = keyvalue.AppendWriteWithEncoding(binary.AppendUvarint(data, uint64(h.Replaced[index].Step)), &h.Replaced[index].Write)
	}
	return data
}

// ExpandHistory makes Writes list every write of the entry's pipeline in order, each with the index of its step as its Version.
// A key can then occur several times, so the entry must not join a log.
func (e *Entry) ExpandHistory() error {
	if e.historyOffset == 0 {
		return nil
	}
	type expandedWrite struct {
		storage.Write
		passedExpiration int64
	}
	reader := wire.NewReader(e.Data[e.historyOffset:])
	reservedCount := reader.ReadUvarintBelow(min(e.Index, MaxReservedCount+1))
	readIndex := func() uint64 { return e.Index - reservedCount + reader.ReadUvarintBelow(reservedCount+1) }
	writes := make([]expandedWrite, len(e.Writes))
	for index := range writes {
		writes[index].Write = e.Writes[index]
		if writes[index].Version = readIndex(); e.PassedExpirations != nil {
			writes[index].passedExpiration = e.PassedExpirations[index]
		}
	}
	for count := reader.ReadCount(); count > 0 && reader.GetError() == nil; count-- {
		writes = append(writes, expandedWrite{Write: keyvalue.ReadWriteWithEncoding(&reader, readIndex())})
	}
	if err := reader.GetError(); err != nil {
		return err
	}
	slices.SortStableFunc(writes, func(a, b expandedWrite) int { return cmp.Compare(a.Version, b.Version) })
	e.historyOffset, e.Writes, e.PassedExpirations = 0, make([]storage.Write, len(writes)), make([]int64, len(writes))
	for index := range writes {
		e.Writes[index], e.PassedExpirations[index] = writes[index].Write, writes[index].passedExpiration
	}
	return nil
}
