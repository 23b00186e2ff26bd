package logstore

import (
	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/logstore/cache"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// PrefetchKeyCount is the largest number of keys that PrefetchKeys accepts.
	PrefetchKeyCount = 16
	// prefetchBytes is the part of a cached item that is loaded. The processor's own prefetcher follows from there.
	prefetchBytes = 4 << 10
	// diskPrefetchesPerMiss calls of PrefetchKeys queue disk reads after each miss of the page cache. For keys that
	// are in memory that is a wasted system call.
	diskPrefetchesPerMiss = 8
	// maxQueuedPrefetchCount bounds the calls whose disk reads have not started.
	maxQueuedPrefetchCount = 16
)

// indexKey identifies an entry of the index.
type indexKey struct {
	rangeID topology.RangeID
	key     index.Fingerprint
}

// findEntry returns nil if the key has neither a value nor a tombstone.
func (s *Store) findEntry(target indexKey) *index.Entry {
	if storedRange := s.getRange(target.rangeID); storedRange != nil {
		return storedRange.table.FindEntry(target.key)
	}
	return nil
}

// prefetchEntries loads the entries of up to PrefetchKeyCount keys into the processor's cache.
func (t *rangeTable) prefetchEntries(keyCount int, getKey func(keyIndex int) indexKey) {
	var lookups [PrefetchKeyCount]index.Lookup
	active := lookups[:0]
	for keyIndex := range min(keyCount, PrefetchKeyCount) {
		next := getKey(keyIndex)
		if storedRange := t.getRange(next.rangeID); storedRange != nil {
			cpucache.Prefetch(storedRange)
			active = append(active, index.Lookup{Table: &storedRange.table, Key: next.key})
		}
	}
	index.PrefetchEntries(active)
}

// PrefetchKeys loads the entry of each key into the processor's cache. If keys[i] is cached, it sets items[i] to memory
// that the caller may prefetch, but not read. While reads miss the page cache, it also queues the disk reads.
// It never blocks.
func (s *Store) PrefetchKeys(rangeIDs []topology.RangeID, keys, items [][]byte) {
	var fingerprints [PrefetchKeyCount]index.Fingerprint
	var ringSuffixes [PrefetchKeyCount][]byte
	s.prefetchEntries(len(keys), func(index int) indexKey {
		fingerprints[index] = s.getFingerprint(keys[index])
		s.cache.PrefetchBucket(fingerprints[index])
		return indexKey{rangeIDs[index], fingerprints[index]}
	})
	for index, key := range fingerprints[:len(keys)] {
		if ringSuffixes[index] = s.cache.FindRingSuffix(key); ringSuffixes[index] != nil {
			cpucache.Prefetch(&ringSuffixes[index][0]) // Its size is in the entry, which has not arrived yet.
		}
	}
	shouldReadDisk := len(keys) > 1 && s.diskPrefetchCount.Load() > 0
	if shouldReadDisk {
		s.diskPrefetchCount.Add(-1)
	}
	var uncached []storedExtent
	for keyIndex, key := range fingerprints[:len(keys)] {
		if found := s.findEntry(indexKey{rangeIDs[keyIndex], key}); found != nil {
			source, item := found.GetLocation(), ringSuffixes[keyIndex]
			items[keyIndex] = item[:min(len(item), cache.ItemHeaderBytes+source.GetSize(), prefetchBytes)]
			if shouldReadDisk && !source.IsTombstone() {
				uncached = s.appendIfUncached(uncached, key, source)
			}
		}
	}
	if len(uncached) > 0 {
		select {
		case s.queuedPrefetches <- uncached:
		default:
		}
	}
}

// storedExtent is the position of a record in a file.
type storedExtent struct {
	file   disk.File
	source record.Location
}

// appendIfUncached skips a record that the record cache seems to have. A race only wastes or omits a read.
func (s *Store) appendIfUncached(extents []storedExtent, key index.Fingerprint, source record.Location) []storedExtent {
	holder := s.segmentTable[source.GetSegmentIndex()].Load()
	if holder == nil || s.cache.MayHaveRecord(key, holder.getAddress(source.GetOffset()), source.GetSize()) {
		return extents
	}
	return append(extents, storedExtent{holder.file, source})
}

// startQueuedPrefetches is left to the next read that may block, because a prefetch waits for room in the device's queue.
func (s *Store) startQueuedPrefetches() {
	for range len(s.queuedPrefetches) {
		select {
		case extents := <-s.queuedPrefetches:
			for _, extent := range extents {
				extent.file.Advise(disk.Prefetch, extent.source.GetOffset(), int64(extent.source.GetSize()))
			}
		default:
		}
	}
}
