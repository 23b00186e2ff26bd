package wal

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/storage/disk"
)

// A restore over the existing files keeps their inodes, and may restore their modification times. So the log directory and the
// runtime directory each have a file with only a stamp, which gets a new inode at each start and after each append. Its
// earlier content then names another inode. One missing, empty or outdated stamp file proves nothing, so errors are ignored.
const (
	stampFileName = "stamp"
	// stampDirectoryName keeps the replacements from modifying the log directory, which makes tar fail.
	stampDirectoryName = "stamps"
	// minStampFileLifetime bounds the rate of replacements.
	minStampFileLifetime = 100 * time.Millisecond
)

func (l *Log) getStampDirectory() string { return filepath.Join(l.directory, stampDirectoryName) }

func (l *Log) listStampPaths() []string {
	return []string{filepath.Join(filepath.Dir(l.counterPath), stampFileName), filepath.Join(l.getStampDirectory(), stampFileName)}
}

// hasLostStampFiles reports whether the counter's writer kept stamp files, but neither is valid. Nothing then rules out
// a restore in place. A full disk removes only its own.
func (l *Log) hasLostStampFiles() bool {
	isStamped := func(path string) bool {
		data, _ := disk.ReadPrefix(disk.OS{}, path, counterBytes+stampBytes)
		return hasValidStamp(data)
	}
	return isStamped(l.counterPath) && !slices.ContainsFunc(l.listStampPaths(), isStamped)
}

func (l *Log) hasCopiedStampFile(directory string) bool {
	_, isCopy, _ := l.readStamped(filepath.Join(directory, stampFileName), 0)
	return isCopy
}

func (l *Log) replaceStampFiles() {
	for _, path := range l.listStampPaths() {
		replaceStampFile(path)
	}
}

// replaceStampFile is atomic, so that every backup has the file. After an error it removes the file, whose inode a backup may name.
func replaceStampFile(path string) {
	temporaryPath := path + ".new"
	_ = os.Remove(temporaryPath)
	file, err := disk.OS{}.OpenFile(temporaryPath, os.O_CREATE)
	if err == nil {
		err = errors.Join(writeStamped(file, readFileID(temporaryPath), nil), file.Close())
	}
	if err != nil || os.Rename(temporaryPath, path) != nil {
		_ = os.Remove(path)
	}
}

// startStampRenewal replaces the stamp files, and repeats that in the background after each send to stampRequests.
func (l *Log) startStampRenewal() {
	if l.counterFileID == 0 {
		return // The file system has no inodes.
	}
	_ = os.Mkdir(l.getStampDirectory(), disk.PrivateDirectoryMode)
	l.replaceStampFiles()
	requests, stopped := make(chan struct{}, 1), make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for range requests {
			l.replaceStampFiles()
			select {
			case <-stopped:
			case <-time.After(minStampFileLifetime):
			}
		}
	})
	l.stampRequests, l.stopStampRenewal = requests, sync.OnceFunc(func() {
		close(requests)
		close(stopped)
		group.Wait()
	})
}

func (l *Log) requestStampRenewal() {
	select {
	case l.stampRequests <- struct{}{}:
	default:
	}
}
