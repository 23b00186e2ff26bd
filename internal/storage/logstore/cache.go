package logstore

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
)

const (
	// A cached item is the log address of a record, followed by the record.
	itemHeaderBytes = 8
	itemAlignment   = 64
	// ringBytesPerBucket gives a bucket two items of 2 KB on average, and leaves room for small ones.
	ringBytesPerBucket = 4096
	bucketWayCount     = 8
	// A bucket word is tag[16 bits] position[48], with the position in units of itemAlignment.
	positionMask = 1<<48 - 1
)

type cacheBucket [bucketWayCount]atomic.Uint64

// recordCache keeps records in a ring buffer outside the Go heap. An item is identified by the log address of its record,
// which is never reused, and follows its key through overwrites and collection. Until the ring is full, it admits every
// record that is written or read. From then on it admits a key at its second miss.
//
// A hit writes no shared memory: it copies the item, and then checks that the item has not been changed or evicted.
type recordCache struct {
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
	growthSignal   signal
	populatedBytes uint64
}

func newRecordCache(capacityBytes int64) (*recordCache, error) {
	bucketCount := max(1, capacityBytes/ringBytesPerBucket)
	ringBytes := bucketCount * (ringBytesPerBucket - 8*bucketWayCount)
	ring, err := unix.Mmap(-1, 0, int(ringBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("allocate a cache of %d bytes: %w", ringBytes, err)
	}
	cache := &recordCache{ring: ring, buckets: make([]cacheBucket, bucketCount), growthSignal: make(signal, 1)}
	cache.head.Store(uint64(ringBytes))
	cache.usableBytes.Store(uint64(ringBytes))
	// Not released by Close, which a reader may still race with. Munmap fails only on an invalid argument.
	runtime.AddCleanup(cache, func(ring []byte) { _ = unix.Munmap(ring) }, ring)
	return cache, nil
}

func (c *recordCache) getBucket(key fingerprint) *cacheBucket {
	index, _ := bits.Mul64(uint64(key.check)<<32, uint64(len(c.buckets)))
	return &c.buckets[index]
}

// findWord returns nil if the bucket has no word with the tag of key. The position is zero after one miss.
func (b *cacheBucket) findWord(key fingerprint) (_ *atomic.Uint64, position uint64) {
	for way := range b {
		if value := b[way].Load(); value>>48 == key.hash&0xffff {
			return &b[way], value & positionMask * itemAlignment
		}
	}
	return nil, 0
}

// chooseWord returns an unused word, else one without an item at oldestPosition or later, else that of the oldest item.
func (b *cacheBucket) chooseWord(key fingerprint, oldestPosition uint64) (chosen *atomic.Uint64) {
	chosenPosition := uint64(math.MaxUint64)
	for step := range uint64(bucketWayCount) {
		word := &b[(key.getScanPosition()+step)%bucketWayCount]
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
	return uint64(itemHeaderBytes+recordBytes+itemAlignment-1) &^ (itemAlignment - 1)
}

// getAddress returns the header of the item at position. It is zero while the record is being replaced.
func (c *recordCache) getAddress(position uint64) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&c.ring[position%uint64(len(c.ring))]))
}

// isEvicted reports whether the ring has wrapped over the item at position, or has shrunk below its end.
func (c *recordCache) isEvicted(position uint64, recordBytes int) bool {
	ringBytes := uint64(len(c.ring))
	return c.head.Load() > position+ringBytes || position%ringBytes+getItemBytes(recordBytes) > c.usableBytes.Load()
}

func (c *recordCache) hasCapacity(recordBytes int) bool {
	return c.head.Load()+getItemBytes(recordBytes) <= uint64(len(c.ring))+c.usableBytes.Load()
}

// getItem returns the record at position, or nil unless it has that address. An insertion may be overwriting it.
func (c *recordCache) getItem(position uint64, address logAddress, size int) record {
	item := c.ring[position%uint64(len(c.ring)):]
	if position == 0 || len(item) < itemHeaderBytes+size || logAddress(c.getAddress(position).Load()) != address {
		return nil
	}
	return record(item[itemHeaderBytes:][:size])
}

// appendCached appends the value of the record at address, if it is cached and its key is keyBytes. It also returns
// the record's other fields.
func (c *recordCache) appendCached(buffer []byte, key fingerprint, keyBytes []byte, address logAddress, size int) (_ []byte, version uint64, expiresAt int64, _ storage.Encoding, isHit bool) {
	_, position := c.getBucket(key).findWord(key)
	cached, keyEnd := c.getItem(position, address, size), writeHeaderBytes+len(keyBytes)
	if len(cached) < keyEnd {
		runtime.KeepAlive(c)
		return buffer, 0, 0, 0, false
	}
	body := cached.getBody()
	version, expiresAt = binary.LittleEndian.Uint64(body), int64(binary.LittleEndian.Uint64(body[8:]))
	encoding, value, isValid := cached.decodeValue(keyEnd)
	isHit = isValid && int(binary.LittleEndian.Uint16(body[16:])) == len(keyBytes) && string(cached[writeHeaderBytes:keyEnd]) == string(keyBytes)
	extended := append(buffer, value...)
	var fence atomic.Uint32
	fence.Store(1) // Orders the loads above before the next one on processors that reorder loads.
	if !isHit || logAddress(c.getAddress(position).Load()) != address || c.isEvicted(position, size) {
		return buffer, 0, 0, 0, false
	}
	return extended, version, expiresAt, encoding, true
}

// offerRecord is told of each miss, with the verified record. It never waits: it skips the record instead.
func (c *recordCache) offerRecord(key fingerprint, address logAddress, verified record) {
	bucket := c.getBucket(key)
	word, _ := bucket.findWord(key)
	if word == nil {
		if word = bucket.chooseWord(key, c.head.Load()-uint64(len(c.ring))); word.Load() != 0 || !c.hasCapacity(len(verified)) {
			word.Store(key.hash << 48)
			return
		}
	}
	if c.mutex.TryLock() {
		c.insertItem(word, key, address, verified)
		c.mutex.Unlock()
	}
}

func (c *recordCache) insertItem(word *atomic.Uint64, key fingerprint, address logAddress, inserted record) {
	ringBytes, usableBytes, itemBytes := uint64(len(c.ring)), c.usableBytes.Load(), getItemBytes(len(inserted))
	if itemBytes > usableBytes/8 {
		return
	}
	position := c.head.Load()
	if offset := position % ringBytes; offset+itemBytes > usableBytes {
		position += ringBytes - offset
	}
	c.head.Swap(position + itemBytes) // Unlike Store, Swap also orders the later stores after it.
	c.writeItem(position, address, inserted)
	if position < 2*ringBytes && position%hugePageBytes+itemBytes >= hugePageBytes {
		c.growthSignal.notify()
	}
	word.Store(key.hash<<48 | position/itemAlignment&positionMask)
}

func (c *recordCache) writeItem(position uint64, address logAddress, written record) {
	c.getAddress(position).Swap(0)
	copy(c.ring[position%uint64(len(c.ring))+itemHeaderBytes:], written)
	c.getAddress(position).Store(uint64(address))
}

// cachedRecord identifies a record. Its address is zero if there is none.
type cachedRecord struct {
	address logAddress
	size    int
}

// findItem requires mutex. The position is zero unless the record is cached.
func (c *recordCache) findItem(key fingerprint, target cachedRecord) (word *atomic.Uint64, position uint64) {
	word, position = c.getBucket(key).findWord(key)
	if c.isEvicted(position, target.size) || c.getItem(position, target.address, target.size) == nil {
		return word, 0
	}
	return word, position
}

// replaceRecord is told of each written value, and requires mutex. It reuses the item of the previous record if that is
// large enough, so overwrites of a cached key evict no other key.
func (c *recordCache) replaceRecord(key fingerprint, previous cachedRecord, address logAddress, written record) {
	word, position := c.findItem(key, previous)
	switch {
	case position != 0 && getItemBytes(len(written)) <= getItemBytes(previous.size):
		c.writeItem(position, address, written)
	case !c.hasCapacity(len(written)): // If the key was cached, its next miss admits it.
	case word != nil:
		c.insertItem(word, key, address, written)
	default:
		if word = c.getBucket(key).chooseWord(key, 0); word.Load() == 0 {
			c.insertItem(word, key, address, written)
		}
	}
}

// moveRecord is told of each record that collection has copied.
func (c *recordCache) moveRecord(key fingerprint, source cachedRecord, target logAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, position := c.findItem(key, source); position != 0 {
		c.getAddress(position).Store(uint64(target))
	}
}

// shrinkTo returns the memory beyond capacityBytes to the kernel.
func (c *recordCache) shrinkTo(capacityBytes int64) {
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
