package logstore

import (
	"leasekv/internal/cpucache"
	"leasekv/internal/storage/disk"
	"leasekv/internal/topology"
)

const (
	// PrefetchKeyCount is the largest number of keys that PrefetchKeys accepts.
	PrefetchKeyCount = 16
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

// PrefetchKeys loads the memory that Get of each key will read into the processor's cache: the cached record, or else
// the entry. While reads miss the page cache, it also starts the disk reads, so that those overlap too.
func (s *Store) PrefetchKeys(rangeIDs []topology.RangeID, keys [][]byte) {
	var targets [PrefetchKeyCount]indexKey
	for index, key := range keys {
		targets[index] = indexKey{rangeIDs[index], s.getFingerprint(key)}
		cpucache.Prefetch(s.cache.getBucket(targets[index].key))
	}
	uncached := targets[:0]
	for _, target := range targets[:len(keys)] {
		_, word := s.cache.getBucket(target.key).findWord(target.key)
		if cached := s.cache.getRingFrom(word); cached != nil {
			cpucache.PrefetchSlice(cached[:min(len(cached), word.getPrefetchBytes())])
		} else {
			uncached = append(uncached, target)
		}
	}
	if len(uncached) > 1 {
		s.prefetchEntries(len(uncached), func(index int) indexKey { return uncached[index] })
	}
	if len(uncached) > 1 && s.diskPrefetchCount.Load() > 0 {
		s.diskPrefetchCount.Add(-1)
		for _, target := range uncached {
			if source, holder, _ := s.findRecord(target.rangeID, target.key); holder != nil {
				holder.file.Advise(disk.Prefetch, source.getOffset(), int64(source.getSize()))
			}
		}
	}
}
