package diskfault

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
)

func createFile(t *testing.T, fileSystem disk.FileSystem, directory string) disk.File {
	t.Helper()
	file, err := fileSystem.OpenFile(filepath.Join(directory, "file"), os.O_CREATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestFaultsAffectWritesAndSyncs(t *testing.T) {
	const faultDuration = time.Minute
	type outcome struct {
		writeErr, syncErr   error
		writeTime, syncTime time.Duration // Since the start of the fault.
		size                int64
	}
	for fault, expected := range map[Fault]outcome{
		None:      {size: 4},
		Slow:      {size: 4, syncTime: slowSyncDelay},
		Stalled:   {size: 4, syncTime: faultDuration},
		Hung:      {size: 4, writeTime: faultDuration, syncTime: faultDuration},
		Full:      {size: 2, writeErr: syscall.ENOSPC},
		SyncError: {size: 4, syncErr: syscall.EIO},
	} {
		synctest.Test(t, func(t *testing.T) {
			directory, start := t.TempDir(), time.Now()
			injector := NewInjector(directory)
			file, otherFile := createFile(t, injector, directory), createFile(t, injector, t.TempDir())
			injector.SetFault(fault)
			defer time.AfterFunc(faultDuration, func() { injector.SetFault(None) }).Stop()
			if _, err := otherFile.WriteAt([]byte("data"), 0); errors.Join(err, otherFile.SyncData()) != nil || time.Since(start) > 0 {
				t.Errorf("fault %q affects a file outside its directory", fault)
			}
			var actual outcome
			_, actual.writeErr = file.WriteAt([]byte("data"), 0)
			actual.writeTime = time.Since(start)
			actual.syncErr = file.SyncData()
			actual.syncTime = time.Since(start)
			actual.size, _ = file.GetSize()
			if !errors.Is(actual.writeErr, expected.writeErr) || !errors.Is(actual.syncErr, expected.syncErr) ||
				actual.writeTime != expected.writeTime || actual.syncTime != expected.syncTime || actual.size != expected.size {
				t.Errorf("fault %q has outcome %+v, expected %+v", fault, actual, expected)
			}
			if err := errors.Join(fault.Validate(), file.SyncData()); err != nil {
				t.Errorf("fault %q: validation or the second sync failed: %v", fault, err)
			}
		})
	}
	if Fault("broken").Validate() == nil {
		t.Error(`fault "broken" is valid, expected an error`)
	}
}
