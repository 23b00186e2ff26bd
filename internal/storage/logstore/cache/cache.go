// Package cache keeps the recently used records of a logstore.Store in memory.
package cache

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// A cached item is the log address of a record[8] and the size of the item[4], followed by the record.
	ItemHeaderBytes = 12
	itemSizeOffset  = 8
	// growthDivisor gives a record that has outgrown its item a spare eighth, so that one that keeps growing is seldom moved.
	growthDivisor = 8
	itemAlignment = 64
	// ringBytesPerBucket gives a bucket two items of 2 KB on average, and leaves words for small ones.
	ringBytesPerBucket = 4096
	bucketWayCount     = 8
	// A bucket word is tag[16 bits] position[48], with the position in units of itemAlignment.
	positionMask = 1<<48 - 1
)

type cacheBucket [bucketWayCount]atomic.Uint64

// Cache keeps records in a ring buffer outside the Go heap. An item is identified by the log address of its record,
// which is never reused, and follows its key through overwrites and collection. Until the ring is full, it admits every
// record that is written or read. From then on it admits a key at its second miss.
//
// A hit writes no shared memory: it copies the item, and then checks that the item has not been changed or evicted.
type Cache struct {
	ring    []byte
	buckets []cacheBucket
	// usableBytes is the part of ring that holds items. It only shrinks.
	usableBytes atomic.Uint64
	_           [64]byte
	// head is the position after the newest item. Positions only grow, and start at len(ring).
	head  atomic.Uint64
	_     [64]byte
	mutex sync.Mutex // Guards the changes of ring.

	missCount atomic.Uint64

	// growthSignal wakes the worker that maps huge pages, to which populatedBytes belongs.
	growthSignal   chan struct{}
	populatedBytes uint64
}

// NewCache reserves capacityBytes, which are touched as the cache fills.
func NewCache(capacityBytes int64) (*Cache, error) {
	bucketCount := max(1, capacityBytes/ringBytesPerBucket)
	ringBytes := bucketCount * (ringBytesPerBucket - 8*bucketWayCount)
	ring, err := unix.Mmap(-1, 0, int(ringBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("allocate a cache of %d bytes: %w", ringBytes, err)
	}
	cache := &Cache{ring: ring, buckets: make([]cacheBucket, bucketCount), growthSignal: make(chan struct{}, 1)}
	cache.head.Store(uint64(ringBytes))
	cache.usableBytes.Store(uint64(ringBytes))
	// Not released by Close, which a reader may still race with. Munmap fails only on an invalid argument.
	runtime.AddCleanup(cache, func(ring []byte) { _ = unix.Munmap(ring) }, ring)
	return cache, nil
}

// Lock excludes every other change of the items. Hits continue.
func (c *Cache) Lock() { c.mutex.Lock() }

// Unlock follows Lock.
func (c *Cache) Unlock() { c.mutex.Unlock() }

// GetUsableBytes returns the current capacity.
func (c *Cache) GetUsableBytes() uint64 { return c.usableBytes.Load() }

// GetInsertedBytes returns how far insertions have advanced in the ring, over all its passes.
func (c *Cache) GetInsertedBytes() uint64 { return c.head.Load() - uint64(len(c.ring)) }

// RecordMiss adds one to GetMissCount.
func (c *Cache) RecordMiss() { c.missCount.Add(1) }

// GetMissCount returns the number of recorded misses.
func (c *Cache) GetMissCount() uint64 { return c.missCount.Load() }

func (c *Cache) getBucket(key index.Fingerprint) *cacheBucket {
	index, _ := bits.Mul64(uint64(key.Check)<<32, uint64(len(c.buckets)))
	return &c.buckets[index]
}

// findWord returns nil if the bucket has no word with the tag of key. The position is zero after one miss.
func (b *cacheBucket) findWord(key index.Fingerprint) (_ *atomic.Uint64, position uint64) {
	for way := range b {
		if value := b[way].Load(); value>>48 == key.Hash&0xffff {
			return &b[way], value & positionMask * itemAlignment
		}
	}
	return nil, 0
}

// chooseWord returns an unused word, else one without an item at oldestPosition or later, else that of the oldest item.
func (b *cacheBucket) chooseWord(key index.Fingerprint, oldestPosition uint64) (chosen *atomic.Uint64) {
	chosenPosition := uint64(math.MaxUint64)
	for step := range uint64(bucketWayCount) {
		word := &b[(key.GetScanPosition()+step)%bucketWayCount]
		value := word.Load()
		if value == 0 {
			return word
		}
		if position := max(value&positionMask*itemAlignment, oldestPosition); position < chosenPosition {
			chosen, chosenPosition = word, position
		}
	}
	return chosen
}

func getItemBytes(recordBytes int) uint64 {
	return uint64(ItemHeaderBytes+recordBytes+itemAlignment-1) &^ (itemAlignment - 1)
}

// getAddress returns the header of the item at position. It is zero while the record is being replaced.
func (c *Cache) getAddress(position uint64) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&c.ring[position%uint64(len(c.ring))]))
}

// isEvicted reports whether the ring has wrapped over the item at position, or has shrunk below its end.
func (c *Cache) isEvicted(position uint64, recordBytes int) bool {
	ringBytes := uint64(len(c.ring))
	return c.head.Load() > position+ringBytes || position%ringBytes+getItemBytes(recordBytes) > c.usableBytes.Load()
}

func (c *Cache) hasCapacity(recordBytes int) bool {
	return c.head.Load()+getItemBytes(recordBytes) <= uint64(len(c.ring))+c.usableBytes.Load()
}

// getItem returns the record at position, or nil unless it has that address. An insertion may be overwriting it.
func (c *Cache) getItem(position uint64, address record.LogAddress, size int) record.Record {
	item := c.ring[position%uint64(len(c.ring)):]
	if position == 0 || len(item) < ItemHeaderBytes+size || record.LogAddress(c.getAddress(position).Load()) != address {
		return nil
	}
	return record.Record(item[ItemHeaderBytes:][:size])
}

// AppendCached appends the value of the record at address, if it is cached and its key is keyBytes. It also returns
// the record's other fields.
func (c *Cache) AppendCached(buffer []byte, key index.Fingerprint, keyBytes []byte, address record.LogAddress, size int) (_ []byte, version uint64, expiresAt int64, _ storage.Encoding, isHit bool) {
	_, position := c.getBucket(key).findWord(key)
	cached, keyEnd := c.getItem(position, address, size), record.WriteHeaderBytes+len(keyBytes)
	if len(cached) < keyEnd {
		runtime.KeepAlive(c)
		return buffer, 0, 0, 0, false
	}
	body := cached.GetBody()
	version, expiresAt = binary.LittleEndian.Uint64(body), int64(binary.LittleEndian.Uint64(body[8:]))
	encoding, value, isValid := cached.DecodeValue(keyEnd)
	isHit = isValid && int(binary.LittleEndian.Uint16(body[16:])) == len(keyBytes) && string(cached[record.WriteHeaderBytes:keyEnd]) == string(keyBytes)
	extended := append(buffer, value...)
	var fence atomic.Uint32
	fence.Store(1) // Orders the loads above before the next one on processors that reorder loads.
	if !isHit || record.LogAddress(c.getAddress(position).Load()) != address || c.isEvicted(position, size) {
		return buffer, 0, 0, 0, false
	}
	return extended, version, expiresAt, encoding, true
}

// OfferRecord is told of each miss, with the verified record. It never waits: it skips the record instead.
func (c *Cache) OfferRecord(key index.Fingerprint, address record.LogAddress, verified record.Record) {
	bucket := c.getBucket(key)
	word, _ := bucket.findWord(key)
	if word == nil {
		if word = bucket.chooseWord(key, c.head.Load()-uint64(len(c.ring))); word.Load() != 0 || !c.hasCapacity(len(verified)) {
			word.Store(key.Hash << 48)
			return
		}
	}
	if c.mutex.TryLock() {
		c.insertItem(word, key, address, verified, 0)
		c.mutex.Unlock()
	}
}

func (c *Cache) insertItem(word *atomic.Uint64, key index.Fingerprint, address record.LogAddress, inserted record.Record, spareBytes int) {
	ringBytes, usableBytes, itemBytes := uint64(len(c.ring)), c.usableBytes.Load(), getItemBytes(len(inserted)+spareBytes)
	if itemBytes > usableBytes/8 {
		return
	}
	position := c.head.Load()
	if offset := position % ringBytes; offset+itemBytes > usableBytes {
		position += ringBytes - offset
	}
	c.head.Swap(position + itemBytes) // Unlike Store, Swap also orders the later stores after it.
	binary.LittleEndian.PutUint32(c.ring[position%ringBytes+itemSizeOffset:], uint32(itemBytes))
	c.writeItem(position, address, inserted)
	if position < 2*ringBytes && position%hugePageBytes+itemBytes >= hugePageBytes {
		select {
		case c.growthSignal <- struct{}{}:
		default:
		}
	}
	word.Store(key.Hash<<48 | position/itemAlignment&positionMask)
}

func (c *Cache) writeItem(position uint64, address record.LogAddress, written record.Record) {
	c.getAddress(position).Swap(0)
	copy(c.ring[position%uint64(len(c.ring))+ItemHeaderBytes:], written)
	c.getAddress(position).Store(uint64(address))
}

// RecordID identifies a record. Its address is zero if there is none.
type RecordID struct {
	Address record.LogAddress
	Size    int
}

// findItem requires mutex. The position is zero unless the record is cached.
func (c *Cache) findItem(key index.Fingerprint, target RecordID) (word *atomic.Uint64, position uint64) {
	word, position = c.getBucket(key).findWord(key)
	if c.isEvicted(position, target.Size) || c.getItem(position, target.Address, target.Size) == nil {
		return word, 0
	}
	return word, position
}

// getSpaceOfItem requires mutex. It returns the size of the largest record that the item at position can hold.
func (c *Cache) getSpaceOfItem(position uint64) int {
	return int(binary.LittleEndian.Uint32(c.ring[position%uint64(len(c.ring))+itemSizeOffset:])) - ItemHeaderBytes
}

// ReplaceRecord is told of each written value, and requires Lock. A cached key stays cached. It keeps its item if that is
// large enough, so overwrites evict other keys only until the item fits the key's largest value.
func (c *Cache) ReplaceRecord(key index.Fingerprint, previous RecordID, address record.LogAddress, written record.Record) {
	word, position := c.findItem(key, previous)
	switch {
	case position != 0 && len(written) <= c.getSpaceOfItem(position) && !c.isEvicted(position, len(written)):
		c.writeItem(position, address, written)
	case position != 0:
		c.insertItem(word, key, address, written, len(written)/growthDivisor)
	case !c.hasCapacity(len(written)):
	case word != nil:
		c.insertItem(word, key, address, written, 0)
	default:
		if word = c.getBucket(key).chooseWord(key, 0); word.Load() == 0 {
			c.insertItem(word, key, address, written, 0)
		}
	}
}

// MoveRecord is told of each record that collection has copied.
func (c *Cache) MoveRecord(key index.Fingerprint, source RecordID, target record.LogAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, position := c.findItem(key, source); position != 0 {
		c.getAddress(position).Store(uint64(target))
	}
}

// ShrinkTo returns the memory beyond capacityBytes to the kernel.
func (c *Cache) ShrinkTo(capacityBytes int64) {
	usableBytes := uint64(capacityBytes) &^ uint64(os.Getpagesize()-1)
	if usableBytes >= c.usableBytes.Load() {
		return
	}
	c.mutex.Lock()
	c.usableBytes.Swap(usableBytes)
	c.mutex.Unlock()
	_ = unix.Madvise(c.ring[usableBytes:], unix.MADV_DONTNEED) // It fails only on an invalid argument.
	runtime.KeepAlive(c)
}
