package logstore

import (
	"slices"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// writebackBytes is the unit in which files are handed to the disk.
	writebackBytes = 512 << 10
	// syncIntervalBytes of log cause a sync, which bounds what the next Open has to rewrite.
	syncIntervalBytes = 8 << 20
	// backlogPerUnitByte enlarges the log's unit with its backlog, so that a disk with a high latency reaches its bandwidth.
	backlogPerUnitByte = 64
)

// writebackWindow hands an append-only file to the disk with at most two units in flight. A read or a sync of the Raft
// log then queues behind those units instead of all dirty pages, and a sync of the file has little left to write.
type writebackWindow struct {
	completedOffset, startedOffset int64
}

func alignToUnit(offset int64) int64 { return offset / writebackBytes * writebackBytes }

// advanceTo starts the writeback up to endOffset, and waits for that of the previous call.
func (w *writebackWindow) advanceTo(file disk.File, endOffset int64) (err error) {
	if endOffset <= w.startedOffset {
		return nil
	}
	file.Advise(disk.StartWriteback, w.startedOffset, endOffset-w.startedOffset)
	if w.startedOffset > w.completedOffset {
		err = file.WriteBack(w.completedOffset, w.startedOffset-w.completedOffset)
	}
	w.completedOffset, w.startedOffset = w.startedOffset, endOffset
	return err
}

// writeBackSegment hands a log segment to the disk, apart from an incomplete unit of the active one, and returns its
// size. It requires syncMutex, because a concurrent sync would not report an error that the writeback has consumed.
func (s *Store) writeBackSegment(written *segment) (size int64, _ error) {
	for window := &written.writeback; ; {
		s.writeMutex.Lock()
		size = written.size
		endOffset := size
		if written == s.getActiveSegment() {
			endOffset = alignToUnit(size)
		}
		s.writeMutex.Unlock()
		endOffset = min(endOffset, alignToUnit(window.startedOffset+writebackBytes+s.backlogBytes.Load()/backlogPerUnitByte))
		if endOffset <= window.startedOffset {
			return size, nil
		}
		s.backlogBytes.Add(window.startedOffset - endOffset)
		if err := window.advanceTo(written.file, endOffset); err != nil {
			return 0, err
		}
	}
}

// listUnsyncedSegments requires syncMutex.
func (s *Store) listUnsyncedSegments() (pending []*segment, unsyncedBytes int64) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	pending = slices.Clone(s.getSegmentsFrom(max(s.syncedAddress.GetNumber(), s.firstReplayedNumber)))
	for _, written := range pending {
		unsyncedBytes += int64(written.getAddress(written.size) - max(written.getAddress(0), s.syncedAddress))
	}
	return pending, unsyncedBytes
}

// writeBackLog hands the log to the disk, and syncs it if minSyncBytes are unsynced.
func (s *Store) writeBackLog(minSyncBytes int64) (err error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	pending, unsyncedBytes := s.listUnsyncedSegments()
	if unsyncedBytes >= minSyncBytes {
		return s.recordFailure("sync", s.syncSegments(pending))
	}
	for index := 0; index < len(pending) && err == nil; index++ {
		_, err = s.writeBackSegment(pending[index])
	}
	return s.recordFailure("writeback", err)
}

func (s *Store) syncLog() error { return s.writeBackLog(1) }

// Sync implements storage.Store. It also syncs the mark: the caller then compacts its Raft log, so a start after a
// power loss must not discard these updates as a torn write if one is damaged.
func (s *Store) Sync() error {
	if err := s.syncLog(); err != nil {
		return err
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.durableMarkAddress == s.syncedAddress {
		return s.getFailure()
	}
	s.durableMarkAddress = s.syncedAddress
	return s.recordFailure("sync", s.syncMarkFile.SyncData())
}

func (s *Store) syncSegments(pending []*segment) error {
	defer s.summarySignal.notify()
	if pending[len(pending)-1].number != s.syncedAddress.GetNumber() {
		if err := s.fileSystem.SyncDirectory(s.directory); err != nil {
			return err
		}
	}
	for _, written := range pending {
		size, err := s.writeBackSegment(written)
		if err == nil {
			err = written.file.SyncData()
		}
		if err != nil {
			return err
		}
		s.syncedAddress = written.getAddress(size)
		if err := s.writeSyncMark(); err != nil {
			return err
		}
	}
	return nil
}

// writeSyncMark does not sync. Any earlier mark is also a lower bound, which tells damage from a torn write.
func (s *Store) writeSyncMark() error {
	_, err := s.syncMarkFile.WriteAt(record.AppendIntegerRecord(s.appendOwner(nil), record.SyncMarkKind, uint64(s.syncedAddress)), 0)
	return err
}
