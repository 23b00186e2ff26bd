package logstore

import (
	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/disk"
)

const (
	// PrefetchKeyCount is the largest number of keys that PrefetchKeys accepts.
	PrefetchKeyCount = 16
	// prefetchBytes is the part of a cached item that is loaded. The processor's own prefetcher follows from there.
	prefetchBytes = 4 << 10
	// prefetchEntryCount covers most probe sequences.
	prefetchEntryCount = 3
	// diskPrefetchesPerMiss calls of PrefetchKeys start disk reads after each miss of the page cache. For keys that
	// are in memory that is a wasted system call.
	diskPrefetchesPerMiss = 8
)

// indexKey identifies an entry of the index.
type indexKey struct {
	rangeID topology.RangeID
	key     fingerprint
}

// findEntry returns nil if the key has neither a value nor a tombstone.
func (s *Store) findEntry(target indexKey) *entry {
	if index := s.getRange(target.rangeID); index != nil {
		return index.findEntry(target.key)
	}
	return nil
}

// prefetchEntries loads the entries of up to PrefetchKeyCount keys into the processor's cache. A lookup is a chain of
// dependent cache misses; here each step is taken for all keys before the next, so their misses overlap.
func (s *Store) prefetchEntries(keyCount int, getKey func(index int) indexKey) {
	var states [PrefetchKeyCount]struct {
		key       fingerprint
		index     *rangeIndex
		directory *directory
		page      *page
	}
	active := states[:0]
	for keyIndex := range min(keyCount, PrefetchKeyCount) {
		next := getKey(keyIndex)
		if index := s.getRange(next.rangeID); index != nil {
			cpucache.Prefetch(index)
			active = active[:len(active)+1]
			active[len(active)-1].key, active[len(active)-1].index = next.key, index
		}
	}
	for index := range active {
		active[index].directory = active[index].index.directory.Load()
	}
	for index := range active {
		active[index].page = active[index].directory.getPage(active[index].key.hash)
	}
	for index := range active {
		entries := active[index].page.entries[active[index].page.getFirstIndex(active[index].key):]
		cpucache.PrefetchSlice(entries[:min(len(entries), prefetchEntryCount)])
	}
}

// PrefetchKeys loads the entry of each key into the processor's cache. If keys[i] is cached, it sets items[i] to memory
// that the caller may prefetch, but not read. While reads miss the page cache, it also starts the disk reads.
func (s *Store) PrefetchKeys(rangeIDs []topology.RangeID, keys, items [][]byte) {
	var fingerprints [PrefetchKeyCount]fingerprint
	var ringSuffixes [PrefetchKeyCount][]byte
	s.prefetchEntries(len(keys), func(index int) indexKey {
		fingerprints[index] = s.getFingerprint(keys[index])
		cpucache.Prefetch(s.cache.getBucket(fingerprints[index]))
		return indexKey{rangeIDs[index], fingerprints[index]}
	})
	for index, key := range fingerprints[:len(keys)] {
		if _, position := s.cache.getBucket(key).findWord(key); position != 0 {
			ringSuffixes[index] = s.cache.ring[position%uint64(len(s.cache.ring)):]
			cpucache.Prefetch(&ringSuffixes[index][0]) // Its size is in the entry, which has not arrived yet.
		}
	}
	shouldReadDisk := len(keys) > 1 && s.diskPrefetchCount.Load() > 0
	if shouldReadDisk {
		s.diskPrefetchCount.Add(-1)
	}
	for keyIndex, key := range fingerprints[:len(keys)] {
		if found := s.findEntry(indexKey{rangeIDs[keyIndex], key}); found != nil {
			source, item := found.getLocation(), ringSuffixes[keyIndex]
			items[keyIndex] = item[:min(len(item), itemHeaderBytes+source.getSize(), prefetchBytes)]
			if shouldReadDisk && !source.isTombstone() {
				s.startDiskRead(key, source)
			}
		}
	}
}

// startDiskRead skips a record that the record cache seems to have. A race only wastes or omits a read.
func (s *Store) startDiskRead(key fingerprint, source location) {
	_, position := s.cache.getBucket(key).findWord(key)
	holder := s.segmentTable[source.getSegmentIndex()].Load()
	if holder != nil && s.cache.getItem(position, holder.getAddress(source.getOffset()), source.getSize()) == nil {
		holder.file.Advise(disk.Prefetch, source.getOffset(), int64(source.getSize()))
	}
}
