package logstore

import (
	"leasekv/internal/cpucache"
	"leasekv/internal/topology"
)

const (
	// PrefetchKeyCount is the largest number of keys that PrefetchKeys accepts.
	PrefetchKeyCount = 16
	// prefetchBytes is the part of a cached item that is loaded. The processor's own prefetcher follows from there.
	prefetchBytes = 4 << 10
	// prefetchEntryCount covers most probe sequences.
	prefetchEntryCount = 3
)

// PrefetchKeys loads the memory that Get of each key will read into the processor's cache. Get is a chain of
// dependent cache misses; here each step is taken for all keys before the next, so their misses overlap.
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
	for index := range active {
		state := &active[index]
		if found, isFound := state.page.findEntry(state.key); isFound {
			cpucache.PrefetchSlice(state.item[:min(len(state.item), itemHeaderBytes+found.getLocation().getSize(), prefetchBytes)])
		}
	}
}
