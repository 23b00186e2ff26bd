package diskfault

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
)

const slowSyncDelay = 300 * time.Millisecond

// Injector is the operating system's file system, with a Fault on the files below one directory.
type Injector struct {
	disk.OS
	pathPrefix string

	mutex         sync.Mutex
	faultChanged  sync.Cond
	fault         Fault
	hasFailedSync bool
}

type faultyFile struct {
	disk.File
	injector *Injector
	path     string
}

// NewInjector returns an injector with None for the files below directory.
func NewInjector(directory string) *Injector {
	injector := &Injector{pathPrefix: filepath.Clean(directory) + string(filepath.Separator)}
	injector.faultChanged.L = &injector.mutex
	return injector
}

// SetFault replaces the fault, also for the files that are open.
func (i *Injector) SetFault(fault Fault) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if fault != i.fault {
		i.fault, i.hasFailedSync = fault, false
		i.faultChanged.Broadcast()
	}
}

// GetFault returns the current fault.
func (i *Injector) GetFault() Fault {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.fault
}

// OpenFile implements disk.FileSystem.
func (i *Injector) OpenFile(path string, flags int) (disk.File, error) {
	file, err := i.OS.OpenFile(path, flags)
	if err != nil || !strings.HasPrefix(path, i.pathPrefix) {
		return file, err
	}
	return faultyFile{file, i, path}, nil
}

// waitForDisk blocks while the fault does, and returns the fault that applies to the operation.
func (i *Injector) waitForDisk(isSync bool) Fault {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.fault == Hung || i.fault == Stalled && isSync {
		i.faultChanged.Wait()
	}
	if i.fault == SyncError && isSync {
		if i.hasFailedSync {
			return None
		}
		i.hasFailedSync = true
	}
	return i.fault
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.injector.waitForDisk(false) != Full {
		return f.File.WriteAt(data, offset)
	}
	byteCount, err := f.File.WriteAt(data[:len(data)/2], offset)
	return byteCount, errors.Join(err, &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC})
}

func (f faultyFile) Sync() error { return f.runSync(f.File.Sync) }

func (f faultyFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f faultyFile) runSync(syncFile func() error) error {
	switch f.injector.waitForDisk(true) {
	case Slow:
		time.Sleep(slowSyncDelay)
	case SyncError:
		return &fs.PathError{Op: "fdatasync", Path: f.path, Err: syscall.EIO}
	}
	return syncFile()
}
