package restorecheck

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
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

func (c *Checker) getStampDirectory() string { return filepath.Join(c.Directory, stampDirectoryName) }

func (c *Checker) listStampPaths() []string {
	return []string{filepath.Join(filepath.Dir(c.CounterPath), stampFileName), filepath.Join(c.getStampDirectory(), stampFileName)}
}

// hasLostStampFiles reports whether the counter's writer kept stamp files, but neither is valid. Nothing then rules out
// a restore in place. A full disk removes only its own.
func (c *Checker) hasLostStampFiles() bool {
	isStamped := func(path string) bool {
		data, _ := disk.ReadPrefix(disk.OS{}, path, int64(c.CounterBytes+stampBytes))
		return hasValidStamp(data)
	}
	return isStamped(c.CounterPath) && !slices.ContainsFunc(c.listStampPaths(), isStamped)
}

func (c *Checker) hasCopiedStampFile(directory string) bool {
	_, isCopy, _ := c.readStamped(filepath.Join(directory, stampFileName), 0)
	return isCopy
}

func (c *Checker) replaceStampFiles() {
	for _, path := range c.listStampPaths() {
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
func (c *Checker) startStampRenewal() {
	if c.counterFileID == 0 {
		return // The file system has no inodes.
	}
	_ = os.Mkdir(c.getStampDirectory(), disk.PrivateDirectoryMode)
	c.replaceStampFiles()
	requests, stopped := make(chan struct{}, 1), make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for range requests {
			c.replaceStampFiles()
			select {
			case <-stopped:
			case <-time.After(minStampFileLifetime):
			}
		}
	})
	c.stampRequests, c.stopStampRenewal = requests, func() {
		close(requests)
		close(stopped)
		group.Wait()
	}
}

// RequestStampRenewal is called after each append. It does not wait.
func (c *Checker) RequestStampRenewal() {
	select {
	case c.stampRequests <- struct{}{}:
	default:
	}
}
