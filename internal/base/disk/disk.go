// Package disk is the file system as leasekv uses it for durable files. Tests replace it with one that loses unsynced
// writes and injects errors.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// FileSystem creates files that are accessible to the owner only.
type FileSystem interface {
	// OpenFile opens path for reading and writing. flags is a combination of os.O_CREATE and os.O_TRUNC.
	OpenFile(path string, flags int) (File, error)
	// ListDirectory returns the names in the directory at path, in ascending order.
	ListDirectory(path string) ([]string, error)
	// MakeDirectory creates one directory, whose parent exists.
	MakeDirectory(path string, mode fs.FileMode) error
	// SyncDirectory makes the entries of the directory at path durable.
	SyncDirectory(path string) error
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// GetSpace describes the file system of path.
	GetSpace(path string) (Space, error)
}

// Space is the size of a file system, and the part that an unprivileged process can still allocate.
type Space struct{ TotalBytes, AvailableBytes int64 }

// File is safe for concurrent use. After Close, its methods return an error that wraps fs.ErrClosed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// ReadCached fills buffer if that needs no wait for the disk. It holds the processor meanwhile, so buffer must be small.
	// Without ExpectCachedReads it may start a disk read, and wait for room in the device's queue. ReadAt reports any error.
	ReadCached(buffer []byte, offset int64) CacheResult
	GetSize() (int64, error)
	Truncate(size int64) error
	// IsLastReference reports whether the file is known to have no hard link, and no other open descriptor in any process.
	IsLastReference() bool
	Chmod(mode fs.FileMode) error
	// WriteBack waits until the disk has received the range, without making it durable. Its error is that of a failed
	// sync, and no later sync reports it again.
	WriteBack(offset, length int64) error
	// SyncData makes the content and the size durable.
	SyncData() error
	// Sync is SyncData, and also makes the mode durable.
	Sync() error
	// Advise passes a hint about a byte range to the page cache. A length of zero extends to the end of the file.
	Advise(advice Advice, offset, length int64)
}

// CacheResult is the result of File.ReadCached.
type CacheResult uint8

const (
	// NotRead means an error, the end of the file, or a file system that cannot read without waiting.
	NotRead CacheResult = iota
	// Pending means that a part of the range has yet to come from the disk.
	Pending
	// Filled means that the whole range was in the page cache.
	Filled
)

// Advice is a hint, which the kernel may ignore.
type Advice uint8

const (
	// DisableReadahead announces random reads of the whole file.
	DisableReadahead Advice = iota
	// Prefetch starts reading the range. It waits for room in the device's queue.
	Prefetch
	// StartWriteback starts writing the dirty pages of the range.
	StartWriteback
	// Evict drops the clean pages of the range.
	Evict
	// OmitAccessTime keeps reads from updating the inode, for which they may wait for the file system's journal.
	OmitAccessTime
	// BypassCache makes reads of the whole file skip the page cache. Their offsets, lengths and buffers must then be aligned to BlockBytes.
	BypassCache
	// ExpectCachedReads keeps ReadCached of the first length bytes from the device. It is given once, before any concurrent use of the file.
	ExpectCachedReads
)

// BlockBytes is a multiple of the logical block size of a disk.
const BlockBytes = 4096

// NewAlignedBuffer returns size bytes at a multiple of BlockBytes.
func NewAlignedBuffer(size int) []byte {
	buffer := make([]byte, size+BlockBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%BlockBytes:][:size]
}

// OS is the file system of the operating system.
type OS struct{}

type osFile struct {
	*os.File
	// ExpectCachedReads sets one of these. probedMapping is never accessed, and tells which pages are resident.
	usesCachestat bool
	probedMapping []byte
	isInMemory    bool // On tmpfs.
	isUnmapped    atomic.Bool
}

// OpenFile implements FileSystem.
func (OS) OpenFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return &osFile{File: file}, nil
}

// ListDirectory implements FileSystem.
func (OS) ListDirectory(path string) (names []string, err error) {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

// MakeDirectory implements FileSystem.
func (OS) MakeDirectory(path string, mode fs.FileMode) error { return os.Mkdir(path, mode) }

// SyncDirectory implements FileSystem.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Rename implements FileSystem.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FileSystem.
func (OS) Remove(path string) error { return os.Remove(path) }

// GetSpace implements FileSystem.
func (OS) GetSpace(path string) (Space, error) {
	var statistics syscall.Statfs_t
	if err := syscall.Statfs(path, &statistics); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	if statistics.Blocks == 0 { // A tmpfs without a size limit.
		return Space{TotalBytes: 1 << 50, AvailableBytes: 1 << 50}, nil
	}
	blockBytes := uint64(statistics.Bsize)
	return Space{TotalBytes: int64(statistics.Blocks * blockBytes), AvailableBytes: int64(statistics.Bavail * blockBytes)}, nil
}

func (f *osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// callWithDescriptor keeps a concurrent Close from releasing the descriptor during call.
func (f *osFile) callWithDescriptor(operation string, call func(descriptor int) error) (err error) {
	connection, err := f.SyscallConn()
	if err == nil && connection.Control(func(descriptor uintptr) { err = call(int(descriptor)) }) != nil {
		err = fs.ErrClosed
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: f.Name(), Err: err}
	}
	return nil
}
