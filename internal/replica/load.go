package replica

import (
	"math"

	"leasekv/internal/command"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/storage"
)

// maxLoadAttempts bounds the retries of a read that races with the store.
const maxLoadAttempts = 8

// loadVisibleRecords reads the keys as of the current visible prefix, whose index it returns. It may block, and is
// safe for concurrent use. The records are nil if there is no readable copy, or if they exceed maxSize.
func (r *replica) loadVisibleRecords(keys [][]byte, maxSize int) (_ []storage.Record, visibleIndex uint64, isTooLarge bool) {
	records, hashes := make([]storage.Record, len(keys)), rangelog.AppendKeyHashes(nil, keys)
	for range maxLoadAttempts {
		v := r.view.Load()
		isLoaded := v.Generation != 0
		for index, size := 0, 0; isLoaded && index < len(keys); index++ {
			if size > maxSize {
				return nil, 0, true
			}
			records[index] = command.UnloadedRecord
			if size <= command.MaxReplySize {
				isLoaded = r.loadRecords(v, v.VisibleIndex, keys[index:index+1], hashes[index:], records[index:], new([]byte))
				size += len(records[index].Value)
			}
		}
		if isLoaded {
			return records, v.VisibleIndex, false
		}
	}
	return nil, 0, false
}

// startLoad passes the result of loadVisibleRecords to done. Loads of several large values run one at a time,
// which bounds their memory.
func (r *replica) startLoad(keys [][]byte, done func(records []storage.Record, visibleIndex uint64)) {
	var records []storage.Record
	var visibleIndex uint64
	var isTooLarge bool
	load := func(maxSize int) func() error {
		return func() error {
			records, visibleIndex, isTooLarge = r.loadVisibleRecords(keys, maxSize)
			return nil
		}
	}
	r.engine.run(ReadQueue, load(command.MaxValueSize/2), func() {
		if isTooLarge {
			r.engine.run(LargeReadQueue, load(math.MaxInt), func() { done(records, visibleIndex) })
		} else {
			done(records, visibleIndex)
		}
	})
}
