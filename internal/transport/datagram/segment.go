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
	size   int    // The bytes in use. The rest count as zeros.
	bytes  [maxSegmentSize]byte
}

var segmentPool = sync.Pool{New: func() any { return new(segment) }}

func newSegment(data []byte, length uint16) *segment {
	s := segmentPool.Get().(*segment)
	s.length, s.size = length, copy(s.bytes[:], data)
	return s
}

func (s *segment) getData() []byte { return s.bytes[:s.size] }

func (s *segment) xorSegment(other *segment) {
	commonSize := subtle.XORBytes(s.bytes[:], s.getData(), other.getData())
	s.size += copy(s.bytes[commonSize:], other.bytes[commonSize:other.size])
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
