package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// A staging file has an owner record and then the staged updates of one range, encoded as in the log. It is a redo log: it is
// durable before its first update is applied, and is removed only after its last one is durable. Meanwhile it grows by sync marks,
// each with the offset up to which its updates are durable in the store. A redo starts there, and so needs no space for a further copy.
const stagingSuffix = ".staged"

type stagingFile struct {
	disk.File
	size      int64
	writeback writebackWindow
}

func (s *Store) getStagingPath(rangeID topology.RangeID) string {
	return s.getPath(fmt.Sprint(rangeID, stagingSuffix))
}

func affectsStaging(update storage.Update) bool { return update.IsStaged || update.DiscardsStaged }

// ReserveCommitSpace sets Usage.ReservedDiskBytes to what an Apply of updates writes for the staging files that it commits.
// The caller then waits for that space, because a commit cannot be abandoned. It must not run concurrently with Apply.
func (s *Store) ReserveCommitSpace(updates []storage.Update) {
	var reservedBytes int64
	for index := range updates {
		if update := &updates[index]; update.IsStaged && update.Applied != (storage.Position{}) {
			if reservedBytes == 0 {
				batchBytes, _ := validateSizes(updates) // Apply reports the error.
				reservedBytes = 2 * batchBytes
			}
			if file := s.stagingFiles[update.Range]; file != nil {
				reservedBytes += file.size
			}
		}
	}
	s.reservedBytes.Store(reservedBytes)
}

// stageUpdate is Apply for one valid update.
func (s *Store) stageUpdate(update storage.Update) error {
	if update.DiscardsStaged {
		if err := s.removeStagingFile(update.Range); err != nil {
			return err
		}
	}
	isLast := update.Applied != storage.Position{}
	if !update.IsStaged || isLast && s.stagingFiles[update.Range] == nil { // A single update is atomic.
		return s.applyPaced(update)
	}
	if err := s.appendStagedUpdate(&update); err != nil || !isLast {
		return err
	}
	return s.commitStagingFile(update.Range)
}

func (s *Store) appendStagedUpdate(update *storage.Update) error {
	var buffer []byte
	if s.stagingFiles[update.Range] == nil {
		file, err := s.fileSystem.OpenFile(s.getStagingPath(update.Range), os.O_CREATE|os.O_TRUNC)
		if err != nil {
			return err
		}
		s.stagingFiles[update.Range], buffer = &stagingFile{File: file}, s.appendOwner(nil)
	}
	file, header := s.stagingFiles[update.Range], newUpdateHeader(update)
	header.WriteCount = uint32(len(update.Writes))
	buffer = header.AppendTo(buffer)
	for index := range update.Writes {
		buffer = record.AppendWrite(buffer, update.Range, &update.Writes[index])
	}
	if _, err := file.WriteAt(buffer, file.size); err != nil {
		return err
	}
	file.size += int64(len(buffer))
	return file.writeback.advanceTo(file, alignToUnit(file.size))
}

// commitStagingFile changes the range only after the file is durable and has been read back.
func (s *Store) commitStagingFile(rangeID topology.RangeID) error {
	file := s.stagingFiles[rangeID]
	if err := errors.Join(file.SyncData(), s.fileSystem.SyncDirectory(s.directory)); err != nil {
		return err
	}
	progress, err := s.readStagingProgress(file)
	if err != nil {
		return fmt.Errorf("%s: %w", s.getStagingPath(rangeID), err)
	}
	if err := s.applyStagedUpdates(file, progress, s.applyPaced); err != nil {
		return err
	}
	return errors.Join(s.removeStagingFile(rangeID), s.fileSystem.SyncDirectory(s.directory))
}

func (s *Store) removeStagingFile(rangeID topology.RangeID) error {
	file := s.stagingFiles[rangeID]
	if file == nil {
		return nil
	}
	delete(s.stagingFiles, rangeID)
	return errors.Join(file.Close(), s.fileSystem.Remove(s.getStagingPath(rangeID)))
}

// errUnusableStagingFile does not wrap storage.ErrCorrupt, because the rest of the store is intact.
var errUnusableStagingFile = errors.New("the staging file is incomplete, damaged or obsolete")

// stagingProgress describes a complete staging file.
type stagingProgress struct {
	firstUpdate storage.Update
	// The updates before appliedOffset are durable in the store. The valid sync marks lie between the other two offsets.
	appliedOffset, updatesEndOffset, marksEndOffset int64
}

// readStagingProgress validates every update of the file, up to the one with Applied.
func (s *Store) readStagingProgress(file disk.File) (progress stagingProgress, _ error) {
	fileBytes, err := file.GetSize()
	if err != nil {
		return progress, err
	}
	reader := &record.Reader{File: file, ChunkBytes: record.GetChunkBytes(fileBytes)}
	owner, err := reader.ReadRecord()
	if err == nil && (!owner.IsOwner() || storage.DecodeOwner(owner.GetBody()).InstanceID != s.getInstanceID()) {
		return progress, errUnusableStagingFile
	}
	appliedOffset := uint64(reader.Offset)
	if err == nil {
		progress.firstUpdate, err = reader.ReadUpdate()
	}
	for update := progress.firstUpdate; err == nil && update.Applied == (storage.Position{}); {
		update, err = reader.ReadUpdate()
	}
	if errors.Is(err, storage.ErrCorrupt) {
		return progress, errUnusableStagingFile
	}
	for progress.updatesEndOffset = reader.Offset; err == nil; {
		progress.appliedOffset, progress.marksEndOffset = int64(appliedOffset), reader.Offset
		var mark record.Record
		if mark, err = reader.ReadRecord(); err == nil {
			err = mark.DecodeIntegers(record.SyncMarkKind, &appliedOffset)
		}
	}
	if errors.Is(err, storage.ErrCorrupt) { // The end of the file, or a torn mark.
		err = nil
	}
	return progress, err
}

// applyStagedUpdates makes the updates from progress.appliedOffset on durable.
func (s *Store) applyStagedUpdates(file disk.File, progress stagingProgress, applyUpdates func(...storage.Update) error) error {
	// A crash leaves about this much garbage, a quarter of the space at which the node pauses.
	markIntervalBytes := s.options.DiskReserveBytes / 32
	reader := &record.Reader{File: file, Offset: progress.appliedOffset, ChunkBytes: record.GetChunkBytes(progress.updatesEndOffset)}
	for reader.Offset < progress.updatesEndOffset {
		offset := reader.Offset
		if offset-progress.appliedOffset > markIntervalBytes {
			if err := s.appendStagingMark(file, &progress, offset); err != nil {
				return err
			}
		}
		update, err := reader.ReadUpdate()
		if err == nil {
			err = applyUpdates(update)
		}
		if err != nil {
			return err
		}
		s.reservedBytes.Store(max(s.reservedBytes.Load()-(reader.Offset-offset), 0))
	}
	return s.Sync()
}

func (s *Store) appendStagingMark(file disk.File, progress *stagingProgress, appliedOffset int64) error {
	if err := s.Sync(); err != nil {
		return err
	}
	byteCount, err := file.WriteAt(record.AppendIntegerRecord(nil, record.SyncMarkKind, uint64(appliedOffset)), progress.marksEndOffset)
	progress.appliedOffset, progress.marksEndOffset = appliedOffset, progress.marksEndOffset+int64(byteCount)
	return errors.Join(err, file.SyncData())
}

// recoverStagingFiles finishes the commit that a crash has interrupted, and removes the staging files among names.
func (s *Store) recoverStagingFiles(names []string) error {
	for _, name := range names {
		if !strings.HasSuffix(name, stagingSuffix) {
			continue
		}
		if err := s.redoStagingFile(name); err != nil && !errors.Is(err, errUnusableStagingFile) {
			return fmt.Errorf("apply %s: %w", name, err)
		}
		if err := errors.Join(s.fileSystem.Remove(s.getPath(name)), s.fileSystem.SyncDirectory(s.directory)); err != nil {
			return err
		}
	}
	return nil
}

// redoStagingFile applies the file if its range has the metadata of the first update, and so lacks the last.
// A damaged file leaves the range with that metadata.
func (s *Store) redoStagingFile(name string) error {
	file, err := s.fileSystem.OpenFile(s.getPath(name), 0)
	if err != nil {
		return err
	}
	defer file.Close()
	progress, err := s.readStagingProgress(file)
	if err != nil {
		return err
	}
	states, err := s.LoadRanges()
	if err != nil {
		return err
	}
	if !bytes.Equal(states[progress.firstUpdate.Range].Metadata, progress.firstUpdate.Metadata) {
		return s.Sync()
	}
	// The commit had this space, so another process has taken it.
	if missingBytes := progress.updatesEndOffset - progress.appliedOffset - s.refreshAvailableBytes(); missingBytes > 0 {
		return fmt.Errorf("the rest of the snapshot needs at least %d more bytes of disk space: %w", missingBytes, syscall.ENOSPC)
	}
	return s.applyStagedUpdates(file, progress, func(updates ...storage.Update) error {
		_, err := s.appendUpdates(updates) // No worker runs yet, so a delay would not help.
		return err
	})
}
