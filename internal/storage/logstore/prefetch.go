package logstore

import (
	"runtime"
	"sync/atomic"

	"leasekv/internal/topology"
)

const (
	// PrefetchKeyCount is the largest number of keys that PrefetchKeys accepts.
	PrefetchKeyCount = 16
	// prefetchBytes is the part of a cached item that is loaded. The processor's own prefetcher follows from there.
	prefetchBytes = 256
)

// PrefetchKeys loads the memory that Get of each key will read into the processor's cache. Get is a chain of
// dependent cache misses; here each step is taken for all keys before the next, so their misses overlap.
// The result has no meaning: it keeps the compiler from removing the loads.
func (s *Store) PrefetchKeys(rangeIDs []topology.RangeID, keys [][]byte) (checksum uint64) {
	var states [PrefetchKeyCount]struct {
		key       fingerprint
		index     *rangeIndex
		directory *directory
		page      *page
		position  uint64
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
		checksum += s.cache.getBucket(state.key)[0].Load()
	}
	for index := range active {
		state := &active[index]
		state.page = state.directory.pages[state.key.hash>>(64-state.directory.depth)].Load()
	}
	for index := range active {
		state := &active[index]
		checksum += atomic.LoadUint64(&state.page.entries[state.page.getFirstIndex(state.key)].hash)
	}
	for index := range active {
		_, active[index].position = s.cache.getBucket(active[index].key).findWord(active[index].key)
	}
	for index := range active {
		item := s.cache.ring[active[index].position%uint64(len(s.cache.ring)):]
		for offset := 0; offset < min(len(item), prefetchBytes); offset += itemAlignment {
			checksum += uint64(item[offset])
		}
	}
	runtime.KeepAlive(s.cache)
	return checksum
}
