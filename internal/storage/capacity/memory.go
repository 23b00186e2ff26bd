package capacity

const (
	// Up to maxPureBaseBytes, all memory is base memory. That suffices for the queues of a node at 30,000 writes of 2 KB a second.
	maxPureBaseBytes = 4 << 30
	// executableBytes is the memory that no other share of a small limit covers.
	executableBytes = 16 << 20
)

// GetBaseMemoryBytes returns the memory that is divided in fixed proportions among queues, connections, the index and the
// record cache. The rest is for the last two alone, because only they grow with the data.
func (l Limits) GetBaseMemoryBytes() int64 {
	return min(l.MemoryBytes, max(maxPureBaseBytes, l.MemoryBytes/8*3))
}

// getDataMemoryBytes returns the memory beyond the base, less a sixteenth for the cache's table and the runtime's metadata.
func (l Limits) getDataMemoryBytes() int64 { return (l.MemoryBytes - l.GetBaseMemoryBytes()) / 16 * 15 }

// GetIndexBytes returns the limit of the index, which has a third of what the executable leaves of the base.
func (l Limits) GetIndexBytes() int64 {
	baseBytes := l.GetBaseMemoryBytes()
	return (baseBytes-min(baseBytes/8, executableBytes))/3 + l.getDataMemoryBytes()
}

// getCriticalIndexRatio lets the index exceed its limit by half of the queues' third of the base.
func (l Limits) getCriticalIndexRatio() float64 {
	return 1 + float64(l.GetIndexBytes()-l.getDataMemoryBytes())/2/float64(l.GetIndexBytes())
}

// GetCacheBytes returns the minimum size of the record cache, and the memory that it also has until the index needs that.
func (l Limits) GetCacheBytes() (minBytes, sharedBytes int64) {
	baseBytes := l.GetBaseMemoryBytes()
	return max(baseBytes/8-executableBytes, baseBytes/64), baseBytes*5/24 + l.getDataMemoryBytes()
}

// GetHeapBytes returns the limit of the Go heap, which holds the index and the queues, while the record cache has its minimum
// size. What these leave is for the executable, sockets and the page cache.
func (l Limits) GetHeapBytes() int64 { return l.GetBaseMemoryBytes()*11/16 + l.getDataMemoryBytes() }

// GetScalableMemoryBytes returns the memory of which the queues take their shares. It leaves out what does not grow with
// the limit, so that a small node has memory for full queues beside a full index.
func (l Limits) GetScalableMemoryBytes() int64 {
	baseBytes := l.GetBaseMemoryBytes()
	return max(baseBytes-64<<20, min(baseBytes, 64<<20))
}
