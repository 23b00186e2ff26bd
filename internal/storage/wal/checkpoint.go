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
	for rangeID, stored := range l.ranges {
		state.ranges = append(state.ranges, rangeSummary{
			rangeID: rangeID, hasBase: stored.HasBase, isRecovering: stored.IsRecovering,
			entryCount: uint64(len(stored.Entries)), hardState: stored.HardState, base: stored.Base, metadata: stored.Metadata,
		})
	}
	liveBytes := l.countLiveBytes()
	excessBytes := l.getExcessBytes(liveBytes)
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
		excessBytes -= l.getSegmentCost(stored) - liveBytes[index]
		obsoleteCount++
	}
	state.firstSegmentNumber = firstNumber + uint64(obsoleteCount)
	return state, obsoleteCount, nil
}

// countLiveBytes returns the size of the live entries in each segment.
func (l *Log) countLiveBytes() []int64 {
	liveBytes := make([]int64, len(l.segments))
	for _, stored := range l.ranges {
		for _, location := range stored.Entries {
			liveBytes[location.segmentNumber-l.segments[0].number] += location.byteCount
		}
	}
	return liveBytes
}

// getSegmentCost counts a short segment, left by a restart, in full, so that the number of files is bounded too.
func (l *Log) getSegmentCost(stored segment) int64 {
	if l.isSpaceShort {
		return max(stored.fileBytes, l.getSegmentBytes()) // A reused file keeps its size.
	}
	return max(stored.byteCount, l.segmentBytes)
}

// getExcessBytes returns by how much the segments exceed what their liveBytes justify.
func (l *Log) getExcessBytes(liveBytes []int64) int64 {
	excessBytes := -spareSegmentCount * l.getSegmentBytes()
	for index, stored := range l.segments {
		excessBytes += l.getSegmentCost(stored) - 2*liveBytes[index]
	}
	return excessBytes
}

// hasSpaceToRelocate keeps a rotation from waiting for space, and with it every vote.
func (l *Log) hasSpaceToRelocate(byteCount int64) bool {
	space, err := l.fileSystem.GetSpace(l.directory)
	return err != nil || space.AvailableBytes >= byteCount+l.getSegmentBytes()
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
