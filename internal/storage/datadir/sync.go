package datadir

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/leasekv/leasekv/internal/base/disk"
)

// syncFiles makes the node's existing files durable. Those of a copied directory may be in the page cache only, and the
// log and the store sync only the files that they append to. loadIdentity syncs the entries of d.path.
func (d *Directory) syncFiles() error {
	fileSystem := d.options.FileSystem
	names := []string{identityFileName, configurationFileName, settingsFileName}
	for _, subdirectory := range []string{LogName, StoreName} {
		childNames, err := fileSystem.ListDirectory(d.GetPath(subdirectory))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if err := fileSystem.SyncDirectory(d.GetPath(subdirectory)); err != nil {
			return err
		}
		for _, name := range childNames {
			names = append(names, filepath.Join(subdirectory, name))
		}
	}
	for _, name := range names {
		// A name that cannot be opened is a directory, a file that the node does not need, or one whose reader reports the error.
		if file, openErr := fileSystem.OpenFile(d.GetPath(name), 0); openErr == nil {
			if err := errors.Join(syncOrEvictFile(file), file.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}

// syncOrEvictFile evicts the pages of file after a failed sync, so that its reader checks what the disk has. As in
// disk.RepairTail, a failed writeback is no error, because it may concern only bytes that no process has acknowledged.
func syncOrEvictFile(file disk.File) error {
	err := file.SyncData()
	if err != nil {
		file.Advise(disk.Evict, 0, 0)
	}
	if disk.IsWritebackError(err) {
		return nil
	}
	return err
}
