package logstore

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// scrubDistanceBytes before and after a repaired record are verified.
	scrubDistanceBytes = 512 << 10
	// maxConcurrentRepairCount bounds the connections that a scrub opens to each voter.
	maxConcurrentRepairCount = 16
)

// scrubAdjacentRecords concurrently repairs the live records near offset. A damaged block has many, and a command that
// reads them would otherwise wait for one fetch after another. A record that is not repaired is left to its next read.
func (s *Store) scrubAdjacentRecords(holder *segment, offset int64) {
	var neighbors []rangeEntry
	y := s.newYielder()
	for next := range s.iterateAllEntries() {
		if source := record.Location(next.Location); source.GetSegmentIndex() == holder.segmentIndex && max(source.GetOffset()-offset, offset-source.GetOffset()) <= scrubDistanceBytes {
			neighbors = append(neighbors, next)
		}
	}
	slices.SortFunc(neighbors, func(left, right rangeEntry) int { return cmp.Compare(left.Location, right.Location) })
	var repairs errgroup.Group
	var hasFailed atomic.Bool
	var buffer []byte
	repairs.SetLimit(maxConcurrentRepairCount)
	for _, next := range neighbors {
		if hasFailed.Load() || s.isClosing() {
			break
		}
		source := record.Location(next.Location)
		buffer = slices.Grow(buffer[:0], source.GetSize())[:source.GetSize()]
		if y.addWork(len(buffer)); errors.Is(s.readWrite(next.rangeID, holder, source, buffer, new(storage.Write)), storage.ErrCorrupt) {
			repairs.Go(func() error {
				hasFailed.CompareAndSwap(false, s.repairRecord(next.rangeID, holder, source) == nil && s.findIndexOfRecord(&next, holder) != nil)
				return nil
			})
		}
	}
	_ = repairs.Wait() // No repair returns an error.
}
