package logstore

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/storage"
)

// directory maps the first depth bits of a hash to a page (extendible hashing).
type directory struct {
	depth uint8
	pages []atomic.Pointer[page]
}

func (d *directory) getPage(hash uint64) *page { return d.pages[hash>>(64-d.depth)].Load() }

// maxDepth keeps the keys of one scan position in one page.
const maxDepth = 32

func newDirectory(depth uint8) *directory {
	return &directory{depth: depth, pages: make([]atomic.Pointer[page], 1<<depth)}
}

// setPage makes next the page of every hash that shares next.depth bits with hash.
func (d *directory) setPage(hash uint64, next *page) {
	spanBits := d.depth - next.depth
	first := hash >> (64 - next.depth) << spanBits
	for index := range uint64(1) << spanBits {
		d.pages[first+index].Store(next)
	}
}

// getNextPageHash returns the first hash after the page of that depth that contains hash, or zero after the last.
func getNextPageHash(hash uint64, depth uint8) uint64 { return (hash>>(64-depth) + 1) << (64 - depth) }

// rangeIndex is the state of one range since its last Clear. Readers use only the atomic fields. The others, and
// all changes, are guarded by Store.writeMutex.
type rangeIndex struct {
	directory      atomic.Pointer[directory]
	tombstoneFloor atomic.Uint64
	appliedTerm    atomic.Uint64 // That of state, for readers without writeMutex.
	keyCount       atomic.Int64
	keyBytes       atomic.Int64  // Of the records of the existing keys.
	earliestExpiry atomic.Uint32 // A lower bound on that of each page.
	expiryMutex    sync.Mutex    // Held while the bounds are recomputed.

	state                  storage.RangeState
	tombstoneCount         int64
	latestTombstoneVersion uint64
	// Tombstones up to sampledTombstoneVersion were written before sampledAt.
	sampledTombstoneVersion   uint64
	sampledAt                 time.Time
	lowestNewTombstoneVersion uint64    // Of those that were written since sampledAt.
	cursors                   []*cursor // Those that have pages left to copy.
	// cursorRetention is the minimum retention of tombstones until cursorRetentionEnd, for the readers of slow cursors.
	cursorRetention    time.Duration
	cursorRetentionEnd time.Time
}

func newRangeIndex() *rangeIndex {
	index := &rangeIndex{}
	index.earliestExpiry.Store(noExpiry)
	index.setPages([]*page{newPage(0, nil)})
	return index
}

// setPages replaces all pages. They are in the order of their hashes, and cover every hash.
func (r *rangeIndex) setPages(pages []*page) {
	var depth uint8
	for _, next := range pages {
		depth = max(depth, next.depth)
	}
	built, hash := newDirectory(depth), uint64(0)
	for _, next := range pages {
		built.setPage(hash, next)
		hash = getNextPageHash(hash, next.depth)
	}
	r.directory.Store(built)
}

func (r *rangeIndex) getPage(hash uint64) *page { return r.directory.Load().getPage(hash) }

// iteratePages yields the page of hash and all later ones, each with its first hash or with hash.
func (r *rangeIndex) iteratePages(hash uint64) iter.Seq2[uint64, *page] {
	return func(yield func(uint64, *page) bool) {
		for {
			current := r.getPage(hash)
			if !yield(hash, current) {
				return
			}
			if hash = getNextPageHash(hash, current.depth); hash == 0 {
				return
			}
		}
	}
}

// findEntry returns nil if key has neither a value nor a tombstone.
func (r *rangeIndex) findEntry(key fingerprint) *entry {
	if found, isFound := r.getPage(key.hash).findEntry(key); isFound {
		return found
	}
	return nil
}

// putEntry stores next, and returns the location that it replaces. scratch is reusable memory.
func (r *rangeIndex) putEntry(next *entry, scratch *[]entry) (replaced location) {
	r.preparePageChange(next.hash)
	current := r.getPage(next.hash)
	target, isFound := current.findEntry(next.getFingerprint())
	switch {
	case isFound:
		replaced = target.getLocation()
		target.replaceRecord(next)
	case current.isFull():
		*scratch = slices.AppendSeq(append((*scratch)[:0], *next), current.iterateEntries())
		r.replacePage(next.hash, current.depth, *scratch)
	default:
		target.check, target.expiry, target.location, target.version = next.check, next.expiry, next.location, next.version
		atomic.StoreUint64(&target.hash, next.hash)
		current.usedCount++
	}
	lowerExpiry(&current.earliestExpiry, next.expiry)
	lowerExpiry(&r.earliestExpiry, next.expiry)
	return replaced
}

func (r *rangeIndex) canDoubleDirectory() bool {
	current, pageCount := r.directory.Load(), 0
	if int64(len(current.pages)) >= (r.keyCount.Load()+r.tombstoneCount)/64 {
		return false
	}
	for range r.iteratePages(0) {
		pageCount++
	}
	return current.depth < getMaxDepth(pageCount/2) // A concurrent checkpoint misses the splits of the pages that it has written.
}

// replacePage replaces the page of hash by one or two pages with entries, which it reorders.
func (r *rangeIndex) replacePage(hash uint64, depth uint8, entries []entry) {
	current := r.directory.Load()
	// Keys that were chosen to share a prefix of their hash enlarge a page instead of the directory.
	if len(entries) <= maxPageKeyCount || depth == current.depth && !r.canDoubleDirectory() {
		current.setPage(hash, newPage(depth, entries))
		return
	}
	if depth == current.depth {
		doubled := newDirectory(depth + 1)
		for index := range doubled.pages {
			doubled.pages[index].Store(current.pages[index/2].Load())
		}
		current = doubled
		r.directory.Store(doubled)
	}
	splitBit, lowCount := uint64(1)<<(63-depth), 0
	for index := range entries {
		if entries[index].hash&splitBit == 0 {
			entries[index], entries[lowCount] = entries[lowCount], entries[index]
			lowCount++
		}
	}
	// The order matters to iteratePages: a reader that sees the low page must then see the high one.
	current.setPage(hash|splitBit, newPage(depth+1, entries[lowCount:]))
	current.setPage(hash&^splitBit, newPage(depth+1, entries[:lowCount]))
}
