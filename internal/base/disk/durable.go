package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"
)

const (
	// TemporarySuffix ends the name of a file that is not published yet.
	TemporarySuffix = ".tmp"
	// PrivateFileMode gives access to the owner only.
	PrivateFileMode fs.FileMode = 0o600
	// PrivateDirectoryMode gives access to the owner only.
	PrivateDirectoryMode fs.FileMode = 0o700
)

// CreateDirectory durably creates path and its missing parents.
func CreateDirectory(fileSystem FileSystem, path string, mode fs.FileMode) error {
	parent := filepath.Dir(filepath.Clean(path))
	err := fileSystem.MakeDirectory(path, mode)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := CreateDirectory(fileSystem, parent, mode); err != nil {
			return err
		}
		err = fileSystem.MakeDirectory(path, mode)
	}
	isExisting := errors.Is(err, fs.ErrExist)
	if err != nil && !isExisting {
		return err
	}
	// An earlier call may have been killed before this sync, but not under a parent that does not permit the sync.
	err = fileSystem.SyncDirectory(parent)
	if isExisting && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)) {
		return nil
	}
	return err
}

// PublishFile makes file, which is open at temporaryPath, durable and then atomically and durably renames it to
// path in the same directory. The file stays open.
func PublishFile(fileSystem FileSystem, file File, temporaryPath, path string) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// ReplaceFile durably replaces the file at path. A reader, also after a power loss, sees either the old or the
// new content in full. Concurrent calls use different temporary files.
func ReplaceFile(fileSystem FileSystem, path string, content []byte, mode fs.FileMode) error {
	temporaryPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"."+rand.Text()+TemporarySuffix)
	file, err := fileSystem.OpenFile(temporaryPath, os.O_CREATE)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = file.WriteAt(content, 0)
	err = errors.Join(err, file.Chmod(mode))
	if err == nil {
		err = PublishFile(fileSystem, file, temporaryPath, path)
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), RemoveFile(fileSystem, temporaryPath))
	}
	return nil
}

// RemoveFile durably removes the file at path, if it exists.
func RemoveFile(fileSystem FileSystem, path string) error {
	err := fileSystem.Remove(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// IsWritebackError reports whether the error of a file's first sync may be that of an earlier process's writeback.
// A full thin pool, and a quota that is checked at writeback, do not report EIO.
func IsWritebackError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// RepairTail makes durable whatever later reads return, for a file that an earlier process synced up to syncedOffset.
// It returns the size of the file, which it truncates where the unsynced part is unreadable.
//
// A sync alone is not enough: after a failed writeback Linux reports the error once, marks the pages clean and keeps
// their content. Eviction reveals what the disk has, and the rewrite covers pages that the kernel did not evict.
// ext4 fails every read of the evicted pages, until they are truncated.
func RepairTail(file File, syncedOffset int64) (size int64, _ error) {
	if err := file.SyncData(); err != nil && !IsWritebackError(err) {
		return 0, err
	}
	file.Advise(Evict, 0, 0)            // A partial range would leave the pages that cross its ends.
	file.Advise(DisableReadahead, 0, 0) // Otherwise one unreadable page fails the adjacent pages too.
	size, err := file.GetSize()
	buffer := make([]byte, min(max(size-syncedOffset, 0), 1<<20))
	for offset := syncedOffset; offset < size && err == nil; offset += int64(len(buffer)) {
		readBytes, readErr := file.ReadAt(buffer[:min(int64(len(buffer)), size-offset)], offset)
		if errors.Is(readErr, syscall.EIO) {
			size = offset + int64(readBytes)
			readErr = file.Truncate(size)
		}
		_, err = file.WriteAt(buffer[:readBytes], offset)
		err = errors.Join(readErr, err)
	}
	if err != nil {
		return 0, err
	}
	return size, file.SyncData()
}

// ReadFile returns the content of the file at path.
func ReadFile(fileSystem FileSystem, path string) ([]byte, error) {
	return ReadPrefix(fileSystem, path, math.MaxInt64)
}

// ReadPrefix returns at most maxBytes from the start of the file at path. With a read error it returns the bytes before it.
func ReadPrefix(fileSystem FileSystem, path string, maxBytes int64) ([]byte, error) {
	file, err := fileSystem.OpenFile(path, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	content := make([]byte, min(size, maxBytes))
	readBytes, err := io.ReadFull(io.NewSectionReader(file, 0, size), content)
	return content[:readBytes], err
}
