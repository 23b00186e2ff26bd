package datagram

import (
	"crypto/subtle"
	"sync"
)

// parityWindow is the number of consecutive segments that one parity packet can cover.
const parityWindow = 64

// segment holds the bytes of one segment of a stream, or the XOR of several.
type segment struct {
	length uint16 // The length of the segment, or the XOR of the lengths.
	data   []byte // The bytes that follow count as zeros.
}

// capacityStep separates the size classes. Most segments are small, and each receiver retains parityWindow of them.
const capacityStep = 512

// segmentPools holds at index i the segments with a capacity of at least i times capacityStep.
var segmentPools [maxSegmentSize/capacityStep + 2]sync.Pool

// allocateSegment returns an empty segment.
func allocateSegment(capacity int) *segment {
	index := (capacity + capacityStep - 1) / capacityStep
	if s, isReused := segmentPools[index].Get().(*segment); isReused {
		return s
	}
	return &segment{data: make([]byte, 0, index*capacityStep)}
}

func newSegment(data []byte, length uint16) *segment {
	s := allocateSegment(len(data))
	s.length, s.data = length, append(s.data, data...)
	return s
}

func releaseSegment(s *segment) {
	s.length, s.data = 0, s.data[:0]
	segmentPools[min(cap(s.data)/capacityStep, len(segmentPools)-1)].Put(s)
}

func (s *segment) xorSegment(other *segment) {
	commonSize := subtle.XORBytes(s.data, s.data, other.data)
	s.data = append(s.data, other.data[commonSize:]...)
	s.length ^= other.length
}

// ring maps the sequence numbers from start to end, exclusive, to values.
type ring[T any] struct {
	start, end uint64
	values     []T // The length is a power of two. Unused values are zero.
}

func (r *ring[T]) getValue(sequence uint64) *T { return &r.values[sequence&uint64(len(r.values)-1)] }

// appendValue adds a zero value at end and returns it. It invalidates earlier pointers.
func (r *ring[T]) appendValue() *T {
	if int(r.end-r.start) == len(r.values) {
		previous := *r
		r.values = make([]T, max(16, 2*len(r.values)))
		for sequence := r.start; sequence < r.end; sequence++ {
			*r.getValue(sequence) = *previous.getValue(sequence)
		}
	}
	r.end++
	return r.getValue(r.end - 1)
}

func (r *ring[T]) removeFirst() (value T) {
	first := r.getValue(r.start)
	value, *first = *first, value
	r.start++
	return value
}
