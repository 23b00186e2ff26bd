package rangelog

import (
	"unsafe"

	"github.com/leasekv/leasekv/internal/storage"
)

// WriteIndex has the latest write of each key, and the seals, in a suffix of a log that only grows. A leader evaluates a
// request with it in a time that does not depend on the number of entries in flight.
type WriteIndex struct {
	baseIndex uint64   // The entry before the first.
	entries   []*Entry // Consecutive.
	// records has keys that alias the immutable data of entries.
	records map[string]*storage.Record
	// seals may include some up to baseIndex.
	seals Seals
}

func aliasKey(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) } //nolint:gosec // The data of an entry is immutable.

// GetBaseIndex returns the index after which ExtendTo makes the result of FindRecord complete.
func (w *WriteIndex) GetBaseIndex() uint64 { return w.baseIndex }

func (w *WriteIndex) getLastIndex() uint64 { return w.baseIndex + uint64(len(w.entries)) }

// ExtendTo adds the missing entries of log, and of batch, which follows it. It reads each entry once, however often it is called.
func (w *WriteIndex) ExtendTo(log *Log, batch []*Entry) {
	w.DropPrefix(log.Base.Index)
	for w.getLastIndex() < log.GetLastIndex() {
		w.addEntry(log.GetEntry(w.getLastIndex() + 1))
	}
	for w.getLastIndex() < log.GetLastIndex()+uint64(len(batch)) {
		w.addEntry(batch[w.getLastIndex()-log.GetLastIndex()])
	}
}

func (w *WriteIndex) addEntry(next *Entry) {
	if w.records == nil {
		w.records = map[string]*storage.Record{}
	}
	w.entries, w.seals = append(w.entries, next), w.seals.AddEntries(next)
	for index := len(next.Writes) - 1; index >= 0; index-- { // As in FindRecord, the first write of a key in an entry counts.
		w.records[aliasKey(next.Writes[index].Key)] = &next.Writes[index].Record
	}
}

// DropPrefix removes the entries up to index, which is at most the last index of the log.
func (w *WriteIndex) DropPrefix(index uint64) {
	if index >= w.getLastIndex() {
		*w = WriteIndex{baseIndex: index} // An idle range keeps no memory.
		return
	}
	for ; w.baseIndex < index; w.baseIndex++ {
		dropped := w.entries[0]
		for writeIndex := range dropped.Writes {
			if write := &dropped.Writes[writeIndex]; w.records[string(write.Key)] == &write.Record {
				delete(w.records, aliasKey(write.Key))
			}
		}
		w.entries[0], w.entries = nil, w.entries[1:]
	}
}

// FindRecord returns the last write to key after afterIndex, or nil. It requires afterIndex >= GetBaseIndex().
func (w *WriteIndex) FindRecord(key []byte, afterIndex uint64) *storage.Record {
	if record := w.records[string(key)]; record != nil && record.Version > afterIndex {
		return record
	}
	return nil
}

// IsSealed reports whether a seal of the indexed entries covers record.
func (w *WriteIndex) IsSealed(record *storage.Record) bool { return w.seals.CoversRecord(record) }
