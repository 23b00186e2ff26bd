package lease

import (
	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// PrefetchPromises loads what Evaluate reads into the processor's cache.
func (t *PromiseTable) PrefetchPromises() { cpucache.PrefetchSlice(t.voters) }

// PrefetchPendingPromises follows PrefetchPromises.
func (t *PromiseTable) PrefetchPendingPromises() {
	if t.nextPassAt != 0 {
		for index := range t.voters {
			cpucache.PrefetchTail(t.voters[index].pending, 16)
		}
	}
}

// PrefetchAcks loads the acknowledgements, and the slot of the next one, into the processor's cache.
func (t *ReleaseTracker) PrefetchAcks() { cpucache.PrefetchTail(t.durableAcks, 16) }

// PrefetchSlots loads the pointers to the entries, and the slot of the next one, into the processor's cache.
func (t *UncommittedTail) PrefetchSlots() { cpucache.PrefetchTail(t.entries, 16) }

// PrefetchEntries loads the entries that the next watermark reads into the processor's cache.
func (t *UncommittedTail) PrefetchEntries() { t.PrefetchFirstEntries(2) }

// PrefetchFirstEntries loads up to count entries into the processor's cache.
func (t *UncommittedTail) PrefetchFirstEntries(count uint64) {
	for _, next := range t.entries[:min(uint64(len(t.entries)), count, rangelog.MaxPrefetchedEntryCount)] {
		cpucache.Prefetch(next)
	}
}
