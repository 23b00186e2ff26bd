package disk

import (
	"errors"
	"syscall"
)

// RetryingFileSystem repeats the creations and writes that fail with ENOSPC. It never repeats a sync, whose pages the
// kernel may have dropped.
type RetryingFileSystem struct {
	FileSystem
	// WaitForSpace returns once path has free space for byteCount bytes, and reports whether it had to wait.
	WaitForSpace func(path string, byteCount int64) (hasWaited bool)
}

type retryingFile struct {
	File
	fileSystem RetryingFileSystem
	path       string
}

// retryWhileFull fails at the second consecutive error that the available space does not explain.
func (f RetryingFileSystem) retryWhileFull(path string, byteCount int64, operation func() error) error {
	for hasWaited := true; ; hasWaited = f.WaitForSpace(path, byteCount) {
		if err := operation(); !errors.Is(err, syscall.ENOSPC) || !hasWaited {
			return err
		}
	}
}

// OpenFile implements FileSystem.
func (f RetryingFileSystem) OpenFile(path string, flags int) (File, error) {
	opened := retryingFile{fileSystem: f, path: path}
	err := f.retryWhileFull(path, 0, func() (err error) {
		opened.File, err = f.FileSystem.OpenFile(path, flags)
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (f retryingFile) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.fileSystem.retryWhileFull(f.path, int64(len(data)), func() (err error) {
		byteCount, err = f.File.WriteAt(data, offset)
		return err
	})
	return byteCount, err
}
