package logstore

import (
	"sync"

	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// maxRecentBatchBytes holds the index changes between two syncs of the log, unless its records are small.
const maxRecentBatchBytes = 2 << 20

// batchExtent is the position of a batch in the log, and its length in a batchList.
type batchExtent struct {
	start, end              record.LogAddress
	headerCount, entryCount int
}

// batchList has the concatenated results of readBatch for ascending extents.
type batchList struct {
	replayedBatch
	extents []batchExtent
}

// recentBatches passes the appended batches to the writer of summaries, which then need not read and decode their values.
// It may omit any batch.
type recentBatches struct {
	mutex      sync.Mutex
	added      batchList
	addedBytes int64

	// These belong to the caller of takeBatch. remaining is a suffix of taken.
	taken, remaining batchList
}

// addBatch copies batch, which is in the log from start to end. It retains the metadata of the headers.
func (r *recentBatches) addBatch(batch *replayedBatch, start, end record.LogAddress) {
	memoryBytes := int64(len(batch.headers)+1)*decodedHeaderBytes + int64(len(batch.entries))*decodedEntryBytes
	for index := range batch.headers {
		memoryBytes += int64(len(batch.headers[index].State.Metadata))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if l := &r.added; r.addedBytes+memoryBytes <= maxRecentBatchBytes {
		l.headers, l.entries = append(l.headers, batch.headers...), append(l.entries, batch.entries...)
		l.extents, r.addedBytes = append(l.extents, batchExtent{start, end, len(batch.headers), len(batch.entries)}), r.addedBytes+memoryBytes
	}
}

// takeBatch returns the batch at start, which is valid until the next call, and its end, or else zero. It drops the earlier batches.
func (r *recentBatches) takeBatch(start record.LogAddress) (batch replayedBatch, end record.LogAddress) {
	for l := &r.remaining; ; {
		if len(l.extents) == 0 {
			r.swapLists()
		}
		if len(l.extents) == 0 || l.extents[0].start > start {
			return replayedBatch{}, 0
		}
		next := l.extents[0]
		batch.headers, batch.entries = l.headers[:next.headerCount], l.entries[:next.entryCount]
		if l.headers, l.entries, l.extents = l.headers[next.headerCount:], l.entries[next.entryCount:], l.extents[1:]; next.start == start {
			return batch, next.end
		}
	}
}

func (r *recentBatches) swapLists() {
	clear(r.taken.headers)
	empty := batchList{replayedBatch{headers: r.taken.headers[:0], entries: r.taken.entries[:0]}, r.taken.extents[:0]}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.taken, r.remaining, r.added, r.addedBytes = r.added, r.added, empty, 0
}

// appendBatchRecords writes records, which are those of batch, to the active segment. It requires writeMutex.
func (s *Store) appendBatchRecords(batch *replayedBatch, records []byte) (offset int64, err error) {
	start := s.getEndAddress()
	if offset, err = s.appendRecords(records); err == nil {
		s.summaries.recent.addBatch(batch, start, s.getEndAddress())
	}
	return offset, err
}
