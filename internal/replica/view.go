package replica

import (
	"fmt"
	"slices"

	"leasekv/internal/clock"
	"leasekv/internal/command"
	"leasekv/internal/cpucache"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// view is an immutable state of a range, which readers use without a lock.
type view struct {
	lease         *leaseGroup
	intents       []intent
	entries       []*entry // The committed entries after storedIndex.
	storedIndex   uint64
	visibleIndex  uint64
	releasedIndex uint64
	generation    uint64 // Zero while there is no readable copy.
}

func (r *replica) publishView() {
	if !r.isLoaded || r.install != nil {
		if r.view.Load().generation != 0 {
			r.view.Store(&view{})
		}
		return
	}
	r.view.Store(&view{
		lease: r.lease, intents: r.intents, entries: r.log.getEntriesAfter(r.storedIndex),
		storedIndex: r.storedIndex, visibleIndex: r.visible.Index, releasedIndex: r.releasedIndex, generation: r.generation,
	})
}

// getVisibleIndex extends the visible prefix by the reader's own clock, so reads do not depend on a timer.
func (v *view) getVisibleIndex(now clock.Interval) uint64 {
	index := v.visibleIndex
	for _, next := range v.entries[index-v.storedIndex:] {
		if next.Index > v.releasedIndex || !next.isPast(now) {
			break
		}
		index++
	}
	return index
}

// findBlocker returns the latest entry or intent after visibleIndex that writes one of the keys and that another
// node might show by now (rule R4). The position is zero if there is none.
func (v *view) findBlocker(hashes []keyHash, visibleIndex uint64, now clock.Interval) storage.Position {
	for index := len(v.intents) - 1; index >= 0; index-- {
		if pending := &v.intents[index]; pending.mayBeVisible(now) && pending.keys.hasAnyHash(hashes) {
			return pending.Position
		}
	}
	for _, pending := range slices.Backward(v.entries[visibleIndex-v.storedIndex:]) {
		if pending.mayBeVisible(now) && pending.keys.hasAnyHash(hashes) {
			return pending.Position
		}
	}
	return storage.Position{}
}

// loadRecords reads the keys as of visibleIndex. It fails if the store has moved past that index meanwhile, or if
// *buffer grows large: only the engine bounds the number of concurrent large reads.
func (r *replica) loadRecords(v *view, visibleIndex uint64, keys [][]byte, hashes []keyHash, records []storage.Record, buffer *[]byte) bool {
	unstored := v.entries[:visibleIndex-v.storedIndex]
	for index, key := range keys {
		if len(unstored) > 0 {
			if record := findRecord(unstored, key, hashes[index]); record != nil {
				records[index] = *record
				continue
			}
		}
		if len(*buffer) > command.MaxValueSize {
			return false
		}
		var err error
		if records[index], *buffer, err = r.engine.options.Store.Get(r.id, key, *buffer); err != nil {
			r.engine.options.Host.Fail(fmt.Errorf("read from range %d: %w", r.id, err))
			return false
		}
		if records[index].Version > visibleIndex {
			return false
		}
	}
	return r.view.Load().generation == v.generation
}

func appendKeyHashes(hashes []keyHash, keys [][]byte) []keyHash {
	for _, key := range keys {
		hashes = append(hashes, hashKey(key))
	}
	return hashes
}

// finishRecords prepares the records of a read as of visibleIndex. It reports false if a key may have expired:
// only an entry expires a key (rule R5).
func finishRecords(records []storage.Record, visibleIndex uint64, now clock.Interval) bool {
	horizon := now.Latest
	if !now.IsBounded() {
		horizon = now.Earliest // Otherwise every read of a key with a deadline would become an entry.
	}
	for index := range records {
		record := &records[index]
		if !record.Exists {
			record.Version = visibleIndex // WATCH compares it with the leader's tombstone.
		} else if record.ExpiresAt != 0 && record.ExpiresAt <= horizon/1e6 {
			return false
		}
	}
	return true
}

// ReadLocal implements rule R4 for a read that needs no waiting. It is safe for concurrent use, takes no lock,
// and does not allocate for up to eight keys. The interval is the time against which deadlines are evaluated.
func (e *Engine) ReadLocal(slot topology.Slot, keys [][]byte, records []storage.Record, buffer *[]byte) (clock.Interval, bool) {
	r := e.replicas[slot.GetRange(len(e.replicas))].Load()
	if r == nil {
		return clock.Unbounded, false
	}
	v := r.view.Load()
	group, reading := v.lease, e.options.Clock.ReadFast()
	times := e.witness.Load().GetTimes(&reading)
	now := times.Expiry
	if !group.isValid(reading.Elapsed) {
		return now, false
	}
	// The view is loaded again, because only a view that is newer than the grant has all of its intents.
	v = r.view.Load()
	if v.lease != group {
		return now, false
	}
	visibleIndex := v.visibleIndex
	var scratch [8]keyHash
	hashes := scratch[:0]
	if len(v.entries) > 0 || len(v.intents) > 0 {
		hashes, visibleIndex = appendKeyHashes(hashes, keys), v.getVisibleIndex(times.Visibility)
		if v.findBlocker(hashes, visibleIndex, times.Visibility).Index != 0 {
			return now, false
		}
	}
	return now, r.loadRecords(v, visibleIndex, keys, hashes, records, buffer) && finishRecords(records[:len(keys)], visibleIndex, now)
}

// PrefetchViews loads the views that ReadLocal will read into the processor's cache, so that the misses overlap.
// It is safe for concurrent use.
func (e *Engine) PrefetchViews(rangeIDs []topology.RangeID) {
	for _, id := range rangeIDs {
		if r := e.replicas[id].Load(); r != nil {
			cpucache.Prefetch(r.view.Load())
		}
	}
}
