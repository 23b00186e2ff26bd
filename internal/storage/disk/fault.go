package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Fault is an emulated failure of a disk.
type Fault string

const (
	// NoFault is a working disk.
	NoFault Fault = ""
	// Slow adds slowSyncDelay to every sync.
	Slow Fault = "slow"
	// Stalled blocks every sync until the fault changes.
	Stalled Fault = "stalled"
	// Hung is Stalled for writes too, as when the kernel has reached its limit of dirty pages.
	Hung Fault = "hung"
	// Full stores the first half of every write, and fails it with ENOSPC.
	Full Fault = "full"
	// SyncError fails one sync with EIO. As on Linux, a retry then succeeds, which proves nothing.
	SyncError Fault = "sync-error"
)

const slowSyncDelay = 300 * time.Millisecond

// Validate returns an error if f is none of the constants.
func (f Fault) Validate() error {
	if faults := []Fault{Slow, Stalled, Hung, Full, SyncError}; f != NoFault && !slices.Contains(faults, f) {
		return fmt.Errorf("disk fault is %q, expected one of %q", f, faults)
	}
	return nil
}

// FaultInjector is the operating system's file system, with a Fault on the files below one directory.
type FaultInjector struct {
	OS
	pathPrefix string

	mutex         sync.Mutex
	faultChanged  sync.Cond
	fault         Fault
	hasFailedSync bool
}

type faultyFile struct {
	File
	injector *FaultInjector
	path     string
}

// NewFaultInjector returns an injector with NoFault for the files below directory.
func NewFaultInjector(directory string) *FaultInjector {
	injector := &FaultInjector{pathPrefix: filepath.Clean(directory) + string(filepath.Separator)}
	injector.faultChanged.L = &injector.mutex
	return injector
}

// SetFault replaces the fault, also for the files that are open.
func (i *FaultInjector) SetFault(fault Fault) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if fault != i.fault {
		i.fault, i.hasFailedSync = fault, false
		i.faultChanged.Broadcast()
	}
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
func (i *FaultInjector) waitForDisk(isSync bool) Fault {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for i.fault == Hung || i.fault == Stalled && isSync {
		i.faultChanged.Wait()
	}
	if i.fault == SyncError && isSync {
		if i.hasFailedSync {
			return NoFault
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
