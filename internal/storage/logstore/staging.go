package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/disk"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// A staging file has an owner record and then the staged updates of one range, encoded as in the log. It is a redo log: it is
// durable before its first update is applied, and is removed only after its last one is durable.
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
	if err := s.visitStagedUpdates(file, func(storage.Update) error { return nil }); err != nil {
		return fmt.Errorf("%s: %w", s.getStagingPath(rangeID), err)
	}
	if err := s.visitStagedUpdates(file, func(update storage.Update) error { return s.applyPaced(update) }); err != nil {
		return err
	}
	if err := s.Sync(); err != nil {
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

// visitStagedUpdates returns nil only if visit has accepted every update, up to the one with Applied.
func (s *Store) visitStagedUpdates(file disk.File, visit func(storage.Update) error) error {
	reader := &record.Reader{File: file}
	owner, err := reader.ReadRecord()
	if err == nil && (!owner.IsOwner() || storage.DecodeOwner(owner.GetBody()).InstanceID != s.getInstanceID()) {
		return errUnusableStagingFile
	}
	for update := (storage.Update{}); err == nil && update.Applied == (storage.Position{}); {
		if update, err = reader.ReadUpdate(); err != nil {
			break
		}
		if err := visit(update); err != nil {
			return err
		}
	}
	if errors.Is(err, storage.ErrCorrupt) {
		return errUnusableStagingFile
	}
	return err
}

// recoverStagingFiles finishes the commit that a crash has interrupted, and removes the staging files among names.
func (s *Store) recoverStagingFiles(names []string) error {
	for _, name := range names {
		if !strings.HasSuffix(name, stagingSuffix) {
			continue
		}
		if err := s.redoStagingFile(name); err != nil {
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
	states, err := s.LoadRanges()
	if err != nil {
		return err
	}
	var isInterrupted bool
	err = s.visitStagedUpdates(file, func(update storage.Update) error {
		if isInterrupted = isInterrupted || bytes.Equal(states[update.Range].Metadata, update.Metadata); !isInterrupted {
			return errUnusableStagingFile
		}
		_, err := s.appendUpdates([]storage.Update{update}) // No worker runs yet, so a delay would not help.
		return err
	})
	if err != nil && !errors.Is(err, errUnusableStagingFile) {
		return err
	}
	return s.Sync()
}
