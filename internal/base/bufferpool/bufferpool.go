// Package bufferpool reuses byte slices of any size, so that queued traffic causes no garbage collection.
package bufferpool

import (
	"math/bits"
	"sync"
)

const (
	minCapacity = 64
	// classBits gives each power of two four size classes, so under a fifth of a buffer is unused.
	classBits = 2
)

// Buffer holds a pooled slice. Its capacity must not change.
type Buffer struct{ Bytes []byte }

var pools [bits.UintSize << classBits]sync.Pool

func getSizeClass(size int) (index, capacity int) {
	last := max(size, minCapacity) - 1
	shift := bits.Len(uint(last)) - 1 - classBits
	return shift<<classBits + last>>shift, (last>>shift + 1) << shift
}

// AllocateBuffer returns size bytes with arbitrary content.
func AllocateBuffer(size int) *Buffer {
	index, capacity := getSizeClass(size)
	if buffer, isReused := pools[index].Get().(*Buffer); isReused {
		buffer.Bytes = buffer.Bytes[:size]
		return buffer
	}
	return &Buffer{make([]byte, size, capacity)}
}

// ReleaseBuffer permits the reuse of buffer. The caller must keep no reference to its bytes.
func ReleaseBuffer(buffer *Buffer) {
	index, _ := getSizeClass(cap(buffer.Bytes))
	pools[index].Put(buffer)
}
