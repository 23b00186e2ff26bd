package logstore

import (
	"errors"
	"log/slog"
	"os"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// checkpointCopyName is a copy of the checkpoint, for Salvage. The segments cannot replace it: collection deletes
// metadata and purged tombstones, and may keep the values that those had deleted.
// The copy is deleted before the next checkpoint is published, or before that is written if space is short.
const checkpointCopyName = "index.copy"

func (o Options) getCheckpointName() string {
	if o.usesCheckpointCopy {
		return checkpointCopyName
	}
	return checkpointName
}

// sampleFile returns the zero sample if the file is missing or unreadable.
func (s *Store) sampleFile(name string) (sample segmentSample) {
	file, err := s.fileSystem.OpenFile(s.getPath(name), 0)
	if err != nil {
		return sample
	}
	defer file.Close()
	if size, err := file.GetSize(); err == nil {
		sample, _ = sampleSegment(file, size)
	}
	return sample
}

func (s *Store) removeCheckpointCopy() error {
	s.checkpointCopyBytes.Store(0)
	held := s.holdIfLarge(checkpointCopyName)
	return s.queueReclaim(held, disk.RemoveFile(s.fileSystem, s.getPath(checkpointCopyName)))
}

// copyCheckpointIfDue has the same caller as writeCheckpoint.
func (s *Store) copyCheckpointIfDue() error {
	if s.checkpointCopyBytes.Load() > 0 {
		return nil
	}
	original := s.sampleFile(checkpointName)
	if original == s.sampleFile(checkpointCopyName) {
		s.checkpointCopyBytes.Store(original.size)
		return nil
	}
	// An earlier release may have replaced the checkpoint and left the copy.
	if err := s.removeCheckpointCopy(); err != nil || original.size == 0 || !s.hasSpace(original.size+s.options.DiskReserveBytes/2) {
		return err
	}
	err := s.copyCheckpoint(original.size)
	if errors.Is(err, record.ErrInvalidRecord) {
		slog.Error("replacing a damaged checkpoint; check the disk", "path", s.getPath(checkpointName))
		s.writeMutex.Lock()
		err = s.excludeFromReplay(s.getActiveSegment())
		s.writeMutex.Unlock()
	}
	return errors.Join(err, s.removeIfExists(checkpointName+disk.TemporarySuffix))
}

// copyCheckpoint ends without a copy if it would delay Close or the next checkpoint.
func (s *Store) copyCheckpoint(size int64) error {
	source, err := s.fileSystem.OpenFile(s.getPath(checkpointName), 0)
	if err != nil {
		return err
	}
	defer source.Close()
	defer source.Advise(disk.Evict, 0, 0)
	source.Advise(disk.DisableReadahead, 0, 0) // Its bursts of megabytes would delay the reads of keys.
	temporaryPath := s.getPath(checkpointName + disk.TemporarySuffix)
	target, err := s.fileSystem.OpenFile(temporaryPath, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	defer target.Close()
	reader := record.Reader{File: &prefetchingReader{file: source}, MaxRecordBytes: size, ChunkBytes: yieldBytes}
	writer := s.newCheckpointWriter(target)
	for reader.Offset < size {
		next, err := reader.ReadRecord()
		if err != nil {
			return err
		}
		if writer.buffer = append(writer.buffer, next...); len(writer.buffer) < writebackBytes && reader.Offset < size {
			continue
		}
		if reader.Offset < size && (s.isClosing() || s.isCheckpointDue()) {
			return nil
		}
		if err := writer.flushBuffer(); err != nil {
			return err
		}
		evictBefore(source, writer.offset)
	}
	s.checkpointCopyBytes.Store(size)
	return disk.PublishFile(s.fileSystem, target, temporaryPath, s.getPath(checkpointCopyName))
}
