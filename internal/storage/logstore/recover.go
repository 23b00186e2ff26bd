package logstore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	syncMarkName = "synced"
	// damageReportName holds the error with which a running store found itself corrupt.
	damageReportName = "corrupt"
)

func (s *Store) recoverState() error {
	if err := CheckOwner(s.directory, s.options); err != nil {
		return err
	}
	if err := disk.CreateDirectory(s.fileSystem, s.directory, disk.PrivateDirectoryMode); err != nil {
		return err
	}
	if report, err := disk.ReadFile(s.fileSystem, s.getPath(damageReportName)); err == nil && !s.options.isSalvaging {
		return fmt.Errorf("%w: the file %s reports: %s", storage.ErrCorrupt, s.getPath(damageReportName), trimOwner(report))
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return err
	}
	if !slices.Contains(names, s.options.getCheckpointName()) {
		if err := s.createStore(names); err != nil {
			return err
		}
	}
	header, checkpointAddress, err := s.loadCheckpoint()
	if err != nil {
		return err
	}
	markAddress, err := s.openSyncMark()
	if err != nil {
		return err
	}
	if err := s.openSegments(names); err != nil {
		return err
	}
	if markAddress == 0 {
		markAddress = uint64(s.inferSyncedAddress())
	}
	if err := s.recoverLog(record.LogAddress(max(checkpointAddress, markAddress)), header.revision); err != nil {
		return err
	}
	if err := s.prepareSamples(header.manifest); err != nil {
		return err
	}
	if s.options.isSalvaging {
		if err := s.finishSalvage(); err != nil {
			return err
		}
	}
	if header.version == 1 {
		if err := s.migrateStore(); err != nil {
			return err
		}
	}
	if err := s.recoverStagingFiles(names); err != nil {
		return err
	}
	return s.restoreMetadata()
}

// recoverLog replays the log, which must reach requiredAddress, and removes its torn end.
func (s *Store) recoverLog(requiredAddress record.LogAddress, revision uint64) error {
	if err := s.rewriteLog(requiredAddress); err != nil {
		return err
	}
	endAddress, err := s.replaySegments()
	if err != nil {
		return err
	}
	if endAddress < requiredAddress {
		return fmt.Errorf("%w: the log is valid up to %v, but was durable up to %v", storage.ErrCorrupt, endAddress, requiredAddress)
	}
	var purgeRecords []byte
	if revision < checkpointRevision {
		purgeRecords = s.purgeUpToFloors()
	}
	for segmentIndex, liveBytes := range s.segmentLiveBytes {
		if liveBytes == 0 {
			continue
		}
		if holder := s.segmentTable[segmentIndex].Load(); holder == nil || holder.size < liveBytes || holder.isDiscarded(endAddress) {
			return fmt.Errorf("%w: the segment *-%05d.*, with %d live bytes, is missing or truncated", storage.ErrCorrupt, segmentIndex, liveBytes)
		}
	}
	if err = s.truncateLog(endAddress); err == nil && len(purgeRecords) > 0 {
		_, err = s.appendRecords(purgeRecords)
	}
	return err
}

// createStore writes the first checkpoint, which precedes every other file.
func (s *Store) createStore(names []string) error {
	for _, name := range names {
		parsed, isSegment := parseSegmentName(name)
		if isSegment || s.options.isSalvaging || name == syncMarkName || name == parsed.getHintName() || isRedundantFile(name) || strings.HasSuffix(name, stagingSuffix) {
			return fmt.Errorf("%w: the file %s is missing", storage.ErrCorrupt, s.options.getCheckpointName())
		}
		if !strings.HasSuffix(name, disk.TemporarySuffix) && name != "lost+found" && name != retainedName {
			return fmt.Errorf("the directory holds %s, which is not a file of this storage engine", name)
		}
	}
	var hashKey [16]byte
	_, _ = rand.Read(hashKey[:]) // It never fails.
	s.hashKey = [2]uint64{binary.LittleEndian.Uint64(hashKey[:]), binary.LittleEndian.Uint64(hashKey[8:])}
	return s.writeCheckpoint(1)
}

// openSyncMark returns an address up to which the log is known to have been durable.
func (s *Store) openSyncMark() (markAddress uint64, err error) {
	s.syncMarkFile, err = s.fileSystem.OpenFile(s.getPath(syncMarkName), os.O_CREATE)
	if err != nil {
		return 0, err
	}
	mark, err := (&record.Reader{File: s.syncMarkFile, ChunkBytes: disk.BlockBytes}).ReadAfterOwner()
	if err == nil {
		err = mark.DecodeIntegers(record.SyncMarkKind, &markAddress)
	} else if errors.Is(err, record.ErrInvalidRecord) { // The last write of the mark may be torn.
		err = nil
	} else if errors.Is(err, syscall.EIO) {
		err = s.syncMarkFile.Truncate(0)
	}
	return markAddress, err
}

// openSegments opens the segments in the order of their numbers, so the newest one of a segment index takes it.
func (s *Store) openSegments(names []string) error {
	for _, name := range names {
		if parsed, isSegment := parseSegmentName(name); isSegment {
			if err := s.openSegment(parsed, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// rewriteLog makes the log after syncedAddress durable before replay reads it, since its last sync may have failed.
func (s *Store) rewriteLog(syncedAddress record.LogAddress) error {
	for _, written := range s.getSegmentsFrom(s.firstReplayedNumber) {
		offset := int64(max(syncedAddress, written.getAddress(0)) - written.getAddress(0))
		if offset >= written.size {
			continue
		}
		if err := s.repairTail(written, offset); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) repairTail(written *segment, syncedOffset int64) error {
	size, err := disk.RepairTail(written.file, syncedOffset)
	if err == nil {
		written.size, s.segmentBytes = size, s.segmentBytes-written.size+size
	}
	return err
}

// isDiscarded reports whether the segment is a part of the log that follows endAddress.
func (g *segment) isDiscarded(endAddress record.LogAddress) bool {
	return !g.isCold && g.getAddress(0) >= endAddress
}

// truncateLog durably removes everything after endAddress, and the segments whose deletion a crash has undone.
func (s *Store) truncateLog(endAddress record.LogAddress) error {
	for _, opened := range slices.Concat(s.segments, s.coldSegments) {
		if opened.isDiscarded(endAddress) || s.segmentTable[opened.segmentIndex].Load() != opened {
			if err := s.deleteSegment(opened); err != nil {
				return err
			}
		}
	}
	s.hintedNumber = min(s.hintedNumber, max(endAddress.GetNumber(), 1)-1) // The last segment is active again.
	if err := s.removeHints(s.lastDamagedNumber, func(number uint64) bool { return number > s.hintedNumber }); err != nil {
		return err
	}
	if err := s.fileSystem.SyncDirectory(s.directory); err != nil {
		return err
	}
	if len(s.segments) == 0 {
		s.lastSegmentNumber = s.firstReplayedNumber - 1
		if err := s.startSegment(); err != nil {
			return err
		}
	} else if active, tornBytes := s.getActiveSegment(), int64(s.getEndAddress()-endAddress); tornBytes > 0 {
		active.size, s.segmentBytes = active.size-tornBytes, s.segmentBytes-tornBytes
		if err := active.file.Truncate(active.size); err != nil {
			return err
		}
	}
	for _, written := range s.segments { // rewriteLog has left no backlog.
		written.writeback = writebackWindow{written.size, written.size}
	}
	s.backlogBytes.Store(0)
	return s.Sync()
}
