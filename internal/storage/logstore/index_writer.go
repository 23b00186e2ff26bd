package logstore

import (
	"bytes"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// rangeTable has the index of each range. It is safe for concurrent use.
type rangeTable struct {
	ranges     [topology.SlotCount]atomic.Pointer[rangeIndex]
	rangeLimit atomic.Uint32 // Above every range that has been written.
}

// getRange returns nil if the range is empty or rangeID is invalid.
func (t *rangeTable) getRange(rangeID topology.RangeID) *rangeIndex {
	if rangeID >= topology.SlotCount {
		return nil
	}
	return t.ranges[rangeID].Load()
}

func (t *rangeTable) getRangeLimit() topology.RangeID { return topology.RangeID(t.rangeLimit.Load()) }

// segmentByteCounts has a count for each segment index up to the highest that was used.
type segmentByteCounts []int64

func (c *segmentByteCounts) getBytes(segmentIndex int) int64 {
	if segmentIndex >= len(*c) {
		return 0
	}
	return (*c)[segmentIndex]
}

func (c *segmentByteCounts) addBytes(segmentIndex int, delta int64) {
	if segmentIndex >= len(*c) {
		*c = append(*c, make([]int64, segmentIndex+1-len(*c))...)
	}
	(*c)[segmentIndex] += delta
}

// raiseBytes sets the count to minBytes if it is lower.
func (c *segmentByteCounts) raiseBytes(segmentIndex int, minBytes int64) {
	c.addBytes(segmentIndex, max(minBytes-c.getBytes(segmentIndex), 0))
}

// indexWriter changes ranges in memory, and sums up the effects. A running store has one, which writeMutex guards.
// Open uses one for each of its goroutines, on different ranges.
type indexWriter struct {
	*rangeTable
	segmentLiveBytes          segmentByteCounts
	liveBytes                 int64 // Of the records that the index refers to.
	entryCount, metadataBytes int64
	deletionCount             int64 // The tombstones that were added.
	changeCount               int64 // The writes and moves that were replayed or logged.
	entryBuffer               []index.Entry
}

func (w *indexWriter) addTotals(other *indexWriter) {
	for segmentIndex, liveBytes := range other.segmentLiveBytes {
		w.segmentLiveBytes.addBytes(segmentIndex, liveBytes)
	}
	w.liveBytes += other.liveBytes
	w.entryCount += other.entryCount
	w.metadataBytes += other.metadataBytes
	w.changeCount += other.changeCount
}

func (w *indexWriter) getOrCreateRange(rangeID topology.RangeID) *rangeIndex {
	storedRange := w.ranges[rangeID].Load()
	if storedRange == nil {
		storedRange = newRangeIndex()
		w.ranges[rangeID].Store(storedRange)
		for limit := w.getRangeLimit(); limit <= rangeID; limit = w.getRangeLimit() {
			w.rangeLimit.CompareAndSwap(uint32(limit), uint32(rangeID+1))
		}
		w.metadataBytes += record.UpdateHeaderBytes
	}
	return storedRange
}

func (w *indexWriter) putEntry(rangeID topology.RangeID, next index.Entry) (replaced record.Location) {
	storedRange := w.getOrCreateRange(rangeID)
	w.changeCount++
	replaced = storedRange.putEntry(&next, &w.entryBuffer)
	w.accountRecord(storedRange, &next, replaced, record.Location(next.Location))
	return replaced
}

// accountRecord updates the counters after added has replaced removed. Either may be zero. subject is the entry of added, or else of removed.
func (w *indexWriter) accountRecord(storedRange *rangeIndex, subject *index.Entry, removed, added record.Location) {
	var keyCountChange, keyBytesChange int64
	account := func(changed record.Location, sign int64) {
		if changed == 0 {
			return
		}
		w.segmentLiveBytes.addBytes(changed.GetSegmentIndex(), sign*int64(changed.GetSize()))
		w.liveBytes += sign * int64(changed.GetSize())
		w.entryCount += sign
		if changed.IsTombstone() {
			storedRange.tombstoneCount += sign
		} else {
			keyCountChange += sign
			keyBytesChange += sign * int64(changed.GetSize())
		}
	}
	account(removed, -1)
	account(added, 1)
	if keyCountChange != 0 {
		storedRange.keyCount.Add(keyCountChange)
		if !subject.IsDeduplicationRecord() {
			storedRange.ordinaryKeyCount.Add(keyCountChange)
		}
	}
	if keyBytesChange != 0 {
		storedRange.keyBytes.Add(keyBytesChange)
	}
	if added.IsTombstone() && !removed.IsTombstone() {
		storedRange.deletionCount++
		w.deletionCount++
	}
	if added.IsTombstone() {
		storedRange.latestTombstoneVersion = max(storedRange.latestTombstoneVersion, subject.Version)
		storedRange.lowestNewTombstoneVersion = min(storedRange.lowestNewTombstoneVersion, subject.Version)
	}
}

// applyHeader changes the state in memory. It retains none of the header's memory.
func (w *indexWriter) applyHeader(header *record.UpdateHeader) {
	if header.IsClear {
		w.clearRange(header.RangeID)
	}
	if header.TombstoneFloor == 0 && header.State.Applied == (storage.Position{}) && header.State.Metadata == nil {
		return
	}
	storedRange := w.getOrCreateRange(header.RangeID)
	if header.TombstoneFloor > storedRange.tombstoneFloor.Load() {
		storedRange.tombstoneFloor.Store(header.TombstoneFloor)
	}
	if header.PurgedVersion != 0 {
		for hash := range storedRange.table.IteratePages(0) {
			w.removeTombstones(storedRange, hash, header.PurgedVersion)
		}
	}
	if header.State.Applied != (storage.Position{}) {
		storedRange.state.Applied = header.State.Applied
		storedRange.appliedTerm.Store(header.State.Applied.Term)
	}
	if header.State.Metadata != nil {
		w.metadataBytes += int64(len(header.State.Metadata) - len(storedRange.state.Metadata))
		storedRange.state.Metadata = bytes.Clone(header.State.Metadata)
	}
}

func (w *indexWriter) clearRange(rangeID topology.RangeID) {
	storedRange := w.ranges[rangeID].Swap(nil)
	if storedRange == nil {
		return
	}
	for _, current := range storedRange.table.IteratePages(0) {
		for removed := range current.IterateEntries() {
			w.accountRecord(storedRange, &removed, record.Location(removed.Location), 0)
		}
	}
	w.metadataBytes -= int64(record.UpdateHeaderBytes + len(storedRange.state.Metadata))
}

// removeTombstones replaces the page of hash by one without the tombstones up to purgedVersion.
func (w *indexWriter) removeTombstones(storedRange *rangeIndex, hash, purgedVersion uint64) (nextHash uint64) {
	current, kept := storedRange.table.GetPage(hash), w.entryBuffer[:0]
	for candidate := range current.IterateEntries() {
		if candidate.IsTombstoneUpTo(purgedVersion) {
			w.accountRecord(storedRange, &candidate, record.Location(candidate.Location), 0)
		} else {
			kept = append(kept, candidate)
		}
	}
	if w.entryBuffer = kept; len(kept) < current.UsedCount {
		storedRange.table.RebuildPage(hash, kept)
	}
	return index.GetNextPageHash(hash, current.Depth)
}
