package logstore

import (
	"slices"
	"sync"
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
