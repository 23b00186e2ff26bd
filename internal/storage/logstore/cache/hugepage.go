package cache

import "unsafe"

// A cached value on small pages costs a reader one or two misses of the TLB, and a writer a page fault. But the first
// touch of a huge page takes milliseconds in a virtual machine, so a worker maps them ahead of the ring's first pass.
// Where insertions overtake the worker, the ring has small pages. See journal/read-path.md.
const (
	hugePageBytes = 2 << 20
	// The worker stays ahead by a quarter of the filled part, so that a small cache stays small, up to maxPopulatedLead.
	maxPopulatedLead = 32 << 20
)

// takeNextHugePage returns the part of the ring that the worker should map now, or nil. Only the worker calls it.
func (c *Cache) takeNextHugePage() []byte {
	filledBytes := c.head.Load() - uint64(len(c.ring))
	// The margin keeps an insertion from touching the page before the worker does.
	start := max(c.populatedBytes, filledBytes+hugePageBytes)
	start += -(uint64(uintptr(unsafe.Pointer(&c.ring[0]))) + start) % hugePageBytes
	end := start + hugePageBytes
	if end > min(filledBytes+min(filledBytes/4, maxPopulatedLead), c.usableBytes.Load()) {
		return nil
	}
	c.populatedBytes = end
	return c.ring[start:end]
}

// PopulateRing maps the huge pages that are due, or fewer once isClosing holds. Only one worker may call it.
func (c *Cache) PopulateRing(isClosing func() bool) {
	for page := c.takeNextHugePage(); page != nil && !isClosing(); page = c.takeNextHugePage() {
		populateHugePage(page)
	}
}

// GetGrowthSignal returns a channel that has a value when PopulateRing may have work.
func (c *Cache) GetGrowthSignal() <-chan struct{} { return c.growthSignal }
