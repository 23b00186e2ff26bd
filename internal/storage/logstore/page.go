package logstore

import (
	"iter"
	"math"
	"slices"
	"sync/atomic"
)

// location addresses a write record: isTombstone[1 bit] slot[15] offset[27] size[21]. Zero is no record.
type location uint64

const (
	sizeBits        = 21
	offsetBits      = 27
	maxSegmentCount = 1 << 15
	maxWriteBytes   = 1<<sizeBits - 1
	tombstoneBit    = 1 << 63
)

func newLocation(segmentIndex int, offset int64, size int, exists bool) location {
	packed := location(segmentIndex)<<(offsetBits+sizeBits) | location(offset)<<sizeBits | location(size)
	if !exists {
		packed |= tombstoneBit
	}
	return packed
}

func (l location) getSegmentIndex() int { return int(l>>(offsetBits+sizeBits)) % maxSegmentCount }
func (l location) getOffset() int64     { return int64(l>>sizeBits) & (1<<offsetBits - 1) }
func (l location) getSize() int         { return int(l & maxWriteBytes) }
func (l location) isTombstone() bool    { return l&tombstoneBit != 0 }

// fingerprint stands for a key within its range, so that Apply reads nothing. It has 48 bits of scan position and
// 47 bits of a keyed hash, which clients cannot predict. Get compares the full key.
type fingerprint struct {
	hash  uint64 // The scan position, then 15 keyed bits and a one bit.
	check uint32
}

func (f fingerprint) getScanPosition() uint64 { return f.hash >> 16 }

// expirySecond is ExpiresAt rounded down to Unix seconds.
type expirySecond = uint32

const noExpiry = math.MaxUint32

func getExpirySecond(expiresAt int64) expirySecond {
	if expiresAt <= 0 {
		return noExpiry
	}
	return expirySecond(min(expiresAt/1000, noExpiry-1))
}

func lowerExpiry(bound *atomic.Uint32, expiry expirySecond) {
	for current := bound.Load(); expiry < current && !bound.CompareAndSwap(current, expiry); {
		current = bound.Load()
	}
}

// entry is the index's knowledge of one key. Once a page is published, its entries are accessed atomically.
// The fields are plain integers so that building a page needs no atomic stores.
type entry struct {
	hash     uint64 // Zero in a free entry. It is stored last, and it and check never change.
	check    uint32
	expiry   expirySecond
	location uint64
	version  uint64
}

const entryBytes = 32

func (e *entry) getFingerprint() fingerprint { return fingerprint{e.hash, e.check} }
func (e *entry) getLocation() location       { return location(atomic.LoadUint64(&e.location)) }
func (e *entry) getVersion() uint64          { return atomic.LoadUint64(&e.version) }

// replaceRecord orders its stores so that a version that is loaded between two equal loads of a tombstone's
// location belongs to a tombstone.
func (e *entry) replaceRecord(next *entry) {
	if location(next.location).isTombstone() {
		atomic.StoreUint64(&e.version, next.version)
		atomic.StoreUint64(&e.location, next.location)
	} else {
		atomic.StoreUint64(&e.location, next.location)
		atomic.StoreUint64(&e.version, next.version)
	}
	if e.expiry != next.expiry {
		atomic.StoreUint32(&e.expiry, next.expiry)
	}
}

// page is a linear-probing hash table of the keys that share their first depth bits of hash. It has one writer and
// lock-free readers. Entries are never removed or moved: a page is replaced as a whole, and then stays unchanged.
type page struct {
	entries   []entry
	depth     uint8
	usedCount int
	// earliestExpiry is a lower bound, except while visitExpiringEntries recomputes it.
	earliestExpiry atomic.Uint32
}

// maxPageKeyCount is the size at which a page is split. It bounds the work of one insertion.
const maxPageKeyCount = 640

// newPage returns a page that is about 64% full. A page is replaced when it is 80% full.
func newPage(depth uint8, entries []entry) *page {
	table := slices.Grow([]entry(nil), len(entries)*3/2+4)
	built := &page{entries: table[:cap(table)], depth: depth, usedCount: len(entries)}
	earliestExpiry := expirySecond(noExpiry)
	for index := range entries {
		target, _ := built.findEntry(entries[index].getFingerprint())
		*target, earliestExpiry = entries[index], min(earliestExpiry, entries[index].expiry)
	}
	built.earliestExpiry.Store(earliestExpiry)
	return built
}

func (p *page) isFull() bool { return (p.usedCount+1)*5 > len(p.entries)*4 }

func (p *page) getFirstIndex(key fingerprint) int {
	return int(uint64(key.check) * uint64(len(p.entries)) >> 32)
}

// findEntry returns the entry of key, or else the free entry that key would take.
func (p *page) findEntry(key fingerprint) (_ *entry, isFound bool) {
	entries := p.entries
	for index := p.getFirstIndex(key); ; index++ {
		if index == len(entries) {
			index = 0
		}
		candidate := &entries[index]
		if hash := atomic.LoadUint64(&candidate.hash); hash == 0 || hash == key.hash && candidate.check == key.check {
			return candidate, hash != 0
		}
	}
}

// iterateEntries yields a copy of each used entry. The copy of an entry that is being replaced may mix both states.
func (p *page) iterateEntries() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for index := range p.entries {
			e := &p.entries[index]
			hash := atomic.LoadUint64(&e.hash)
			if hash != 0 && !yield(entry{hash, e.check, atomic.LoadUint32(&e.expiry), uint64(e.getLocation()), e.getVersion()}) {
				return
			}
		}
	}
}
