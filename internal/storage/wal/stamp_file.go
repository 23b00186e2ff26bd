package wal

import (
	"os"
	"path/filepath"
	"sync"
	"time"

	"leasekv/internal/storage/disk"
)

// A restore over the existing files keeps their inodes, and may restore their modification times. So the log directory and the
// runtime directory each have a file with only a stamp, which gets a new inode at each start and after each append. Its
// earlier content then names another inode. A missing, empty or outdated stamp file proves nothing, so errors are ignored.
const (
	stampFileName = "stamp"
	// minStampFileLifetime bounds the rate of replacements.
	minStampFileLifetime = 100 * time.Millisecond
)

func (l *Log) hasCopiedStampFile(directory string) bool {
	_, isCopy, _ := l.readStamped(filepath.Join(directory, stampFileName), 0)
	return isCopy
}

func (l *Log) replaceStampFiles() {
	for _, directory := range []string{filepath.Dir(l.counterPath), l.directory} {
		path := filepath.Join(directory, stampFileName)
		_ = os.Remove(path)
		if file, err := (disk.OS{}).OpenFile(path, os.O_CREATE); err == nil {
			_ = writeStamped(file, readFileID(path), nil)
			_ = file.Close()
		}
	}
}

// startStampRenewal replaces the stamp files, and repeats that in the background after each send to stampRequests.
func (l *Log) startStampRenewal() {
	if l.counterFileID == 0 {
		return // The file system has no inodes.
	}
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
