package logstore

import (
	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
)

const (
	// A checkpoint is also due after changes of 1/replayedChangeDivisor of the entries, because small records and moves take
	// longer to replay than their bytes suggest. minReplayedChangeCount changes take about a second of CPU time.
	replayedChangeDivisor  = 4
	minReplayedChangeCount = 4 << 20
	// A checkpoint, and then its copy, each take 1/checkpointSpeedup of the interval, unless that needs less than a unit per idleStepInterval.
	checkpointSpeedup = 8
)

// getCheckpointInterval returns the bytes of log between two checkpoints. It requires writeMutex.
func (s *Store) getCheckpointInterval() int64 {
	checkpointBytes := s.getCheckpointBytes()
	return max(2*s.options.minSegmentBytes, checkpointBytes, min(8*checkpointBytes, s.liveBytes/8), s.getRecentBytes()/8)
}

func (s *Store) getCheckpointBytes() int64 { return s.entryCount*index.EntryBytes + s.metadataBytes }

// countSealedBytes returns the size of the sealed log segments from firstNumber on. It requires writeMutex.
func (s *Store) countSealedBytes(firstNumber uint64) int64 {
	sealedBytes := -s.getActiveSegment().size
	for _, counted := range s.getSegmentsFrom(firstNumber) {
		sealedBytes += counted.size
	}
	return sealedBytes
}

// getReplayRatio is 1 when logBytes after the checkpoint, or their changes, call for the next one. It requires writeMutex.
func (s *Store) getReplayRatio(logBytes int64) float64 {
	maxChangeCount := max(s.entryCount/replayedChangeDivisor, minReplayedChangeCount)
	return max(float64(logBytes)/float64(s.getCheckpointInterval()), float64(s.changeCount-s.checkpointChangeCount)/float64(maxChangeCount))
}

func (s *Store) isCheckpointDue() bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	sealedBytes := s.countSealedBytes(s.firstReplayedNumber)
	return sealedBytes > 0 && s.getReplayRatio(sealedBytes) >= 1 || s.lastDamagedNumber >= s.firstReplayedNumber
}

// newCheckpointWriter ties the rate of a checkpoint to that of the log, unless damage or a shortage of space waits for it.
func (s *Store) newCheckpointWriter(file disk.File) pacedWriter {
	initialRatio := -1.0
	return pacedWriter{file: file, buffer: s.checkpointBuffer[:0], yielder: &s.checkpointYielder, isAhead: func(offset int64) bool {
		if !s.hasWorkers || s.availableBytes.Load() < s.options.DiskReserveBytes {
			return false
		}
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		ratio := s.getReplayRatio(s.countSealedBytes(s.firstReplayedNumber) + s.getActiveSegment().size)
		if initialRatio < 0 {
			initialRatio = min(ratio, 1)
		}
		return s.lastDamagedNumber < s.firstReplayedNumber && s.getGarbagePressure() <= 1 &&
			float64(offset) > (ratio-initialRatio)*checkpointSpeedup*float64(s.getCheckpointBytes())
	}}
}
