package logstore

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/leasekv/leasekv/internal/base/disk"
)

const retainedName = "store.corrupt"

// ListRetainedPaths returns the results of MoveAside(directory) that still exist.
func ListRetainedPaths(directory string) []string {
	return slices.DeleteFunc([]string{filepath.Join(filepath.Dir(directory), retainedName), filepath.Join(directory, retainedName)}, func(path string) bool {
		_, err := os.Stat(path)
		return err != nil
	})
}

// MoveAside moves the files of the closed store in directory to store.corrupt, which it replaces. That is beside the
// directory, or inside one that is a symbolic link or a mount point.
func MoveAside(directory string) (retainedPath string, byteCount int64, _ error) {
	entries, readErr := os.ReadDir(directory)
	information, err := os.Lstat(directory)
	if err := errors.Join(readErr, err); err != nil {
		return "", 0, err
	}
	entries = slices.DeleteFunc(entries, os.DirEntry.IsDir)
	for index, entry := range entries {
		file, err := entry.Info()
		if err != nil {
			return "", 0, err
		}
		if byteCount += file.Size(); entry.Name() == checkpointName { // Without it, the rest counts as corrupt after a crash.
			entries[0], entries[index] = entry, entries[0]
		}
	}
	if information.IsDir() {
		retainedPath = filepath.Join(filepath.Dir(directory), retainedName)
		if err := errors.Join(os.RemoveAll(retainedPath), os.Rename(directory, retainedPath)); !errors.Is(err, syscall.EBUSY) {
			return retainedPath, byteCount, err
		}
	}
	retainedPath = filepath.Join(directory, retainedName)
	err = errors.Join(os.RemoveAll(retainedPath), os.Mkdir(retainedPath, disk.PrivateDirectoryMode))
	for index := 0; index < len(entries) && err == nil; index++ {
		name := entries[index].Name()
		err = os.Rename(filepath.Join(directory, name), filepath.Join(retainedPath, name))
	}
	return retainedPath, byteCount, err
}
