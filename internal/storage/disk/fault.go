package disk

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/dev/diskfault"
)

const slowSyncDelay = 300 * time.Millisecond

// FaultInjector is the operating system's file system, with a diskfault.Fault on the files below one directory.
type FaultInjector struct {
	OS
	pathPrefix string

	mutex         sync.Mutex
	faultChanged  sync.Cond
	fault         diskfault.Fault
	hasFailedSync bool
}

type faultyFile struct {
	File
	injector *FaultInjector
	path     string
}

// NewFaultInjector returns an injector with diskfault.None for the files below directory.
func NewFaultInjector(directory string) *FaultInjector {
	injector := &FaultInjector{pathPrefix: filepath.Clean(directory) + string(filepath.Separator)}
	injector.faultChanged.L = &injector.mutex
	return injector
}

// SetFault replaces the fault, also for the files that are open.
func (i *FaultInjector) SetFault(fault diskfault.Fault) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if fault != i.fault {
		i.fault, i.hasFailedSync = fault, false
		i.faultChanged.Broadcast()
	}
}

// GetFault returns the current fault.
func (i *FaultInjector) GetFault() diskfault.Fault {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.fault
}

// OpenFile implements FileSystem.
func (i *FaultInjector) OpenFile(path string, flags int) (File, error) {
	file, err := i.OS.OpenFile(path, flags)
	if err != nil || !strings.HasPrefix(path, i.pathPrefix) {
		return file, err
	}
	return faultyFile{file, i, path}, nil
}

// waitForDisk blocks while the fault does, and returns the fault that applies to the operation.
func (i *FaultInjector) waitForDisk(isSync bool) diskfault.Fault {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.fault == diskfault.Hung || i.fault == diskfault.Stalled && isSync {
		i.faultChanged.Wait()
	}
	if i.fault == diskfault.SyncError && isSync {
		if i.hasFailedSync {
			return diskfault.None
		}
		i.hasFailedSync = true
	}
	return i.fault
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.injector.waitForDisk(false) != diskfault.Full {
		return f.File.WriteAt(data, offset)
	}
	byteCount, err := f.File.WriteAt(data[:len(data)/2], offset)
	return byteCount, errors.Join(err, &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC})
}

func (f faultyFile) Sync() error { return f.runSync(f.File.Sync) }

func (f faultyFile) SyncData() error { return f.runSync(f.File.SyncData) }

func (f faultyFile) runSync(syncFile func() error) error {
	switch f.injector.waitForDisk(true) {
	case diskfault.Slow:
		time.Sleep(slowSyncDelay)
	case diskfault.SyncError:
		return &fs.PathError{Op: "fdatasync", Path: f.path, Err: syscall.EIO}
	}
	return syncFile()
}
