package storagetest

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/leasekv/leasekv/internal/base/disk"
)

// sectorBytes is the unit in which a crash keeps or loses unsynced data. It is small, so that records are torn.
const sectorBytes = 64

// FileSystem is a disk.FileSystem in memory that simulates power loss and injects errors. Paths are absolute.
type FileSystem struct {
	// BeforeChange, unless nil, is called before each operation that changes or syncs something. An error that it
	// returns fails the operation; a write then stores half of its bytes. It may call Crash.
	BeforeChange func(operation, path string) error
	// A failed sync marks the unsynced sectors clean, as Linux does: reads return them, and no later sync stores them.
	// That lasts until disk.Evict or, if IgnoresEviction is set, until they are written again.
	IgnoresEviction bool
	// FailsEvictedReads makes the sectors that a failed sync was to append unreadable after disk.Evict, as ext4 does.
	FailsEvictedReads bool
	// AvailableBytes is what GetSpace reports. It limits no write.
	AvailableBytes int64

	mutex           sync.Mutex
	current, synced map[string]*inode
}

type inode struct {
	current, synced []byte
	// failedSectors has the offsets of the sectors that a failed sync has marked clean.
	failedSectors map[int]bool
	// Reads fail from readableBytes on, until a truncation, if hasUnreadableEnd is set.
	readableBytes    int
	hasUnreadableEnd bool
}

func getSector(content []byte, offset int) []byte {
	return content[min(offset, len(content)):min(offset+sectorBytes, len(content))]
}

func (n *inode) failUnsyncedSectors() {
	n.failedSectors, n.readableBytes = map[int]bool{}, len(n.synced)
	for offset := 0; offset < len(n.current); offset += sectorBytes {
		if !slices.Equal(getSector(n.current, offset), getSector(n.synced, offset)) {
			n.failedSectors[offset] = true
		}
	}
}

// getContentAfterSync returns a copy of current in which the failed sectors have the content of the disk.
func (n *inode) getContentAfterSync() []byte {
	content := slices.Clone(n.current)
	for offset := range n.failedSectors {
		clear(getSector(content, offset))
		copy(getSector(content, offset), getSector(n.synced, offset))
	}
	return content
}

// NewFileSystem returns a file system with an empty root directory.
func NewFileSystem() *FileSystem {
	root := &inode{}
	return &FileSystem{AvailableBytes: 1 << 40, current: map[string]*inode{"/": root}, synced: map[string]*inode{"/": root}}
}

// FailSync sets BeforeChange so that the sync of a file with that count, starting at 1, fails with EIO.
func (f *FileSystem) FailSync(failedCount int) {
	syncCount := 0
	f.BeforeChange = func(operation, _ string) error {
		if operation != "sync" {
			return nil
		}
		syncCount++
		if syncCount == failedCount {
			return syscall.EIO
		}
		return nil
	}
}

// Crash returns the state after a power loss. Each unsynced directory entry, file size and sector survives
// independently, with a probability that is drawn for the call. The receiver is unchanged.
func (f *FileSystem) Crash(random *rand.Rand) *FileSystem {
	probability := []float64{0, 0.5, 0.9, 0.99, 1}[random.IntN(5)]
	return f.copyState(func() bool { return random.Float64() < probability })
}

// DiscardUnsynced returns the state after a power loss that nothing unsynced survives. The receiver is unchanged.
func (f *FileSystem) DiscardUnsynced() *FileSystem { return f.copyState(func() bool { return false }) }

// Clone returns an independent copy in which everything but the sectors of a failed sync is durable.
func (f *FileSystem) Clone() *FileSystem { return f.copyState(func() bool { return true }) }

func (f *FileSystem) copyState(isKept func() bool) *FileSystem {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	paths := maps.Clone(f.synced)
	maps.Copy(paths, f.current)
	crashed := NewFileSystem()
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		source := f.synced[path]
		if isKept() {
			source = f.current[path]
		}
		if source == nil || crashed.current[filepath.Dir(path)] == nil {
			continue
		}
		content := slices.Clone(source.synced)
		if isKept() {
			content = resizeContent(content, len(source.current))
		}
		isSynced := bytes.Equal(source.current, source.synced)
		for offset, size := 0, min(len(content), len(source.current)); offset < size; offset += sectorBytes {
			if isKept() && !isSynced && !source.failedSectors[offset] {
				copy(content[offset:], source.current[offset:min(offset+sectorBytes, size)])
			}
		}
		crashed.current[path] = &inode{current: content, synced: slices.Clone(content)}
	}
	crashed.synced = maps.Clone(crashed.current)
	return crashed
}

func resizeContent(content []byte, size int) []byte {
	return append(content, make([]byte, max(0, size-len(content)))...)[:size]
}

func newPathError(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: path, Err: err}
}

func (f *FileSystem) runLocked(operation, path string, run func() error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return newPathError(operation, path, run())
}

func (f *FileSystem) runChange(operation, path string, run func() error) error {
	if f.BeforeChange != nil {
		if err := f.BeforeChange(operation, path); err != nil {
			return newPathError(operation, path, err)
		}
	}
	return f.runLocked(operation, path, run)
}

func (f *FileSystem) createInode(path string) error {
	if f.current[path] != nil {
		return fs.ErrExist
	}
	if f.current[filepath.Dir(path)] == nil {
		return fs.ErrNotExist
	}
	f.current[path] = &inode{}
	return nil
}

// OpenFile implements disk.FileSystem.
func (f *FileSystem) OpenFile(path string, flags int) (disk.File, error) {
	opened, run := &file{fileSystem: f, path: path}, f.runLocked
	if flags != 0 {
		run = f.runChange
	}
	err := run("open", path, func() error {
		if f.current[path] == nil && (flags&os.O_CREATE == 0 || f.createInode(path) != nil) {
			return fs.ErrNotExist
		}
		if opened.inode = f.current[path]; flags&os.O_TRUNC != 0 {
			opened.inode.current, opened.inode.failedSectors, opened.inode.hasUnreadableEnd = nil, nil, false
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// ListDirectory implements disk.FileSystem.
func (f *FileSystem) ListDirectory(path string) (names []string, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for child := range f.current {
		if filepath.Dir(child) == path && child != path {
			names = append(names, filepath.Base(child))
		}
	}
	slices.Sort(names)
	return names, nil
}

// MakeDirectory implements disk.FileSystem.
func (f *FileSystem) MakeDirectory(path string, _ fs.FileMode) error {
	return f.runChange("mkdir", path, func() error { return f.createInode(path) })
}

// SyncDirectory implements disk.FileSystem.
func (f *FileSystem) SyncDirectory(path string) error {
	return f.runChange("sync directory", path, func() error {
		maps.DeleteFunc(f.synced, func(child string, _ *inode) bool { return filepath.Dir(child) == path })
		for child, node := range f.current {
			if filepath.Dir(child) == path {
				f.synced[child] = node
			}
		}
		return nil
	})
}

// Rename implements disk.FileSystem, for files.
func (f *FileSystem) Rename(oldPath, newPath string) error {
	return f.runChange("rename", oldPath, func() error {
		node, err := f.unlinkInode(oldPath)
		if err == nil {
			f.current[newPath] = node
		}
		return err
	})
}

// Remove implements disk.FileSystem, for files.
func (f *FileSystem) Remove(path string) error {
	return f.runChange("remove", path, func() error { _, err := f.unlinkInode(path); return err })
}

// GetSpace implements disk.FileSystem.
func (f *FileSystem) GetSpace(string) (disk.Space, error) {
	return disk.Space{TotalBytes: 1 << 40, AvailableBytes: f.AvailableBytes}, nil
}

func (f *FileSystem) unlinkInode(path string) (*inode, error) {
	node := f.current[path]
	if node == nil {
		return nil, fs.ErrNotExist
	}
	delete(f.current, path)
	return node, nil
}

type file struct {
	fileSystem *FileSystem
	path       string
	inode      *inode // Nil after Close.
}

// requireOpen wraps an operation that runs under the file system's mutex.
func (f *file) requireOpen(run func(*inode)) func() error {
	return func() error {
		if f.inode == nil {
			return fs.ErrClosed
		}
		run(f.inode)
		return nil
	}
}

func (f *file) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	shortReadErr := io.EOF
	err = f.fileSystem.runLocked("read", f.path, f.requireOpen(func(node *inode) {
		readable := node.current
		if node.hasUnreadableEnd {
			readable, shortReadErr = readable[:node.readableBytes], newPathError("read", f.path, syscall.EIO)
		}
		readBytes = copy(buffer, readable[min(int(offset), len(readable)):])
	}))
	if err == nil && readBytes < len(buffer) {
		err = shortReadErr
	}
	return readBytes, err
}

// ReadCached leaves every read to ReadAt, which can fail.
func (f *file) ReadCached([]byte, int64) disk.CacheResult { return disk.NotRead }

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	write := f.requireOpen(func(node *inode) {
		node.current = resizeContent(node.current, max(len(node.current), int(offset)+len(data)))
		copy(node.current[offset:], data)
		maps.DeleteFunc(node.failedSectors, func(start int, _ bool) bool {
			return f.fileSystem.IgnoresEviction && start+sectorBytes > int(offset) && start < int(offset)+len(data)
		})
	})
	err := f.fileSystem.runChange("write", f.path, write)
	if err != nil {
		data = data[:len(data)/2]
		_ = f.fileSystem.runLocked("write", f.path, write) // It can fail only as the first attempt did.
	}
	return len(data), err
}

func (f *file) GetSize() (size int64, err error) {
	err = f.fileSystem.runLocked("stat", f.path, f.requireOpen(func(node *inode) { size = int64(len(node.current)) }))
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.fileSystem.runChange("truncate", f.path, f.requireOpen(func(node *inode) {
		node.current, node.hasUnreadableEnd = resizeContent(node.current, int(size)), node.hasUnreadableEnd && int(size) > node.readableBytes
	}))
}

// IsLastReference ignores other descriptors and links, so that a test detects a truncation that comes too early.
func (f *file) IsLastReference() bool { return true }

func (f *file) Chmod(fs.FileMode) error { return nil }

func (f *file) Sync() error { return f.SyncData() }

func (f *file) WriteBack(int64, int64) error { return f.runSync("write back", func(*inode) {}) }

func (f *file) SyncData() error {
	return f.runSync("sync", func(node *inode) { node.synced = node.getContentAfterSync() })
}

func (f *file) runSync(operation string, run func(*inode)) error {
	err := f.fileSystem.runChange(operation, f.path, f.requireOpen(run))
	if err != nil {
		_ = f.fileSystem.runLocked("sync", f.path, f.requireOpen((*inode).failUnsyncedSectors)) // It fails only after Close.
	}
	return err
}

func (f *file) Advise(advice disk.Advice, _, _ int64) {
	if advice == disk.Evict && !f.fileSystem.IgnoresEviction {
		// A hint reports no error.
		_ = f.fileSystem.runLocked("advise", f.path, f.requireOpen(f.fileSystem.evictInode))
	}
}

func (f *FileSystem) evictInode(node *inode) {
	if f.FailsEvictedReads && len(node.failedSectors) > 0 && len(node.current) > node.readableBytes {
		node.hasUnreadableEnd = true
	}
	node.current, node.failedSectors = node.getContentAfterSync(), nil
}

// EvictFiles drops the clean pages of every file, as a shortage of memory does.
func (f *FileSystem) EvictFiles() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, node := range f.current {
		f.evictInode(node)
	}
}

func (f *file) Close() error {
	return f.fileSystem.runLocked("close", f.path, f.requireOpen(func(*inode) { f.inode = nil }))
}
