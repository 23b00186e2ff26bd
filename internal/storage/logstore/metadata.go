package logstore

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// restoreMetadata repairs the metadata that earlier releases damaged in the replay of a hint, and then wrote to a
// checkpoint. The log has the original, unless collection has deleted that segment or a later one.
func (s *Store) restoreMetadata() error {
	invalidRanges := map[topology.RangeID]bool{}
	for rangeID := range s.getRangeLimit() {
		storedRange := s.getRange(rangeID)
		if storedRange != nil && storedRange.state.Applied.Index != 0 && s.options.ValidateState != nil && s.options.ValidateState(storedRange.state) != nil {
			invalidRanges[rangeID] = true
		}
	}
	var updates []storage.Update
	expectedEnd := s.getEndAddress()
	for _, scanned := range slices.Backward(s.segments) {
		if len(invalidRanges) == 0 || scanned.getAddress(scanned.size) != expectedEnd {
			break
		}
		logged, previousEnd, err := readLoggedMetadata(scanned)
		if errors.Is(err, storage.ErrCorrupt) {
			break
		} else if err != nil {
			return err
		}
		for rangeID, metadata := range logged {
			if invalidRanges[rangeID] {
				delete(invalidRanges, rangeID)
				updates = append(updates, storage.Update{Range: rangeID, Metadata: metadata})
			}
		}
		expectedEnd = record.LogAddress(previousEnd)
	}
	if len(updates) == 0 {
		return nil
	}
	slog.Warn("restoring the invalid metadata of ranges from the store's log", "range_count", len(updates))
	return s.Apply(updates)
}

// readLoggedMetadata returns the last metadata of each range in a log segment, and the end of the preceding segment.
func readLoggedMetadata(scanned *segment) (logged map[topology.RangeID][]byte, previousEnd uint64, _ error) {
	logged = map[topology.RangeID][]byte{}
	reader := record.Reader{File: &prefetchingReader{file: scanned.file, distance: stepBytes}}
	next, err := reader.ReadAfterOwner()
	if err == nil {
		err = next.DecodeIntegers(record.SegmentStartKind, &previousEnd)
	}
	for err == nil && reader.Offset < scanned.size {
		if next, err = reader.ReadRecord(); err == nil && next.GetKind() == record.UpdateKind {
			var header record.UpdateHeader
			if header, err = next.DecodeUpdate(); header.State.Metadata != nil {
				logged[header.RangeID] = header.State.Metadata
			}
		}
	}
	return logged, previousEnd, scanned.wrapError(reader.Offset, err)
}
