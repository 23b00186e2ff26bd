package logstore

import (
	"errors"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
)

// A disk serves no read while it discards freed blocks, so large files are truncated in steps before their last close.
// Each idleStepInterval frees 1/reclaimDivisor of the backlog, which follows the rate of deletions with a delay of a second.
const reclaimDivisor = 64

// reclaimer has the files whose removal is durable, and which the store no longer reads.
type reclaimer struct {
	mutex        sync.Mutex
	files        []removedFile
	backlogBytes int64
}

type removedFile struct {
	disk.File
	size int64
}

// getBurstBytes returns a size that is too small to delay reads when it is freed at once.
func (s *Store) getBurstBytes() int64 { return 8 * s.options.minSegmentBytes }

// holdIfLarge opens a file that is about to lose its name, so that its blocks stay allocated. It returns nil for a small or missing one.
func (s *Store) holdIfLarge(name string) *removedFile {
	file, err := s.fileSystem.OpenFile(s.getPath(name), 0)
	if err != nil {
		return nil
	}
	if size, err := file.GetSize(); err == nil && size > s.getBurstBytes() {
		return &removedFile{file, size}
	}
	_ = file.Close() // Nothing was written.
	return nil
}

// queueReclaim takes a result of holdIfLarge. removalErr is nil if the removal is durable; otherwise the file must stay intact.
func (s *Store) queueReclaim(held *removedFile, removalErr error) error {
	if held == nil {
		return removalErr
	} else if removalErr != nil {
		return errors.Join(removalErr, held.Close())
	}
	r := &s.reclaimer
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files, r.backlogBytes = append(r.files, *held), r.backlogBytes+held.size
	s.reclaimSignal.notify()
	return nil
}

// reclaimFiles frees and closes the queued files, at once if the store closes or space is short.
// It only closes a file that has a hard link or that another program has open, since a truncation would destroy their data.
func (s *Store) reclaimFiles() (err error) {
	r := &s.reclaimer
	r.mutex.Lock()
	files := r.files
	r.files = nil
	r.mutex.Unlock()
	for _, file := range files {
		for file.size > 0 {
			isShared := !file.IsLastReference()
			r.mutex.Lock()
			stepBytes := min(max(r.backlogBytes/reclaimDivisor, s.options.minSegmentBytes), s.getBurstBytes(), file.size)
			if err != nil || isShared || s.isClosing() || s.availableBytes.Load() < s.options.DiskReserveBytes+r.backlogBytes {
				stepBytes = file.size
			}
			r.backlogBytes -= stepBytes
			r.mutex.Unlock()
			if file.size -= stepBytes; file.size == 0 {
				break
			}
			if err = file.Truncate(file.size); s.hasWorkers {
				time.Sleep(idleStepInterval)
			}
		}
		err = errors.Join(err, file.Close())
	}
	return err
}
