// Package wal implements storage.Log as a sequence of checksummed segment files that all ranges share.
//
// An Append writes one frame and calls fdatasync once, or twice at a sole voter. Each segment starts with a checkpoint
// of all hard states and bases, and carries forward the live entries of the segments that it replaces, so disk usage is proportional to the
// live entries. The package also keeps the intact-disk counter of rule R6.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstate"
	"github.com/leasekv/leasekv/internal/storage/wal/restorecheck"
)

// DefaultSegmentBytes is the default of Options.SegmentBytes.
const DefaultSegmentBytes = 8 << 20

// Options configures a Log.
type Options struct {
	// SegmentBytes is the amount of updates after which a new segment starts. Zero means DefaultSegmentBytes.
	// The log occupies about twice its live entries plus six segments at most.
	SegmentBytes int64
	// FileSystem is disk.OS if nil.
	FileSystem disk.FileSystem
	Ownership  storage.Ownership
	// IsRestored is the operator's statement that the directory may lack acknowledged batches. The verdict is then RolledBack.
	IsRestored bool
	// IsSpaceShort, unless it is nil, is called by each Append. While it returns true, the log keeps few compacted entries and no unused file.
	IsSpaceShort func() bool

	bootID uint64 // Unless zero, it replaces the kernel's in tests.
}

// entryLocation is the in-memory representation of an entry.
type entryLocation struct {
	// segmentNumber is the segment with the newest copy. It is zero while replay has not found the entry.
	segmentNumber uint64
	// byteCount approximates the encoded size.
	byteCount int64
	// entry is set only during replay.
	entry *storage.LogEntry
}

// Log is a storage.Log on disk. The caller ensures that one process at a time opens its directory.
type Log struct {
	fileSystem    disk.FileSystem
	directory     string
	segmentBytes  int64
	counterPath   string
	bootID        uint64
	ownership     storage.Ownership
	isRestored    bool
	checkShortage func() bool

	storeID          uint64
	batchNumber      uint64 // Of the last frame.
	verdict          Verdict
	ranges           logstate.Ranges[entryLocation]
	segments         []segment // Consecutive and ascending. The last one is active.
	active           activeSegment
	obsoleteSegments []segment // Ascending. Their files still exist.
	hasSpare         bool
	isSpaceShort     bool // At the last Append.
	counterFile      disk.File
	syncMarkFile     disk.File
	// staleNumbers are the segments that Load has found obsolete.
	staleNumbers []uint64
	buffer       []byte
	failure      error

	restoreChecker restorecheck.Checker
	isCopy         bool
	openVerdict    Verdict
	wasReplaced    bool
	openedRanges   map[topology.RangeID]*storage.RangeLog // Nil once LoadRanges has returned it.
}

// Open creates or opens the log in directory. runtimeDirectory holds the intact-disk counter: it belongs to this node
// alone, and is not on the data disk.
//
// A file of another owner is an error that wraps storage.ErrForeign. A log of format 1 is migrated.
// A torn last frame is discarded. Any other damage is an error that wraps storage.ErrCorrupt. Without a sync mark,
// damage to acknowledged last frames looks like a torn write, and yields a verdict other than Intact.
func Open(directory, runtimeDirectory string, options Options) (*Log, error) {
	log, err := Load(directory, runtimeDirectory, options)
	if err != nil {
		return nil, err
	}
	if err := log.Activate(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// Load is the part of Open that finds damage, and changes the content of no file. Activate is the rest.
func Load(directory, runtimeDirectory string, options Options) (*Log, error) {
	if options.SegmentBytes < 0 {
		return nil, fmt.Errorf("SegmentBytes is %d, expected at least 0", options.SegmentBytes)
	}
	if runtimeDirectory == "" {
		return nil, errors.New("runtimeDirectory is empty")
	}
	log := newLog(directory, runtimeDirectory, options)
	if err := log.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open Raft log %s: %w", directory, err), log.Close())
	}
	return log, nil
}

func newLog(directory, runtimeDirectory string, options Options) *Log {
	log := &Log{
		fileSystem: cmp.Or[disk.FileSystem](options.FileSystem, disk.OS{}), directory: directory,
		segmentBytes: cmp.Or(options.SegmentBytes, DefaultSegmentBytes), counterPath: filepath.Join(runtimeDirectory, counterFileName),
		bootID: cmp.Or(options.bootID, getBootID()), ownership: options.Ownership, isRestored: options.IsRestored, ranges: logstate.Ranges[entryLocation]{},
		checkShortage: options.IsSpaceShort,
	}
	log.restoreChecker = restorecheck.Checker{FileSystem: log.fileSystem, Directory: directory, CounterPath: log.counterPath, CounterBytes: counterBytes}
	return log
}

func (l *Log) recoverState() error {
	if err := l.checkOwner(); err != nil {
		return err
	}
	if err := disk.CreateDirectory(l.fileSystem, l.directory, disk.PrivateDirectoryMode); err != nil {
		return err
	}
	if numbers, _ := l.listSegments(); len(numbers) > 0 { // The replay reports an error, and modifies the newest segment.
		l.isCopy = restorecheck.HasCopiedModificationTime(l.getSegmentPath(numbers[len(numbers)-1]))
	}
	if err := l.replaySegments(); err != nil {
		return err
	}
	return l.checkSyncMark()
}

// GetBases returns the base of each range that has one.
func (l *Log) GetBases() map[topology.RangeID]storage.LogBase {
	bases := map[topology.RangeID]storage.LogBase{}
	for rangeID, state := range l.ranges {
		if state.HasBase {
			bases[rangeID] = state.Base
		}
	}
	return bases
}

// Activate prepares a loaded log for the methods of storage.Log.
func (l *Log) Activate() error {
	if err := l.startWriting(); err != nil {
		return fmt.Errorf("open Raft log %s: %w", l.directory, err)
	}
	return nil
}

func (l *Log) startWriting() error {
	for _, number := range l.staleNumbers {
		if err := l.fileSystem.Remove(l.getSegmentPath(number)); err != nil {
			return err
		}
	}
	if err := l.checkCounter(); err != nil {
		return err
	}
	l.openedRanges = l.ranges.ExportRanges(func(location entryLocation) storage.LogEntry { return *location.entry })
	for _, state := range l.ranges {
		for index := range state.Entries {
			state.Entries[index].entry = nil
		}
	}
	// The spare file may have pages of a failed sync.
	if err := disk.RemoveFile(l.fileSystem, l.getSparePath()); err != nil {
		return err
	}
	// A new segment stores the store ID and the marks atomically, and leaves any torn tail behind.
	if err := l.rotateSegment(); err != nil {
		return err
	}
	for len(l.obsoleteSegments) > 0 {
		if err := l.releaseObsoleteSegment(0); err != nil {
			return err
		}
	}
	if err := l.restoreChecker.WriteOrigin(l.getOrigin()); err != nil {
		return err
	}
	// A segment of format 1 would be refused if a power loss undid its removal.
	if err := l.fileSystem.SyncDirectory(l.directory); err != nil {
		return err
	}
	if err := l.restoreChecker.StartRecording(l.getOrigin()); err != nil {
		return err
	}
	return l.writeCounter()
}

// LoadRanges implements storage.Log.
func (l *Log) LoadRanges() (ranges map[topology.RangeID]*storage.RangeLog, err error) {
	if ranges, l.openedRanges = l.openedRanges, nil; ranges == nil {
		return nil, logstate.ErrAlreadyLoaded
	}
	return ranges, nil
}

// Append implements storage.Log. It retains none of the updates' memory.
func (l *Log) Append(updates []storage.LogUpdate) error {
	if l.failure == nil && len(updates) > 0 {
		if err := l.appendBatch(updates); err != nil {
			l.failure = fmt.Errorf("append to Raft log %s: %w", l.directory, err)
		}
	}
	return l.failure
}

func (l *Log) appendBatch(updates []storage.LogUpdate) error {
	var err error
	if l.isSpaceShort = l.checkShortage != nil && l.checkShortage(); l.isSpaceShort {
		err = l.removeUnusedFiles()
	}
	if err == nil && l.active.updateBytes >= l.getSegmentBytes() {
		err = l.replaceActiveSegment()
	}
	// A compaction makes many segments obsolete at once. The next rotations reuse them, and no Append removes more than one.
	if err == nil && !l.isSpaceShort {
		err = l.releaseObsoleteSegment(len(l.segments) - 1)
	}
	if err != nil {
		return err
	}
	segmentNumber := l.segments[len(l.segments)-1].number
	getLocation := func(entry storage.LogEntry) entryLocation { return newEntryLocation(segmentNumber, entry) }
	for index := range updates {
		if err := l.ranges.ApplyUpdate(&updates[index], getLocation); err != nil {
			return err
		}
	}
	if err = l.writeUpdates(updates); err == nil && l.needsSyncMark(updates) {
		err = l.writeSyncMark()
	}
	if err != nil {
		return err
	}
	l.restoreChecker.RequestStampRenewal()
	if err := l.writeCounter(); err != nil || !l.isSpaceShort || !hasCompaction(updates) {
		return err
	}
	return l.shrinkFiles()
}

func (l *Log) replaceActiveSegment() error {
	if err := l.rotateSegment(); err != nil {
		return err
	}
	return l.restoreChecker.WriteOrigin(l.getOrigin())
}

func newEntryLocation(segmentNumber uint64, entry storage.LogEntry) entryLocation {
	const entryOverheadBytes = 16
	return entryLocation{segmentNumber: segmentNumber, byteCount: int64(len(entry.Data)) + entryOverheadBytes}
}

// findLocation returns nil unless the log contains the index of entry.
func (l *Log) findLocation(entry rangeEntry) *entryLocation {
	state := l.ranges[entry.rangeID]
	if state == nil || entry.Index <= state.Base.Index || entry.Index-state.Base.Index > uint64(len(state.Entries)) {
		return nil
	}
	return &state.Entries[entry.Index-state.Base.Index-1]
}

// Close implements storage.Log.
func (l *Log) Close() (err error) {
	l.restoreChecker.StopRecording()
	for _, file := range []disk.File{l.active.file, l.counterFile, l.syncMarkFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	l.active.file, l.counterFile, l.syncMarkFile, l.failure = nil, nil, nil, fs.ErrClosed
	return err
}
