package index

import (
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// Fingerprint stands for a key within its range, so that Apply reads nothing. It has 48 bits of scan position and
// 47 bits of a keyed hash, which clients cannot predict. Get compares the full key.
type Fingerprint struct {
	Hash  uint64 // The scan position, then 15 keyed bits and a one bit. That of a deduplication record ends with the bits 10.
	Check uint32
}

// GetScanPosition returns storage.GetScanPosition of the key.
func (f Fingerprint) GetScanPosition() uint64 { return f.Hash >> 16 }

// ExpirySecond is ExpiresAt rounded down to Unix seconds.
type ExpirySecond = uint32

// NoExpiry is the ExpirySecond of a key that never expires.
const NoExpiry = math.MaxUint32

// GetExpirySecond converts expiresAt, which is in Unix milliseconds.
func GetExpirySecond(expiresAt int64) ExpirySecond {
	if expiresAt <= 0 {
		return NoExpiry
	}
	return ExpirySecond(min(expiresAt/1000, NoExpiry-1))
}

func lowerExpiry(bound *atomic.Uint32, expiry ExpirySecond) {
	for current := bound.Load(); expiry < current && !bound.CompareAndSwap(current, expiry); {
		current = bound.Load()
	}
}

// Entry is the index's knowledge of one key. Once a page is published, its entries are accessed atomically.
// The fields are plain integers so that building a page needs no atomic stores.
type Entry struct {
	Hash     uint64 // Zero in a free entry. It is stored last, and it and check never change.
	Check    uint32
	Expiry   ExpirySecond
	Location uint64
	Version  uint64
}

// EntryBytes is the size of an Entry, in memory and encoded.
const EntryBytes = 32

// GetFingerprint identifies the key.
func (e *Entry) GetFingerprint() Fingerprint { return Fingerprint{e.Hash, e.Check} }

// IsDeduplicationRecord reports whether the key is that of a deduplication record, which may be deleted.
func (e *Entry) IsDeduplicationRecord() bool { return e.Hash&1 == 0 }

// GetLocation is safe during a concurrent PutEntry.
func (e *Entry) GetLocation() record.Location { return record.Location(atomic.LoadUint64(&e.Location)) }

// GetVersion is safe during a concurrent PutEntry.
func (e *Entry) GetVersion() uint64 { return atomic.LoadUint64(&e.Version) }

// ReplaceRecord orders its stores so that a version that is loaded between two equal loads of a tombstone's
// location belongs to a tombstone.
func (e *Entry) replaceRecord(next *Entry) {
	if record.Location(next.Location).IsTombstone() {
		atomic.StoreUint64(&e.Version, next.Version)
		atomic.StoreUint64(&e.Location, next.Location)
	} else {
		atomic.StoreUint64(&e.Location, next.Location)
		atomic.StoreUint64(&e.Version, next.Version)
	}
	if e.Expiry != next.Expiry {
		atomic.StoreUint32(&e.Expiry, next.Expiry)
	}
}

// Page is a linear-probing hash table of the keys that share their first depth bits of hash. It has one writer and
// lock-free readers. Entries are never removed or moved: a page is replaced as a whole, and then stays unchanged.
type Page struct {
	entries   []Entry
	Depth     uint8
	UsedCount int
	// earliestExpiry is a lower bound, except while VisitExpiringEntries recomputes it.
	earliestExpiry atomic.Uint32
	// blockExpiries has such a bound for each equal part of entries. In a large store, a page seldom has two keys of one second.
	blockExpiries [16]atomic.Uint32
}

// MaxPageKeyCount is the size at which a page is split. It bounds the work of one insertion.
const MaxPageKeyCount = 640

// NewPage returns a page that is about 64% full. A page is replaced when it is 80% full.
func NewPage(depth uint8, entries []Entry) *Page {
	table := slices.Grow([]Entry(nil), len(entries)*3/2+4)
	built := &Page{entries: table[:cap(table)], Depth: depth, UsedCount: len(entries)}
	built.earliestExpiry.Store(NoExpiry)
	for block := range built.blockExpiries {
		built.blockExpiries[block].Store(NoExpiry)
	}
	for index := range entries {
		target, _ := built.FindEntry(entries[index].GetFingerprint())
		*target = entries[index]
		built.recordExpiry(target)
	}
	return built
}

func (p *Page) getBlockLength() int { return len(p.entries)/len(p.blockExpiries) + 1 }

// recordExpiry lowers the bounds, after stored has become an entry of p.
func (p *Page) recordExpiry(stored *Entry) {
	if stored.Expiry == NoExpiry {
		return
	}
	index := p.getFirstIndex(stored.GetFingerprint())
	for &p.entries[index] != stored {
		index = (index + 1) % len(p.entries)
	}
	lowerExpiry(&p.blockExpiries[index/p.getBlockLength()], stored.Expiry)
	lowerExpiry(&p.earliestExpiry, stored.Expiry)
}

// visitExpiringEntries is Table.VisitExpiringEntries for one page. It reports whether visit has always returned true.
func (p *Page) visitExpiringEntries(lastSecond ExpirySecond, visit func(Entry) bool) (isVisiting bool) {
	p.earliestExpiry.Store(NoExpiry)
	blockLength, isVisiting := p.getBlockLength(), true
	for block := range p.blockExpiries {
		bound := &p.blockExpiries[block]
		if isVisiting && bound.Load() <= lastSecond {
			bound.Store(NoExpiry)
			earliestExpiry := ExpirySecond(NoExpiry)
			for candidate := range iterateEntries(p.entries[block*blockLength : min((block+1)*blockLength, len(p.entries))]) {
				earliestExpiry = min(earliestExpiry, candidate.Expiry)
				isVisiting = isVisiting && (candidate.Expiry > lastSecond || visit(candidate))
			}
			lowerExpiry(bound, earliestExpiry)
		}
		lowerExpiry(&p.earliestExpiry, bound.Load())
	}
	return isVisiting
}

func (p *Page) isFull() bool { return (p.UsedCount+1)*5 > len(p.entries)*4 }

func (p *Page) getFirstIndex(key Fingerprint) int {
	return int(uint64(key.Check) * uint64(len(p.entries)) >> 32)
}

// FindEntry returns the entry of key, or else the free entry that key would take.
func (p *Page) FindEntry(key Fingerprint) (_ *Entry, isFound bool) {
	entries := p.entries
	for index := p.getFirstIndex(key); ; index++ {
		if index == len(entries) {
			index = 0
		}
		candidate := &entries[index]
		if hash := atomic.LoadUint64(&candidate.Hash); hash == 0 || hash == key.Hash && candidate.Check == key.Check {
			return candidate, hash != 0
		}
	}
}

// IterateEntries yields a copy of each used entry. The copy of an entry that is being replaced may mix both states.
func (p *Page) IterateEntries() iter.Seq[Entry] { return iterateEntries(p.entries) }

func iterateEntries(entries []Entry) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for index := range entries {
			e := &entries[index]
			hash := atomic.LoadUint64(&e.Hash)
			if hash != 0 && !yield(Entry{hash, e.Check, atomic.LoadUint32(&e.Expiry), uint64(e.GetLocation()), e.GetVersion()}) {
				return
			}
		}
	}
}

// IsTombstoneUpTo reports whether e is a deletion at or before version.
func (e Entry) IsTombstoneUpTo(version uint64) bool {
	return record.Location(e.Location).IsTombstone() && e.Version <= version
}
