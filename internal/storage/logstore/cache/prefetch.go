package cache

import (
	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// PrefetchBucket loads the bucket of key into the processor's cache.
func (c *Cache) PrefetchBucket(key index.Fingerprint) { cpucache.Prefetch(c.getBucket(key)) }

// FindRingSuffix returns the memory from the probable item of key on, or nil. The caller may prefetch it, but not read it.
func (c *Cache) FindRingSuffix(key index.Fingerprint) []byte {
	if _, position := c.getBucket(key).findWord(key); position != 0 {
		return c.ring[position%uint64(len(c.ring)):]
	}
	return nil
}

// MayHaveRecord reports whether the record at address seems to be cached. A concurrent change can make that wrong.
func (c *Cache) MayHaveRecord(key index.Fingerprint, address record.LogAddress, size int) bool {
	_, position := c.getBucket(key).findWord(key)
	return c.getItem(position, address, size) != nil
}
