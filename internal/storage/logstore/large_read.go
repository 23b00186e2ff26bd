package logstore

import (
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const largeRecordBytes = 64 << 10

var largeAllocationMutex sync.Mutex

// growForLargeRecord allocates for one reader at a time. An allocation can wait for the garbage collector, and every
// runnable reader would meanwhile take a buffer of its own.
func growForLargeRecord(buffer []byte, size int) []byte {
	if size < largeRecordBytes || cap(buffer)-len(buffer) >= size {
		return buffer
	}
	largeAllocationMutex.Lock()
	defer largeAllocationMutex.Unlock()
	return slices.Grow(buffer, size)
}

// GetRecordSize returns the size of the record of key on the disk, or zero. It reads only the index.
func (s *Store) GetRecordSize(rangeID topology.RangeID, key []byte) int {
	if source, holder, _ := s.findRecord(rangeID, s.getFingerprint(key)); holder != nil {
		return source.GetSize()
	}
	return 0
}
