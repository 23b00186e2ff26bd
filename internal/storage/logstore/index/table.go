// Package index maps the fingerprint of each key of a range to the location of its latest record, in memory.
package index

import (
	"iter"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// directory maps the first depth bits of a hash to a page (extendible hashing).
type directory struct {
	depth uint8
	pages []atomic.Pointer[Page]
}

func (d *directory) getPage(hash uint64) *Page { return d.pages[hash>>(64-d.depth)].Load() }

// MaxDepth keeps the keys of one scan position in one page.
const MaxDepth = 32

func newDirectory(depth uint8) *directory {
	return &directory{depth: depth, pages: make([]atomic.Pointer[Page], 1<<depth)}
}

// setPage makes next the page of every hash that shares next.depth bits with hash.
func (d *directory) setPage(hash uint64, next *Page) {
	spanBits := d.depth - next.Depth
	first := hash >> (64 - next.Depth) << spanBits
	for index := range uint64(1) << spanBits {
		d.pages[first+index].Store(next)
	}
}

// GetNextPageHash returns the first hash after the page of that depth that contains hash, or zero after the last.
func GetNextPageHash(hash uint64, depth uint8) uint64 { return (hash>>(64-depth) + 1) << (64 - depth) }

// Table maps the fingerprints of one range to their entries. It has one writer and lock-free readers.
type Table struct {
	directory      atomic.Pointer[directory]
	earliestExpiry atomic.Uint32 // A lower bound on that of each page.
	expiryMutex    sync.Mutex    // Held while the bounds are recomputed.
}

// SetPages initializes a table that has no readers yet. pages are in the order of their hashes, and cover every hash.
func (t *Table) SetPages(pages []*Page) {
	var depth uint8
	t.earliestExpiry.Store(NoExpiry)
	for _, next := range pages {
		depth = max(depth, next.Depth)
		lowerExpiry(&t.earliestExpiry, next.earliestExpiry.Load())
	}
	built, hash := newDirectory(depth), uint64(0)
	for _, next := range pages {
		built.setPage(hash, next)
		hash = GetNextPageHash(hash, next.Depth)
	}
	t.directory.Store(built)
}

// CoversAllHashes reports whether pages, with any depths, are valid for SetPages.
func CoversAllHashes(pages []*Page) bool {
	var hash uint64
	for pageIndex, next := range pages {
		if next.Depth > getMaxDepth(len(pages)) || hash<<next.Depth != 0 || hash == 0 && pageIndex > 0 {
			return false
		}
		hash = GetNextPageHash(hash, next.Depth)
	}
	return hash == 0 && len(pages) > 0
}

// GetPage returns the page that covers hash.
func (t *Table) GetPage(hash uint64) *Page { return t.directory.Load().getPage(hash) }

// IteratePages yields the page of hash and all later ones, each with its first hash or with hash.
func (t *Table) IteratePages(hash uint64) iter.Seq2[uint64, *Page] {
	return func(yield func(uint64, *Page) bool) {
		for {
			current := t.GetPage(hash)
			if !yield(hash, current) {
				return
			}
			if hash = GetNextPageHash(hash, current.Depth); hash == 0 {
				return
			}
		}
	}
}

// FindEntry returns nil if key has neither a value nor a tombstone.
func (t *Table) FindEntry(key Fingerprint) *Entry {
	if found, isFound := t.GetPage(key.Hash).FindEntry(key); isFound {
		return found
	}
	return nil
}

// PutEntry stores next, and returns the location that it replaces. entryCount is the size of the table, and scratch is reusable memory.
func (t *Table) PutEntry(next *Entry, entryCount int64, scratch *[]Entry) (replaced record.Location) {
	current := t.GetPage(next.Hash)
	target, isFound := current.FindEntry(next.GetFingerprint())
	switch {
	case isFound:
		replaced = target.GetLocation()
		target.replaceRecord(next)
		current.recordExpiry(target)
	case current.isFull():
		*scratch = slices.AppendSeq(append((*scratch)[:0], *next), current.IterateEntries())
		t.replacePage(next.Hash, current.Depth, *scratch, entryCount)
	default:
		target.Check, target.Expiry, target.Location, target.Version = next.Check, next.Expiry, next.Location, next.Version
		atomic.StoreUint64(&target.Hash, next.Hash)
		current.UsedCount++
		current.recordExpiry(target)
	}
	lowerExpiry(&t.earliestExpiry, next.Expiry)
	return replaced
}

func (t *Table) canDoubleDirectory(entryCount int64) bool {
	current, pageCount := t.directory.Load(), 0
	if int64(len(current.pages)) >= entryCount/64 {
		return false
	}
	for range t.IteratePages(0) {
		pageCount++
	}
	return current.depth < getMaxDepth(pageCount/2) // A concurrent checkpoint misses the splits of the pages that it has written.
}

// replacePage replaces the page of hash by one or two pages with entries, which it reorders.
func (t *Table) replacePage(hash uint64, depth uint8, entries []Entry, entryCount int64) {
	current := t.directory.Load()
	// Keys that were chosen to share a prefix of their hash enlarge a page instead of the directory.
	if len(entries) <= MaxPageKeyCount || depth == current.depth && !t.canDoubleDirectory(entryCount) {
		current.setPage(hash, NewPage(depth, entries))
		return
	}
	if depth == current.depth {
		doubled := newDirectory(depth + 1)
		for index := range doubled.pages {
			doubled.pages[index].Store(current.pages[index/2].Load())
		}
		current = doubled
		t.directory.Store(doubled)
	}
	splitBit, lowCount := uint64(1)<<(63-depth), 0
	for index := range entries {
		if entries[index].Hash&splitBit == 0 {
			entries[index], entries[lowCount] = entries[lowCount], entries[index]
			lowCount++
		}
	}
	// The order matters to IteratePages: a reader that sees the low page must then see the high one.
	current.setPage(hash|splitBit, NewPage(depth+1, entries[lowCount:]))
	current.setPage(hash&^splitBit, NewPage(depth+1, entries[:lowCount]))
}

// RebuildPage replaces the page of hash by one of the same depth that has only entries.
func (t *Table) RebuildPage(hash uint64, entries []Entry) {
	t.directory.Load().setPage(hash, NewPage(t.GetPage(hash).Depth, entries))
}

// getMaxDepth bounds the directory of pageCount pages, which keeps a malformed depth from exhausting memory.
func getMaxDepth(pageCount int) uint8 {
	const maxDepthExcess = 14
	return uint8(min(bits.Len(uint(pageCount))+maxDepthExcess, MaxDepth))
}

// VisitExpiringEntries calls visit for the entries that expire up to lastSecond, until it returns false. It searches only
// the blocks whose bound allows any. It resets each bound before it visits the entries, so a concurrent PutEntry either is
// seen or lowers the bound again.
func (t *Table) VisitExpiringEntries(lastSecond ExpirySecond, visit func(Entry) bool) {
	t.expiryMutex.Lock()
	defer t.expiryMutex.Unlock()
	if t.earliestExpiry.Load() > lastSecond {
		return
	}
	t.earliestExpiry.Store(NoExpiry)
	isVisiting := true
	for _, current := range t.IteratePages(0) {
		if isVisiting && current.earliestExpiry.Load() <= lastSecond {
			isVisiting = current.visitExpiringEntries(lastSecond, visit)
		}
		lowerExpiry(&t.earliestExpiry, current.earliestExpiry.Load())
	}
}
