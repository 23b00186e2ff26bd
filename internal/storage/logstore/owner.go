package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/dchest/siphash"
	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// maxConcurrentFileCount files are checked at a time. A store of 300 GB has 7,000.
const maxConcurrentFileCount = 16

// appendOwner appends the record that binds a file to this store.
func (s *Store) appendOwner(buffer []byte) []byte {
	start, owner := len(buffer), s.options.Ownership.Owner
	owner.InstanceID = s.getInstanceID()
	buffer = owner.AppendTo(record.BeginRecord(buffer, record.OwnerKind, 0))
	record.FinishRecord(buffer[start:])
	return buffer
}

// getInstanceID derives the ID from hashKey, which is random and constant, also in a store of format 1.
func (s *Store) getInstanceID() uint64 {
	return siphash.Hash(s.hashKey[0], s.hashKey[1], []byte("instance ID"))
}

// trimOwner returns the content of a file without its owner record, if it has one.
func trimOwner(content []byte) []byte {
	if first := record.Record(content[:min(len(content), record.OwnerRecordBytes)]); first.IsOwner() && first.IsValid() {
		return content[record.OwnerRecordBytes:]
	}
	return content
}

// ownerCheck is the state of CheckOwner.
type ownerCheck struct {
	storage.InstanceCheck
	// manifest is nil unless the checkpoint has format 2 and a valid start.
	manifest manifest
	reader   record.Reader
	options  Options
}

// CheckOwner verifies that the files in directory belong to one store of options.Ownership, and modifies nothing.
// A foreign file takes precedence over a damaged one, because the caller may discard a damaged store.
func CheckOwner(directory string, options Options) error {
	names, err := options.getFileSystem().ListDirectory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if index := slices.Index(names, options.getCheckpointName()); index > 0 {
		names[0], names[index] = names[index], names[0]
	}
	names = slices.DeleteFunc(names, func(name string) bool { // The store never reads these.
		_, isSegment := parseSegmentName(name)
		return !isSegment && !isRedundantFile(name) && name != options.getCheckpointName() && name != syncMarkName && name != damageReportName
	})
	check := ownerCheck{InstanceCheck: storage.InstanceCheck{Ownership: options.Ownership}, options: options}
	results := make([]error, len(names))
	var group errgroup.Group
	group.SetLimit(maxConcurrentFileCount)
	for index, name := range names {
		path := filepath.Join(directory, name)
		if check.manifest == nil {
			results[index] = check.checkPath(path)
			continue
		}
		independent := check // The checkpoint has set all state that files share.
		group.Go(func() error { results[index] = independent.checkPath(path); return nil })
	}
	_ = group.Wait() // results has the errors.
	var damage error
	for index, err := range results {
		if errors.Is(err, storage.ErrCorrupt) {
			damage = fmt.Errorf("%s: %w", filepath.Join(directory, names[index]), err)
		} else if err != nil {
			return err
		}
	}
	return damage
}

func (c *ownerCheck) checkPath(path string) error {
	file, err := c.options.getFileSystem().OpenFile(path, 0)
	if err != nil {
		return err
	}
	file.Advise(disk.DisableReadahead, 0, 0)
	c.reader = record.Reader{File: file, ChunkBytes: disk.BlockBytes}
	return errors.Join(c.checkContent(path, file), file.Close())
}

func (c *ownerCheck) checkContent(path string, file disk.File) error {
	name := filepath.Base(path)
	if name == c.options.getCheckpointName() {
		return c.checkCheckpoint(path)
	}
	if isRedundantFile(name) {
		return c.checkRedundantFile(path)
	}
	parsed, isSegment := parseSegmentName(name)
	listed, isListed := c.manifest[parsed.number]
	isListed, c.reader.ChunkBytes = isListed && isSegment, record.OwnerRecordBytes // The rest may be unsynced and unreadable.
	first, err := c.reader.ReadRecord()
	if err != nil && !errors.Is(err, record.ErrInvalidRecord) && (isListed || !errors.Is(err, syscall.EIO)) {
		return err
	}
	if first.IsOwner() {
		if err := c.CheckFile(path, storage.DecodeOwner(first.GetBody())); err != nil {
			return err
		}
	}
	if isListed {
		c.reader.ChunkBytes = sampleBytes
		return c.checkListedSegment(path, file, listed, first.IsOwner())
	}
	isTorn := first == nil && name != damageReportName // A damage report of format 1 is plain text.
	if c.manifest != nil && !first.IsOwner() && !isTorn {
		return c.Ownership.NewFormat1Error(path)
	}
	return nil
}

// checkRedundantFile ignores damage. The owner is one of the first two records.
func (c *ownerCheck) checkRedundantFile(path string) error {
	for range 2 {
		if next, _ := c.reader.ReadRecord(); next.IsOwner() {
			return c.CheckFile(path, storage.DecodeOwner(next.GetBody()))
		}
	}
	return nil
}

func (c *ownerCheck) checkCheckpoint(path string) error {
	header, err := readCheckpointHeader(&c.reader)
	switch {
	case err != nil:
		return err
	case header.version > 1:
		c.manifest = header.manifest
		return c.CheckFile(path, header.owner)
	case !c.Ownership.AcceptsFormat1:
		return c.Ownership.NewFormat1Error(path)
	}
	return nil
}

func (c *ownerCheck) checkListedSegment(path string, file disk.File, listed segmentSample, hasOwner bool) error {
	actual, err := sampleSegment(file, listed.size)
	if err != nil || actual == listed {
		return err
	}
	// The checksums of the records tell damage from different content.
	for err == nil && c.reader.Offset < listed.size {
		_, err = c.reader.ReadRecord()
	}
	if err != nil && !errors.Is(err, record.ErrInvalidRecord) {
		return err
	}
	size, err := file.GetSize()
	isDamaged := size == 0 || c.reader.Offset < min(size, listed.size)
	switch {
	case err != nil:
		return err
	case isDamaged && size >= listed.size && c.options.isSalvaging:
		return nil // The damage may cover the owner record.
	case hasOwner && size < listed.size, !hasOwner && isDamaged:
		return fmt.Errorf("offset %d: %w", c.reader.Offset, record.ErrInvalidRecord)
	case !hasOwner:
		return c.Ownership.NewFormat1Error(path)
	case isDamaged:
		return nil // The record may be garbage. Otherwise its first read reports the damage.
	}
	return fmt.Errorf("%w: %s and %s come from different copies of the store of %v", storage.ErrForeign, path, checkpointName, c.Ownership.Owner)
}

// migrateStore binds a store of format 1 to its owner. The new checkpoint is the commit point.
func (s *Store) migrateStore() error {
	if err := errors.Join(s.writeSyncMark(), s.syncMarkFile.SyncData()); err != nil {
		return err
	}
	// The manifest then covers every segment without an owner record up to its final size.
	if err := s.startSegment(); err != nil {
		return err
	}
	return s.writeCheckpoint(s.getActiveSegment().number)
}
