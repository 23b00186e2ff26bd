package wal

const (
	// spareSegmentCount is the number of segments, beyond twice the live bytes, that the log may occupy before it
	// copies live entries to free old segments.
	spareSegmentCount = 4
	// maxRelocatedSegmentCount bounds the reads of one rotation. It exceeds 1 so that rotation outpaces growth.
	maxRelocatedSegmentCount = 4
)

// buildCheckpoint returns the checkpoint of the new segment number, and how many of the oldest segments it replaces.
func (l *Log) buildCheckpoint(number uint64) (state *checkpoint, obsoleteCount int, err error) {
	l.expireVerdict()
	state = &checkpoint{storeID: l.storeID, verdict: l.verdict, ranges: make([]rangeSummary, 0, len(l.ranges))}
	firstNumber := number - uint64(len(l.segments))
	liveBytes := make([]int64, len(l.segments))
	for rangeID, stored := range l.ranges {
		state.ranges = append(state.ranges, rangeSummary{
			rangeID: rangeID, hasBase: stored.HasBase, isRecovering: stored.IsRecovering,
			entryCount: uint64(len(stored.Entries)), hardState: stored.HardState, base: stored.Base, metadata: stored.Metadata,
		})
		for _, location := range stored.Entries {
			liveBytes[location.segmentNumber-firstNumber] += location.byteCount
		}
	}
	// A short segment, left by a restart, counts in full so that the number of files is bounded too.
	getCost := func(stored segment) int64 { return max(stored.byteCount, l.segmentBytes) }
	excessBytes := -spareSegmentCount * l.segmentBytes
	for index, stored := range l.segments {
		excessBytes += getCost(stored) - 2*liveBytes[index]
	}
	var relocatedBytes int64
	var relocatedSegmentCount int
	for index, stored := range l.segments {
		if liveBytes[index] > 0 {
			isSufficient := excessBytes <= 0 || relocatedBytes >= l.segmentBytes || relocatedSegmentCount >= maxRelocatedSegmentCount
			if (isSufficient || !l.hasSpaceToRelocate(relocatedBytes+liveBytes[index])) && !stored.isFormat1 { // The first rotation replaces every segment that names no owner.
				break
			}
			if err := l.relocateEntries(stored, number, state); err != nil {
				return nil, 0, err
			}
			relocatedBytes += liveBytes[index]
			relocatedSegmentCount++
		}
		excessBytes -= getCost(stored) - liveBytes[index]
		obsoleteCount++
	}
	state.firstSegmentNumber = firstNumber + uint64(obsoleteCount)
	return state, obsoleteCount, nil
}

// hasSpaceToRelocate is false only at a start, whose writes fail instead of waiting for space.
func (l *Log) hasSpaceToRelocate(byteCount int64) bool {
	if l.active.file != nil {
		return true
	}
	space, err := l.fileSystem.GetSpace(l.directory)
	return err != nil || space.AvailableBytes >= byteCount+l.segmentBytes
}

// relocateEntries moves the live entries of source into state, the checkpoint of segment targetNumber.
func (l *Log) relocateEntries(source segment, targetNumber uint64, state *checkpoint) error {
	content, err := l.readSegment(source.number)
	if err != nil {
		return err
	}
	if err := content.checkLastBatch(source.lastBatchNumber); err != nil {
		return err
	}
	entries := content.checkpoint.relocatedEntries
	for _, batch := range content.batches {
		for _, update := range batch {
			for _, entry := range update.Entries {
				entries = append(entries, rangeEntry{update.Range, entry})
			}
		}
	}
	// In reverse order, because the last copy of an index is the live one.
	for index := len(entries) - 1; index >= 0; index-- {
		if location := l.findLocation(entries[index]); location != nil && location.segmentNumber == source.number {
			location.segmentNumber = targetNumber
			state.relocatedEntries = append(state.relocatedEntries, entries[index])
		}
	}
	return nil
}
