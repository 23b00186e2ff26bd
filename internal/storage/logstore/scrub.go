package logstore

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/storage"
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
		if source := location(next.location); source.getSegmentIndex() == holder.segmentIndex && max(source.getOffset()-offset, offset-source.getOffset()) <= scrubDistanceBytes {
			neighbors = append(neighbors, next)
		}
	}
	slices.SortFunc(neighbors, func(left, right rangeEntry) int { return cmp.Compare(left.location, right.location) })
	var repairs errgroup.Group
	var hasFailed atomic.Bool
	var buffer []byte
	repairs.SetLimit(maxConcurrentRepairCount)
	for _, next := range neighbors {
		if hasFailed.Load() || s.isClosing() {
			break
		}
		source := location(next.location)
		buffer = slices.Grow(buffer[:0], source.getSize())[:source.getSize()]
		if y.addWork(len(buffer)); errors.Is(s.readWrite(next.rangeID, holder, source, buffer, new(storage.Write)), storage.ErrCorrupt) {
			repairs.Go(func() error {
				hasFailed.CompareAndSwap(false, s.repairRecord(next.rangeID, holder, source) == nil && s.findIndexOfRecord(&next, holder) != nil)
				return nil
			})
		}
	}
	_ = repairs.Wait() // No repair returns an error.
}
