package record

import "fmt"

// Location addresses a write record: IsTombstone[1 bit] segmentIndex[15] offset[27] size[21]. Zero is no record.
type Location uint64

const (
	sizeBits        = 21
	OffsetBits      = 27
	MaxSegmentCount = 1 << 15
	MaxWriteBytes   = 1<<sizeBits - 1
	TombstoneBit    = 1 << 63
)

// NewLocation packs its arguments, which must be within the bit widths of Location.
func NewLocation(segmentIndex int, offset int64, size int, exists bool) Location {
	packed := Location(segmentIndex)<<(OffsetBits+sizeBits) | Location(offset)<<sizeBits | Location(size)
	if !exists {
		packed |= TombstoneBit
	}
	return packed
}

// GetSegmentIndex returns the index of the record's segment in the store's segment table.
func (l Location) GetSegmentIndex() int { return int(l>>(OffsetBits+sizeBits)) % MaxSegmentCount }

// GetOffset returns the offset of the record in its segment.
func (l Location) GetOffset() int64 { return int64(l>>sizeBits) & (1<<OffsetBits - 1) }

// GetSize returns the size of the record, with its header.
func (l Location) GetSize() int { return int(l & MaxWriteBytes) }

// IsTombstone reports whether the record deletes its key.
func (l Location) IsTombstone() bool { return l&TombstoneBit != 0 }

// LogAddress orders the bytes of the log: segment number, then offset.
type LogAddress uint64

// GetNumber returns the number of the segment.
func (a LogAddress) GetNumber() uint64 { return uint64(a) >> OffsetBits }

func (a LogAddress) String() string {
	return fmt.Sprintf("offset %d of segment %d", a&(1<<OffsetBits-1), a.GetNumber())
}
