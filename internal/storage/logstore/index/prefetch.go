package index

import "github.com/leasekv/leasekv/internal/base/cpucache"

// prefetchEntryCount covers most probe sequences.
const prefetchEntryCount = 3

// Lookup is a key whose entry PrefetchEntries loads.
type Lookup struct {
	Table *Table
	Key   Fingerprint

	directory *directory
	page      *Page
}

// PrefetchEntries loads the entries of lookups into the processor's cache. A lookup is a chain of dependent cache
// misses; here each step is taken for all keys before the next, so their misses overlap.
func PrefetchEntries(lookups []Lookup) {
	for index := range lookups {
		lookups[index].directory = lookups[index].Table.directory.Load()
	}
	for index := range lookups {
		lookups[index].page = lookups[index].directory.getPage(lookups[index].Key.Hash)
	}
	for index := range lookups {
		entries := lookups[index].page.entries[lookups[index].page.getFirstIndex(lookups[index].Key):]
		cpucache.PrefetchSlice(entries[:min(len(entries), prefetchEntryCount)])
	}
}
