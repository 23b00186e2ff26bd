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
	recordAlignment = 64
	// ringBytesPerBucket gives a bucket two records of 2 KB on average, and leaves room for small ones.
	ringBytesPerBucket = 4096
	bucketWayCount     = 8
	// sizeClassBytes is the unit of the size in a cacheWord, which tells how much to prefetch. The processor's own
	// prefetcher follows after the largest class.
	sizeClassBytes = 256
	maxSizeClass   = 15
	// These positions are before the ring. seenPosition marks a key whose next miss is admitted, and reservedPosition
	// one whose record is being inserted.
	seenPosition     = 1 * recordAlignment
	reservedPosition = 2 * recordAlignment
)

// cacheWord is tag[12 bits] sizeClass[4] position[48], with the position in units of recordAlignment. Zero is unused.
type cacheWord uint64

func newCacheWord(key fingerprint, position uint64, size int) cacheWord {
	return cacheWord(key.hash>>1<<52 | uint64(min(max(size-1, 0)/sizeClassBytes, maxSizeClass))<<48 | position/recordAlignment&(1<<48-1))
}

func (w cacheWord) hasTag(key fingerprint) bool { return uint64(w)>>52 == key.hash>>1&0xfff }
func (w cacheWord) getPosition() uint64         { return uint64(w) & (1<<48 - 1) * recordAlignment }
func (w cacheWord) getPrefetchBytes() int       { return int(w>>48&maxSizeClass+1) * sizeClassBytes }

type cacheBucket [bucketWayCount]atomic.Uint64

// recordCache keeps recently read records in a ring buffer outside the Go heap. A hit needs no lookup in the index and
// writes no shared memory: it copies the record and then checks that the ring has not wrapped over it. A key is
// admitted at its second miss.
//
// No record stays cached after it is replaced. A writer changes the index and then invalidates the key's words. An
// insertion reserves a word and then checks the index. So at least one of the two sees the other.
type recordCache struct {
	ring    []byte
	buckets []cacheBucket
	_       [64]byte
	// head is the position after the newest record. Positions only grow, and start at len(ring).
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

// findWord returns nil and zero if the bucket has no word with the tag of key.
func (b *cacheBucket) findWord(key fingerprint) (*atomic.Uint64, cacheWord) {
	for way := range b {
		if value := cacheWord(b[way].Load()); value != 0 && value.hasTag(key) {
			return &b[way], value
		}
	}
	return nil, 0
}

// chooseWord returns an unused word, else one without a record at oldestPosition or later, else that of the oldest record.
func (b *cacheBucket) chooseWord(key fingerprint, oldestPosition uint64) (chosen *atomic.Uint64) {
	chosenPosition := uint64(math.MaxUint64)
	for step := range uint64(bucketWayCount) {
		word := &b[(key.getScanPosition()+step)%bucketWayCount]
		value := cacheWord(word.Load())
		if value == 0 {
			return word
		}
		if position := max(value.getPosition(), oldestPosition); position < chosenPosition {
			chosen, chosenPosition = word, position
		}
	}
	return chosen
}

// invalidateKey is called after the index has stopped referring to a value of key. Concurrent misses may have given
// the key several words.
func (c *recordCache) invalidateKey(key fingerprint) {
	bucket := c.getBucket(key)
	for way := range bucket {
		if value := cacheWord(bucket[way].Load()); value.hasTag(key) && value.getPosition() > seenPosition {
			bucket[way].Store(uint64(newCacheWord(key, seenPosition, 0)))
		}
	}
}

// getRingFrom returns the ring from the record of word to the ring's end, or nil if word has no record or an insertion
// has started to overwrite it.
func (c *recordCache) getRingFrom(word cacheWord) []byte {
	position, ringBytes := word.getPosition(), uint64(len(c.ring))
	if position < ringBytes || c.head.Load() > position+ringBytes {
		return nil
	}
	return c.ring[position%ringBytes:]
}

// appendCached appends the value of the key, which is keyBytes, if it is cached. It also returns the record's version
// and expiry.
func (c *recordCache) appendCached(buffer []byte, target indexKey, keyBytes []byte) (_ []byte, version uint64, expiresAt int64, isHit bool) {
	_, word := c.getBucket(target.key).findWord(target.key)
	cached, valueStart := record(c.getRingFrom(word)), writeHeaderBytes+len(keyBytes)
	if len(cached) < valueStart {
		return buffer, 0, 0, false
	}
	// Until the second call of getRingFrom, any of these bytes may belong to another record.
	body, size := cached.getBody(), int(binary.LittleEndian.Uint32(cached[4:]))
	if size < valueStart || size > min(len(cached), maxWriteBytes) || cached.getRangeID() != target.rangeID ||
		int(binary.LittleEndian.Uint16(body[16:])) != len(keyBytes) || string(cached[writeHeaderBytes:valueStart]) != string(keyBytes) {
		runtime.KeepAlive(c)
		return buffer, 0, 0, false
	}
	version, expiresAt = binary.LittleEndian.Uint64(body), int64(binary.LittleEndian.Uint64(body[8:]))
	extended := append(buffer, cached[valueStart:size]...)
	var fence atomic.Uint32
	fence.Store(1) // Orders the loads above before the next one on processors that reorder loads.
	if c.getRingFrom(word) == nil {
		return buffer, 0, 0, false
	}
	return extended, version, expiresAt, true
}

// offerRecord is told of each miss, with the verified record. isCurrent reports whether the index still refers to it.
// offerRecord never waits: it skips the record instead.
func (c *recordCache) offerRecord(key fingerprint, verified record, isCurrent func() bool) {
	bucket := c.getBucket(key)
	word, _ := bucket.findWord(key)
	if word == nil {
		bucket.chooseWord(key, c.head.Load()-uint64(len(c.ring))).Store(uint64(newCacheWord(key, seenPosition, 0)))
		return
	}
	ringBytes, alignedBytes := uint64(len(c.ring)), uint64(len(verified)+recordAlignment-1)&^(recordAlignment-1)
	if alignedBytes > ringBytes/8 || !c.isInserting.CompareAndSwap(false, true) {
		return
	}
	defer c.isInserting.Store(false)
	reserved := uint64(newCacheWord(key, reservedPosition, 0))
	if word.Store(reserved); !isCurrent() {
		return
	}
	position := c.head.Load()
	if remainingBytes := ringBytes - position%ringBytes; remainingBytes < alignedBytes {
		position += remainingBytes
	}
	c.head.Swap(position + alignedBytes) // Unlike Store, Swap also orders the later stores after it.
	copy(c.ring[position%ringBytes:], verified)
	word.CompareAndSwap(reserved, uint64(newCacheWord(key, position, len(verified))))
}
