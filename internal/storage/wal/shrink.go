package wal

import (
	"math"
	"slices"

	"github.com/leasekv/leasekv/internal/storage"
)

// shortageDivisor makes the segments smaller while disk space is short, and with them the compacted entries that the log keeps.
const shortageDivisor = 16

// getSegmentBytes returns the amount of updates after which a new segment starts.
func (l *Log) getSegmentBytes() int64 {
	if l.isSpaceShort {
		return max(l.segmentBytes/shortageDivisor, 1)
	}
	return l.segmentBytes
}

func hasCompaction(updates []storage.LogUpdate) bool {
	return slices.ContainsFunc(updates, func(update storage.LogUpdate) bool { return update.Base != nil || update.Clear })
}

// shrinkFiles frees the space of compacted entries at once. No further entries may arrive to cause a rotation until it has.
func (l *Log) shrinkFiles() error {
	for previousBytes := int64(math.MaxInt64); ; {
		if err := l.removeUnusedFiles(); err != nil {
			return err
		}
		liveBytes := l.countLiveBytes()
		excessBytes := l.getExcessBytes(liveBytes)
		if excessBytes <= 0 || excessBytes >= previousBytes || liveBytes[0] > 0 && !l.hasSpaceToRelocate(liveBytes[0]) {
			return nil
		}
		if err := l.replaceActiveSegment(); err != nil {
			return err
		}
		previousBytes = excessBytes
	}
}

// removeUnusedFiles removes the obsolete segments and the spare file.
func (l *Log) removeUnusedFiles() error {
	for ; len(l.obsoleteSegments) > 0; l.obsoleteSegments = l.obsoleteSegments[1:] {
		if err := l.fileSystem.Remove(l.getSegmentPath(l.obsoleteSegments[0].number)); err != nil {
			return err
		}
	}
	if !l.hasSpare {
		return nil
	}
	l.hasSpare = false
	return l.fileSystem.Remove(l.getSparePath())
}
