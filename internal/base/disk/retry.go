package disk

import (
	"errors"
	"io/fs"
	"syscall"
)

// retryingFileSystem passes the operations that fail with ENOSPC to retryOperation. It never repeats a sync, whose pages the
// kernel may have dropped.
type retryingFileSystem struct {
	FileSystem
	retryOperation func(path string, byteCount int64, operation func() error) error
}

type retryingFile struct {
	File
	fileSystem retryingFileSystem
	path       string
}

// NewWaitingFileSystem repeats the operations that fail with ENOSPC, up to the second consecutive error that the available space does not explain.
// waitForSpace returns once path has free space for byteCount bytes, and reports whether it had to wait.
func NewWaitingFileSystem(fileSystem FileSystem, waitForSpace func(path string, byteCount int64) (hasWaited bool)) FileSystem {
	return retryingFileSystem{fileSystem, func(path string, byteCount int64, operation func() error) error {
		for {
			hasWaited := waitForSpace(path, byteCount)
			if err := operation(); !errors.Is(err, syscall.ENOSPC) || !hasWaited && !waitForSpace(path, byteCount) {
				return err
			}
		}
	}}
}

func (f retryingFileSystem) runOperation(path string, byteCount int64, operation func() error) error {
	if err := operation(); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return f.retryOperation(path, byteCount, operation)
}

func (f retryingFileSystem) OpenFile(path string, flags int) (File, error) {
	opened := retryingFile{fileSystem: f, path: path}
	err := f.runOperation(path, 0, func() (err error) {
		opened.File, err = f.FileSystem.OpenFile(path, flags)
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (f retryingFileSystem) MakeDirectory(path string, mode fs.FileMode) error {
	return f.runOperation(path, 0, func() error { return f.FileSystem.MakeDirectory(path, mode) })
}

func (f retryingFileSystem) Rename(oldPath, newPath string) error {
	return f.runOperation(newPath, 0, func() error { return f.FileSystem.Rename(oldPath, newPath) })
}

// WriteAt allocates no closure unless the write fails.
func (f retryingFile) WriteAt(data []byte, offset int64) (int, error) {
	if byteCount, err := f.File.WriteAt(data, offset); !errors.Is(err, syscall.ENOSPC) {
		return byteCount, err
	}
	var byteCount int
	err := f.fileSystem.retryOperation(f.path, int64(len(data)), func() (err error) {
		byteCount, err = f.File.WriteAt(data, offset)
		return err
	})
	return byteCount, err
}
