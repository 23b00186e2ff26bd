package logstore

import (
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// rangeIndex is the state of one range since its last Clear. Readers use only table and the atomic fields. The others, and
// all changes, are guarded by Store.writeMutex.
type rangeIndex struct {
	table          index.Table
	tombstoneFloor atomic.Uint64
	appliedTerm    atomic.Uint64 // That of state, for readers without writeMutex.
	keyCount       atomic.Int64
	keyBytes       atomic.Int64 // Of the records of the existing keys.
	// ordinaryKeyCount is keyCount without the deduplication records.
	ordinaryKeyCount atomic.Int64

	state                     storage.RangeState
	tombstoneCount            int64
	latestTombstoneVersion    uint64
	tombstoneSamples          []tombstoneSample // Oldest first.
	deletionCount             int64             // The tombstones that were ever added, which includes no move.
	lowestNewTombstoneVersion uint64            // Of those that were written since the last purge began.
	cursors                   []*cursor         // Those that have pages left to copy.
	// cursorRetention is the minimum retention of tombstones until cursorRetentionEnd, for the readers of slow cursors.
	cursorRetention    time.Duration
	cursorRetentionEnd time.Time
}

func newRangeIndex() *rangeIndex {
	created := &rangeIndex{}
	created.table.SetPages([]*index.Page{index.NewPage(0, nil)})
	return created
}

// putEntry stores next, and returns the location that it replaces. scratch is reusable memory.
func (r *rangeIndex) putEntry(next *index.Entry, scratch *[]index.Entry) (replaced record.Location) {
	r.preparePageChange(next.Hash)
	return r.table.PutEntry(next, r.keyCount.Load()+r.tombstoneCount, scratch)
}

// addCounts adds what accountRecord has counted in other.
func (r *rangeIndex) addCounts(other *rangeIndex) {
	r.keyCount.Add(other.keyCount.Load())
	r.ordinaryKeyCount.Add(other.ordinaryKeyCount.Load())
	r.keyBytes.Add(other.keyBytes.Load())
	r.tombstoneCount += other.tombstoneCount
	r.deletionCount += other.deletionCount
	r.latestTombstoneVersion = max(r.latestTombstoneVersion, other.latestTombstoneVersion)
}
