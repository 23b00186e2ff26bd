package logstore

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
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

// recordCache keeps recently read records in a ring buffer outside the Go heap. A hit writes no shared memory: it
// copies the item and then checks that the ring has not wrapped over it. Items are identified by log address, which
// is never reused, so nothing has to be invalidated. A key is admitted at its second miss.
type recordCache struct {
	ring    []byte
	buckets []cacheBucket
	_       [64]byte
	// head is the position after the newest item. Positions only grow, and start at len(ring).
	head        atomic.Uint64
	isInserting atomic.Bool
}

func newRecordCache(capacityBytes int64) (*recordCache, error) {
	bucketCount := max(1, capacityBytes/ringBytesPerBucket)
	ringBytes := bucketCount * (ringBytesPerBucket - 8*bucketWayCount)
	ring, err := unix.Mmap(-1, 0, int(ringBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("allocate a cache of %d bytes: %w", ringBytes, err)
	}
	cache := &recordCache{ring: ring, buckets: make([]cacheBucket, bucketCount)}
	cache.head.Store(uint64(ringBytes))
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

// getItem returns the record at position, or nil unless it has that address. An insertion may be overwriting it.
func (c *recordCache) getItem(position uint64, address logAddress, size int) record {
	item := c.ring[position%uint64(len(c.ring)):]
	if position == 0 || len(item) < itemHeaderBytes+size || logAddress(binary.LittleEndian.Uint64(item)) != address {
		return nil
	}
	return record(item[itemHeaderBytes:][:size])
}

// appendCached appends the value of the record at address, if it is cached and its key is keyBytes. It also returns
// the record's version and expiry.
func (c *recordCache) appendCached(buffer []byte, key fingerprint, keyBytes []byte, address logAddress, size int) (_ []byte, version uint64, expiresAt int64, isHit bool) {
	_, position := c.getBucket(key).findWord(key)
	cached, valueStart := c.getItem(position, address, size), writeHeaderBytes+len(keyBytes)
	if len(cached) < valueStart {
		runtime.KeepAlive(c)
		return buffer, 0, 0, false
	}
	body := cached.getBody()
	version, expiresAt = binary.LittleEndian.Uint64(body), int64(binary.LittleEndian.Uint64(body[8:]))
	isHit = int(binary.LittleEndian.Uint16(body[16:])) == len(keyBytes) && string(cached[writeHeaderBytes:valueStart]) == string(keyBytes)
	extended := append(buffer, cached[valueStart:]...)
	var fence atomic.Uint32
	fence.Store(1) // Orders the loads above before the next one on processors that reorder loads.
	if !isHit || c.head.Load() > position+uint64(len(c.ring)) {
		return buffer, 0, 0, false
	}
	return extended, version, expiresAt, true
}

// offerRecord is told of each miss, with the verified record. It never waits: it skips the record instead.
func (c *recordCache) offerRecord(key fingerprint, address logAddress, verified record) {
	bucket := c.getBucket(key)
	word, _ := bucket.findWord(key)
	if word == nil {
		bucket.chooseWord(key, c.head.Load()-uint64(len(c.ring))).Store(key.hash << 48)
		return
	}
	ringBytes, itemBytes := uint64(len(c.ring)), uint64(itemHeaderBytes+len(verified)+itemAlignment-1)&^(itemAlignment-1)
	if itemBytes > ringBytes/8 || !c.isInserting.CompareAndSwap(false, true) {
		return
	}
	position := c.head.Load()
	if remainingBytes := ringBytes - position%ringBytes; remainingBytes < itemBytes {
		position += remainingBytes
	}
	c.head.Swap(position + itemBytes) // Unlike Store, Swap also orders the later stores after it.
	item := c.ring[position%ringBytes:]
	binary.LittleEndian.PutUint64(item, uint64(address))
	copy(item[itemHeaderBytes:], verified)
	word.Store(key.hash<<48 | position/itemAlignment&positionMask)
	c.isInserting.Store(false)
}
