package replica

import (
	"errors"
	"fmt"

	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// After every entry of a range's log, the record of dictionaryKey has the dictionary of each compressed record.
// An ID is a hash of the content, so a reader may take a dictionary from any version of that record.

var (
	dictionaryKey     = []byte(keyvalue.DictionaryKey)
	dictionaryKeyHash = rangelog.HashKey(dictionaryKey)

	errDictionariesChanged = errors.New("the range's dictionaries are newer than the view")
)

// cacheDictionaries follows a DictionaryEntry into the visible prefix.
func (r *replica) cacheDictionaries(next *rangelog.Entry) {
	e := r.engine
	set, err := e.compression.registry.DecodeSet(next.Writes[0].Value)
	if err != nil {
		return // A read that needs one reports the error.
	}
	r.dictionaries.Store(&set)
	// Ranges that share a dictionary share its tables in the processor's cache.
	if current := set.GetCurrent(); current != nil && current.IsPreferredTo(e.compression.candidate) {
		e.compression.candidate = current
	}
}

// decompressRecord is Set.Decompress for a record as of visibleIndex. It is safe for concurrent use.
func (r *replica) decompressRecord(getRecord recordGetter, v *lease.View, visibleIndex uint64, record *storage.Record, buffer []byte) ([]byte, error) {
	id, cached := compression.GetDictionaryID(record.Value), r.dictionaries.Load()
	if cached != nil && cached.FindDictionary(id) != nil {
		return cached.Decompress(record, buffer)
	}
	encoded := rangelog.FindRecord(v.Entries[:visibleIndex-v.StoredIndex], dictionaryKey, dictionaryKeyHash)
	if encoded == nil {
		stored, _, err := getRecord(r.engine.options.Store, r.id, dictionaryKey, nil)
		if err != nil {
			return buffer, err
		}
		encoded = &stored
	}
	set, err := r.engine.compression.registry.DecodeSet(encoded.Value)
	if err != nil {
		return buffer, fmt.Errorf("decode the dictionaries at index %d: %w", encoded.Version, err)
	}
	if set.FindDictionary(id) != nil {
		r.dictionaries.CompareAndSwap(cached, &set)
	} else if encoded.Version > visibleIndex || v.Generation == 0 || r.view.Load().Generation != v.Generation {
		return buffer, errDictionariesChanged
	}
	return set.Decompress(record, buffer)
}

// archiveDictionaries runs on StateQueue before updates. It gives the change history the dictionaries of each range that they clear.
func (e *Engine) archiveDictionaries(updates []storage.Update) {
	for index := range updates {
		update := &updates[index]
		if !update.Clear || !e.options.Changes.IsArchiving(update.Range) {
			continue
		}
		if stored, _, err := e.options.Store.TryGet(update.Range, dictionaryKey, nil); err == nil {
			set, _ := e.compression.registry.DecodeSet(stored.Value) // An error only leaves a gap in the history.
			e.options.Changes.RetainDictionaries(update.Range, set)
		}
		if r := e.replicas[update.Range].Load(); r != nil && r.dictionaries.Load() != nil { // An earlier one of updates may add a dictionary.
			e.options.Changes.RetainDictionaries(update.Range, *r.dictionaries.Load())
		}
	}
}

// DecompressRecord is Set.Decompress for a record that has been visible in the range. It returns compression.ErrUnknownDictionary if
// the range has since deleted the dictionary. It may wait for the disk or a repair, and is safe for concurrent use.
func (e *Engine) DecompressRecord(rangeID topology.RangeID, record *storage.Record, buffer []byte) ([]byte, error) {
	if archived := e.options.Changes.FindDictionary(compression.GetDictionaryID(record.Value)); archived != nil {
		return compression.Set{{Dictionary: archived}}.Decompress(record, buffer)
	}
	r := e.replicas[rangeID].Load()
	if r == nil {
		return buffer, compression.ErrUnknownDictionary
	}
	v := r.view.Load()
	return r.decompressRecord(storage.Store.Get, v, v.VisibleIndex, record, buffer)
}

// DecompressRecord is Engine.DecompressRecord for any range.
func (s EngineSet) DecompressRecord(rangeID topology.RangeID, record *storage.Record, buffer []byte) ([]byte, error) {
	return s.GetEngine(rangeID).DecompressRecord(rangeID, record, buffer)
}
