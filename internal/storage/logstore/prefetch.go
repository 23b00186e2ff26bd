package logstore

import (
	"leasekv/internal/cpucache"
	"leasekv/internal/storage/disk"
	"leasekv/internal/topology"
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

// PrefetchKeys loads the memory that Get of each key will read into the processor's cache. Get is a chain of
// dependent cache misses; here each step is taken for all keys before the next, so their misses overlap.
// While reads miss the page cache, it also starts the disk reads, so that those overlap too.
func (s *Store) PrefetchKeys(rangeIDs []topology.RangeID, keys [][]byte) {
	var states [PrefetchKeyCount]struct {
		key       fingerprint
		index     *rangeIndex
		directory *directory
		page      *page
		item      []byte
	}
	active := states[:0]
	for keyIndex, key := range keys {
		if index := s.getRange(rangeIDs[keyIndex]); index != nil {
			active = active[:len(active)+1]
			active[len(active)-1].key, active[len(active)-1].index = s.getFingerprint(key), index
		}
	}
	for index := range active {
		state := &active[index]
		state.directory = state.index.directory.Load()
		cpucache.Prefetch(s.cache.getBucket(state.key))
	}
	for index := range active {
		state := &active[index]
		state.page = state.directory.pages[state.key.hash>>(64-state.directory.depth)].Load()
	}
	for index := range active {
		state := &active[index]
		entries := state.page.entries[state.page.getFirstIndex(state.key):]
		cpucache.PrefetchSlice(entries[:min(len(entries), prefetchEntryCount)])
		if _, position := s.cache.getBucket(state.key).findWord(state.key); position != 0 {
			state.item = s.cache.ring[position%uint64(len(s.cache.ring)):]
			cpucache.Prefetch(&state.item[0]) // Its size is in the entry, which has not arrived yet.
		}
	}
	shouldReadDisk := len(active) > 1 && s.diskPrefetchCount.Load() > 0
	if shouldReadDisk {
		s.diskPrefetchCount.Add(-1)
	}
	for index := range active {
		state := &active[index]
		if found, isFound := state.page.findEntry(state.key); isFound {
			source := found.getLocation()
			cpucache.PrefetchSlice(state.item[:min(len(state.item), itemHeaderBytes+source.getSize(), prefetchBytes)])
			if shouldReadDisk && !source.isTombstone() {
				s.startDiskRead(state.key, source)
			}
		}
	}
}

// startDiskRead skips a record that the record cache seems to have. A race only wastes or omits a read.
func (s *Store) startDiskRead(key fingerprint, source location) {
	_, position := s.cache.getBucket(key).findWord(key)
	holder := s.slots[source.getSlot()].Load()
	if holder != nil && s.cache.getItem(position, holder.getAddress(source.getOffset()), source.getSize()) == nil {
		holder.file.Advise(disk.Prefetch, source.getOffset(), int64(source.getSize()))
	}
}
