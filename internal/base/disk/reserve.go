package disk

import (
	"errors"
	"os"
	"sync"
	"syscall"
)

// reserveStepBytes is the unit of the reserve's growth, and what a release adds for the file system's own blocks.
const reserveStepBytes = 256 << 10

// Reserve is a file without content whose blocks no other program can take. The zero value has no file, and releases nothing.
// It is safe for concurrent use.
type Reserve struct {
	mutex                       sync.Mutex
	file                        *os.File
	allocatedBytes, targetBytes int64
}

// OpenFile creates the file at path, or keeps the blocks of an existing one.
func (r *Reserve) OpenFile(path string) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, PrivateFileMode); err != nil {
		return err
	}
	return r.measureFile()
}

// Close keeps the blocks for the next process.
func (r *Reserve) Close() error { return r.file.Close() }

// measureFile empties a sparse file, such as a copy: its truncation would free less than its size.
func (r *Reserve) measureFile() error {
	const blockBytes = 512
	info, err := r.file.Stat()
	if err != nil {
		return err
	}
	if r.allocatedBytes = info.Size(); info.Sys().(*syscall.Stat_t).Blocks*blockBytes < info.Size() {
		return r.truncateFile(0)
	}
	return nil
}

func (r *Reserve) truncateFile(size int64) error {
	err := r.file.Truncate(size)
	if err == nil {
		r.allocatedBytes = size
	}
	return err
}

// SetSize brings the file as close to targetBytes as the free space allows.
func (r *Reserve) SetSize(targetBytes int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.targetBytes = targetBytes; r.allocatedBytes > targetBytes {
		return r.truncateFile(targetBytes)
	}
	return r.growFile()
}

func (r *Reserve) growFile() error {
	if r.allocatedBytes >= r.targetBytes {
		return nil
	}
	space, err := OS{}.GetSpace(r.file.Name())
	addedBytes := min(r.targetBytes-r.allocatedBytes, space.AvailableBytes/reserveStepBytes*reserveStepBytes-reserveStepBytes)
	if err != nil || addedBytes <= 0 {
		return err
	}
	if err = allocateBlocks(r.file, r.allocatedBytes, addedBytes); err == nil {
		return r.measureFile()
	} else if errors.Is(err, syscall.ENOSPC) { // Another writer was faster.
		err = nil
	}
	return errors.Join(err, r.truncateFile(r.allocatedBytes))
}

// retryWithReserve releases blocks until operation, which needs byteCount bytes, succeeds or none is left.
// It releases little at a time, because the program that has filled the disk takes any excess.
func (r *Reserve) retryWithReserve(_ string, byteCount int64, operation func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) || r.allocatedBytes == 0 || r.truncateFile(max(r.allocatedBytes-byteCount-reserveStepBytes, 0)) != nil {
			return err
		}
	}
}

// WrapFileSystem returns a file system for which the reserve is available space.
func (r *Reserve) WrapFileSystem(fileSystem FileSystem) FileSystem {
	return reservedFileSystem{retryingFileSystem{fileSystem, r.retryWithReserve}, r}
}

type reservedFileSystem struct {
	FileSystem
	reserve *Reserve
}

func (f reservedFileSystem) GetSpace(path string) (Space, error) {
	f.reserve.mutex.Lock()
	defer f.reserve.mutex.Unlock()
	space, err := f.FileSystem.GetSpace(path)
	space.AvailableBytes += f.reserve.allocatedBytes
	return space, err
}

// Remove returns the freed blocks to the reserve, before another program takes them.
func (f reservedFileSystem) Remove(path string) error {
	err := f.FileSystem.Remove(path)
	f.reserve.mutex.Lock()
	defer f.reserve.mutex.Unlock()
	_ = f.reserve.growFile() // The next SetSize reports a lasting error.
	return err
}
