package compression

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// The cache takes at most 4 MiB.
const plainCacheSlotCount, maxPlainCacheItemSize = 1024, 4 << 10

// plainCache has the plain form of hot values. Its key is the dictionary and all compressed bytes, so nothing invalidates
// it. It admits a value at the second consecutive miss of its slot, so a cold value costs no copy. It never waits.
type plainCache [plainCacheSlotCount]plainCacheSlot

type plainCacheSlot struct {
	// lastHash is that of the last miss. itemHash lets a miss skip the mutex and the item.
	lastHash, itemHash atomic.Uint64

	mutex sync.RWMutex
	// serial identifies the dictionary without retaining it.
	serial uint64
	// item is the compressed value, which has compressedSize bytes, followed by the plain one.
	item           []byte
	compressedSize int
}

var plainValues plainCache

// appendPlainValue is Dictionary.appendPlainValue.
func (c *plainCache) appendPlainValue(buffer []byte, dictionary *Dictionary, compressed []byte) ([]byte, error) {
	_, plainSize, _ := parseValue(compressed)
	if len(compressed)+plainSize > maxPlainCacheItemSize {
		return dictionary.appendPlainValue(buffer, compressed)
	}
	hash := xxh3.Hash(compressed)
	slot := &c[hash%plainCacheSlotCount]
	if slot.itemHash.Load() == hash && slot.mutex.TryRLock() {
		if slot.serial == dictionary.serial && bytes.Equal(slot.item[:slot.compressedSize], compressed) {
			defer slot.mutex.RUnlock()
			return append(buffer, slot.item[slot.compressedSize:]...), nil
		}
		slot.mutex.RUnlock()
	}
	if slot.lastHash.Swap(hash) != hash || !slot.mutex.TryLock() {
		return dictionary.appendPlainValue(buffer, compressed)
	}
	defer slot.mutex.Unlock()
	// The copy comes first, because the plain value may overwrite compressed.
	slot.item, slot.compressedSize, slot.serial = append(slices.Grow(slot.item[:0], maxPlainCacheItemSize), compressed...), len(compressed), 0
	extended, err := dictionary.appendPlainValue(buffer, compressed)
	if err == nil {
		slot.item, slot.serial = append(slot.item, extended[len(buffer):]...), dictionary.serial
		slot.itemHash.Store(hash)
	}
	return extended, err
}
