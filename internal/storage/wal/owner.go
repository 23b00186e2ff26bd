package wal

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
)

// CheckOwner returns the error that wraps storage.ErrForeign, if Open would return one. It modifies nothing, and
// leaves the report of damage to Open.
func CheckOwner(directory, runtimeDirectory string, options Options) error {
	return newLog(directory, runtimeDirectory, options).checkOwner()
}

// checkOwner also sets the instance ID: that of the existing segments, or a new one.
func (l *Log) checkOwner() error {
	numbers, err := l.listSegments()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	check := storage.InstanceCheck{Ownership: l.ownership, InstanceID: generateID()}
	salts := map[uint64]uint64{}
	for _, number := range numbers {
		path := l.getSegmentPath(number)
		data, err := disk.ReadPrefix(l.fileSystem, path, segmentHeaderBytes)
		if err != nil {
			return err
		}
		header, err := decodeSegmentHeader(path, data)
		switch {
		case errors.Is(err, storage.ErrCorrupt):
			continue
		case err == nil && header.version > 1:
			err = check.CheckFile(path, header.owner)
		case err == nil && !l.ownership.AcceptsFormat1:
			err = l.ownership.NewFormat1Error(path)
		}
		if err != nil {
			return err
		}
		if salt, hasPrevious := salts[number-1]; hasPrevious && header.version > 1 && salt != header.previousSalt {
			return fmt.Errorf("%w: %s does not continue %s: they come from different copies of the log of %v",
				storage.ErrForeign, path, l.getSegmentPath(number-1), l.ownership.Owner)
		}
		salts[number] = header.salt
	}
	l.ownership.Owner.InstanceID = check.InstanceID
	// An empty log trusts no counter, so it may take over the runtime directory of a deleted node.
	stored, err := l.readCounter()
	if err != nil || len(numbers) == 0 || stored.version < 2 {
		return err
	}
	if err := l.ownership.CheckNodeFile(l.counterPath, stored.owner); err != nil {
		return fmt.Errorf("%w; give each node its own runtime directory, or delete the file if its owner no longer runs here", err)
	}
	return nil
}
