package logstore

import (
	"errors"
	"io/fs"

	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// Salvage opens a store that Open refuses as corrupt, with every synced update. It replaces a damaged checkpoint by its
// copy and damaged parts of the log by their summaries, and deletes the damage report. Damaged values remain until a
// read repairs them. If that does not suffice, the error wraps storage.ErrCorrupt and the data is unchanged.
func Salvage(directory string, options Options) (*Store, error) {
	options.isSalvaging = true
	store, err := Open(directory, options)
	if errors.Is(err, storage.ErrCorrupt) {
		options.usesCheckpointCopy = true
		return Open(directory, options)
	}
	return store, err
}

// isRedundantFile reports whether only Salvage uses the file.
func isRedundantFile(name string) bool {
	parsed, _ := parseSegmentName(name)
	return name == checkpointCopyName || name == parsed.getSummaryName()
}

// finishSalvage follows a complete replay.
func (s *Store) finishSalvage() error {
	if s.options.usesCheckpointCopy {
		if err := s.fileSystem.Rename(s.getPath(checkpointCopyName), s.getPath(checkpointName)); err != nil {
			return err
		}
	}
	if active := s.getActiveSegment(); active.number == s.lastDamagedNumber {
		if err := s.excludeFromReplay(active); err != nil {
			return err
		}
	}
	return errors.Join(s.removeIfExists(damageReportName), s.fileSystem.SyncDirectory(s.directory))
}

func (s *Store) removeIfExists(name string) error {
	if err := s.fileSystem.Remove(s.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// excludeFromReplay seals a damaged log segment, and requests a checkpoint that follows it. It requires writeMutex.
func (s *Store) excludeFromReplay(damaged *segment) error {
	s.lastDamagedNumber = max(s.lastDamagedNumber, damaged.number)
	s.checkpointSignal.notify()
	if err := s.getFailure(); err != nil || damaged != s.getActiveSegment() {
		return err
	}
	return s.recordFailure("seal a damaged segment", s.startSegment())
}

// handleScanError tolerates damage that a background scan of a log segment has met, because the index in memory is intact.
func (s *Store) handleScanError(scanned *segment, err error) error {
	if !errors.Is(err, record.ErrInvalidRecord) {
		return err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.excludeFromReplay(scanned)
}
