package lease

import "leasekv/internal/cpucache"

// PrefetchPromises loads what Evaluate reads into the processor's cache.
func (t *PromiseTable) PrefetchPromises() { cpucache.PrefetchSlice(t.voters) }

// PrefetchAcks loads the acknowledgements, and the slot of the next one, into the processor's cache.
func (t *ReleaseTracker) PrefetchAcks() { cpucache.PrefetchTail(t.durableAcks, 16) }
