package resp

import (
	"math/bits"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// A cursor has 53 bits, so a JavaScript number holds it exactly. It is usually tag[16 bits] bucket[37 bits]. A bucket is a
// Keyspace position without its low bits: a range[14 bits] and a prefix of the key's hash. A page consists of whole buckets.
const (
	cursorTagBitCount = 16
	bucketBitCount    = 53 - cursorTagBitCount
	rangeBitCount     = 14
	bucketShift       = rangeBitCount + storage.ScanPositionBitCount - bucketBitCount
)

// The cursor of a standalone client identifies the set of scanned keyspaces, so that a site with another set refuses it
// instead of omitting keys. A set is either one regional keyspace, or includes the global one.
//
//	Set                       Tag                                  Parity of the tag, and its highest bit
//	IDs below 16, global      The mask of the IDs, minus 1         Even, any
//	One regional, below 16    The same, so only its low bits are 1 Odd, 0
//	One regional, from 16     singleKeyspaceTag, and the ID        Odd, 0
//	Any other (a wide cursor) wideTag, and 14 bits of the mask     Odd, 1
//
// A wide cursor continues with the other 17 bits of the mask, and ends with a coarse position.
const (
	singleKeyspaceTag, wideTag = 1<<14 | 1, 1<<15 | 1
	widePositionBitCount       = cursorTagBitCount - 2 + bucketBitCount - topology.MaxKeyspaceCount
)

// cursorFormat converts between the buckets and the cursors of one scope.
type cursorFormat struct {
	// header is a cursor without its position.
	header uint64
	// keyspaces is nil unless the cursors are wide. Each has keyspaceBucketCount buckets.
	keyspaces           []topology.KeyspaceID
	keyspaceBucketCount uint64
}

func newTaggedCursorFormat(tag uint64) cursorFormat {
	return cursorFormat{header: tag << bucketBitCount}
}

// newSiteCursorFormat takes keyspaces in ascending order. Its tag is zero for the global keyspace alone.
func newSiteCursorFormat(keyspaces []topology.KeyspaceID, rangeCount int) cursorFormat {
	var mask uint64
	for _, id := range keyspaces {
		mask |= 1 << id
	}
	switch {
	case mask>>cursorTagBitCount == 0:
		return newTaggedCursorFormat((mask - 1) % (1 << cursorTagBitCount))
	case len(keyspaces) == 1:
		return newTaggedCursorFormat(singleKeyspaceTag | uint64(keyspaces[0])<<1)
	}
	shiftedMask := mask >> 1 << widePositionBitCount
	header := (wideTag|shiftedMask>>bucketBitCount<<1)<<bucketBitCount | shiftedMask%(1<<bucketBitCount)
	return cursorFormat{header, keyspaces, getFirstBucket(topology.RangeID(rangeCount))}
}

// getWideInterval returns the positions of the keyspace at index. The global keyspace has half of all, and the others share the rest.
func (f cursorFormat) getWideInterval(index int) (first, count uint64) {
	const half = 1 << (widePositionBitCount - 1)
	if index == 0 {
		return 0, half
	}
	count = half >> bits.Len(uint(len(f.keyspaces)-2))
	return half + uint64(index-1)*count, count
}

func (f cursorFormat) findKeyspaceIndex(bucket uint64) int {
	return slices.Index(f.keyspaces, topology.KeyspaceID(bucket/f.keyspaceBucketCount))
}

// getAlignment returns the number of buckets in one position, for a bucket of the scope. It divides that of a range.
func (f cursorFormat) getAlignment(bucket uint64) uint64 {
	if f.keyspaces == nil {
		return 1
	}
	_, count := f.getWideInterval(f.findKeyspaceIndex(bucket))
	return f.keyspaceBucketCount / count
}

// encodeCursor takes an aligned bucket of the scope.
func (f cursorFormat) encodeCursor(bucket uint64) uint64 {
	if f.keyspaces == nil {
		return f.header | bucket
	}
	first, _ := f.getWideInterval(f.findKeyspaceIndex(bucket))
	return f.header | (first + bucket%f.keyspaceBucketCount/f.getAlignment(bucket))
}

func (f cursorFormat) decodeCursor(cursor uint64) (bucket uint64, isValid bool) {
	position := cursor ^ f.header
	switch {
	case cursor == 0:
		return 0, true
	case f.keyspaces == nil:
		return position, position>>bucketBitCount == 0
	}
	for index, id := range f.keyspaces {
		if first, count := f.getWideInterval(index); position-first < count {
			return uint64(id)*f.keyspaceBucketCount + (position-first)*(f.keyspaceBucketCount/count), true
		}
	}
	return 0, false
}
