// Package restorecheck detects that the files of a Raft log or its restart counter were copied or restored (rule R6).
//
// It compares their inodes, times and preallocated blocks with those that it has recorded. A snapshot of a disk keeps all of
// these, so no further check could recognize one: the operator declares it with serve --restored.
package restorecheck

import (
	"errors"
	"path/filepath"

	"github.com/leasekv/leasekv/internal/base/disk"
)

// Checker records the identity of one log's files, and compares it at the next start. One goroutine uses it at a time.
type Checker struct {
	FileSystem   disk.FileSystem
	Directory    string // Of the log.
	CounterPath  string
	CounterBytes int // Without the stamp.

	counterFileID    uint64
	stampRequests    chan struct{}
	stopStampRenewal func()
}

// LogState is what the log has read at a start.
type LogState struct {
	NewestSegment Segment
	// MayBeCopy is the result of HasCopiedModificationTime for NewestSegment, before the replay modified it.
	MayBeCopy bool
	// HasCurrentBootID is set if the counter was written since the last boot.
	HasCurrentBootID bool
}

// Classification is the evidence of a copy. It is zero for the original files.
type Classification struct {
	// IsCounterCopied is set if the counter may have been restored with the log, so that it is only a lower bound.
	IsCounterCopied bool
	// IsNewCopy is set if a file of the log was replaced since the previous start.
	IsNewCopy bool
	// MayBeCopy is also set by weaker evidence, which a matching counter overrides: a step of the clock explains a file's times.
	MayBeCopy bool
	// WasCopy is the last Origin.IsCopy.
	WasCopy bool
}

// ClassifyDirectory modifies nothing, and precedes every write to the counter and the origin file.
func (c *Checker) ClassifyDirectory(log LogState) (Classification, error) {
	_, isCounterCopied, counterErr := c.readStamped(c.CounterPath, c.CounterBytes)
	isCounterCopied = isCounterCopied || c.hasCopiedStampFile(filepath.Dir(c.CounterPath))
	// Without a reboot, no unsynced file is lost.
	isRestoredInPlace := log.NewestSegment != Segment{} && log.HasCurrentBootID &&
		(c.hasTruncatedCounter() || !isCounterCopied && c.hasLostStampFiles())
	log.MayBeCopy = log.MayBeCopy || isRestoredInPlace
	isReplaced, wasCopy, originErr := c.readOrigin(log)
	isNewCopy := isReplaced || c.hasCopiedStampFile(c.getStampDirectory())
	return Classification{
		IsCounterCopied: isCounterCopied || isRestoredInPlace, IsNewCopy: isNewCopy, MayBeCopy: log.MayBeCopy || isNewCopy, WasCopy: wasCopy,
	}, errors.Join(counterErr, originErr)
}

// OpenCounter opens the counter file with flags, for WriteCounter.
func (c *Checker) OpenCounter(flags int) (disk.File, error) {
	file, err := c.FileSystem.OpenFile(c.CounterPath, flags)
	c.counterFileID = readFileID(c.CounterPath)
	return file, err
}

// WriteCounter writes content and a stamp to the result of OpenCounter.
func (c *Checker) WriteCounter(file disk.File, content []byte) error {
	return writeStamped(file, c.counterFileID, content)
}

// StartRecording removes the evidence of a restore, so the caller must have made its verdict and origin durable.
func (c *Checker) StartRecording(origin Origin) error {
	if err := c.preallocateStampedFiles(origin); err != nil {
		return err
	}
	c.startStampRenewal()
	return nil
}

// StopRecording waits for the requested renewal of the stamp files, and ignores later requests.
func (c *Checker) StopRecording() {
	if c.stampRequests != nil {
		c.stopStampRenewal()
		c.stampRequests = nil
	}
}
