package lease

import "github.com/leasekv/leasekv/internal/base/cpucache"

// PrefetchPromises loads what Evaluate reads into the processor's cache.
func (t *PromiseTable) PrefetchPromises() { cpucache.PrefetchSlice(t.voters) }

// PrefetchAcks loads the acknowledgements, and the slot of the next one, into the processor's cache.
func (t *ReleaseTracker) PrefetchAcks() { cpucache.PrefetchTail(t.durableAcks, 16) }

// PrefetchSlots loads the pointers to the entries, and the slot of the next one, into the processor's cache.
func (t *UncommittedTail) PrefetchSlots() { cpucache.PrefetchTail(t.entries, 16) }

// PrefetchEntries loads the entries that the next watermark reads into the processor's cache.
func (t *UncommittedTail) PrefetchEntries() {
	for _, next := range t.entries[:min(len(t.entries), 2)] {
		cpucache.Prefetch(next)
	}
}
