// Package logstore implements storage.Store as an append-only log of checksummed records with a hash index in memory.
//
// Apply appends to the log, and Get reads one record. Garbage collection copies the live records of the emptiest
// segment to a cold segment and deletes it. A checkpoint saves the index, so a restart replays only the segments
// after it. docs/storage.md describes the files.
package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dchest/siphash"

	"golang.org/x/sync/semaphore"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/keyvalue"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
	"github.com/leasekv/leasekv/internal/storage/logstore/cache"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// Options configures a Store.
type Options struct {
	// CacheBytes is the size of the record cache, which is outside the Go heap and is touched as it fills.
	CacheBytes int64
	// SharedBytes enlarge the cache until the index needs them.
	SharedBytes int64
	// RecordSharedBytes, unless nil, is told the part of SharedBytes that the cache has, whenever that changes.
	RecordSharedBytes func(cacheBytes int64)
	// IndexBytes, unless zero, is the memory for the index. Near it, the store retains tombstones only briefly.
	IndexBytes int64
	// DiskReserveBytes is space that should stay available. Below half of it, the store collects all the garbage that it can.
	DiskReserveBytes int64
	// MaxFileCount, unless zero, is the number of file descriptors that the store shares. Few of them enlarge the segments.
	MaxFileCount int64
	// MaxBacklogBytes, unless zero, is the amount of log that may wait for the disk before Apply slows down.
	MaxBacklogBytes int64
	// MaxRecentBytes bounds the garbage that a small store keeps because of a high write rate.
	MaxRecentBytes int64
	// ReplayBytes, unless zero, bounds the updates that Open has decoded and not applied.
	ReplayBytes int64
	// FileSystem is disk.OS if nil.
	FileSystem disk.FileSystem
	Ownership  storage.Ownership
	// ShouldYield makes the store pause its work often, so that a process with one processor answers reads meanwhile.
	ShouldYield bool
	// ValidateState, unless nil, selects the ranges whose metadata Open reads from the log again.
	ValidateState func(storage.RangeState) error
	// FetchRecords, unless nil, returns the results of ReadRecords at other stores, to replace a damaged record.
	FetchRecords func(RecordID) [][]byte
	// Stopping is closed once FetchRecords may be interrupted. Its empty result then does not make the store corrupt.
	Stopping <-chan struct{}

	isSalvaging, usesCheckpointCopy bool

	minSegmentBytes int64
	isManual        bool   // Tests run the background work themselves.
	interleaveWork  func() // Tests run other work wherever background work may pause.
}

func (o Options) getFileSystem() disk.FileSystem {
	return cmp.Or[disk.FileSystem](o.FileSystem, disk.OS{})
}

// NewOptions returns the options for this process, with the store's shares of its memory limit. The store then sets
// the limit of the Go heap.
func NewOptions(memoryLimit int64) Options {
	limits := capacity.Limits{MemoryBytes: memoryLimit}
	cacheBytes, sharedBytes := limits.GetCacheBytes()
	return Options{
		CacheBytes: cacheBytes, SharedBytes: sharedBytes, RecordSharedBytes: func(cacheBytes int64) { debug.SetMemoryLimit(limits.GetHeapBytes() - cacheBytes) },
		MaxBacklogBytes: min(memoryLimit/16, 64<<20), MaxRecentBytes: memoryLimit / 2, ShouldYield: runtime.GOMAXPROCS(0) == 1,
		ReplayBytes: limits.GetScalableMemoryBytes() / 8,
	}
}

// Store is a storage.Store on disk. The caller ensures that one process at a time opens its directory.
// The lock order is purgeMutex, collector.mutex, syncMutex, writeMutex, batchMutex.
type Store struct {
	options    Options
	fileSystem disk.FileSystem
	hasWorkers bool // It is false during Open, whose work is not paced.
	directory  string
	hashKey    [2]uint64
	cache      *cache.Cache
	rangeTable
	segmentTable [record.MaxSegmentCount]atomic.Pointer[segment]
	failure      atomic.Pointer[error]
	// diskPrefetchCount is the number of further calls of PrefetchKeys that queue disk reads.
	diskPrefetchCount atomic.Int32
	queuedPrefetches  chan []storedExtent
	// backlogBytes of the log have not been handed to the disk.
	backlogBytes   atomic.Int64
	availableBytes atomic.Int64 // Of the file system.
	reservedBytes  atomic.Int64 // What the commits of the current Apply have yet to write.

	indexStepCount int64                             // The steps of SharedBytes that the index has. Only Open and Apply use it.
	stagingFiles   map[topology.RangeID]*stagingFile // Only Apply and Close use it.

	usageMutex sync.Mutex
	usage      capacity.Usage

	writeMutex        sync.Mutex
	segments          []*segment // The log, ascending. The last one is active.
	coldSegments      []*segment
	lastSegmentNumber uint64
	segmentBytes      int64
	indexWriter
	// firstReplayedNumber is the first segment that the durable checkpoint needs. Of the log, only earlier ones are collected.
	firstReplayedNumber   uint64
	lastDamagedNumber     uint64 // Of a log segment with damage, which replay could not read.
	checkpointChangeCount int64  // The changeCount at the start of the durable checkpoint.
	// cursorOpenTimes has the open cursors. slowCursorSeenAt is when one was last known to exceed slowCursorAge.
	cursorOpenTimes  map[*cursor]time.Time
	slowCursorSeenAt time.Time
	recentWrites     decayingSum // In bytes.
	writeBuffer      []byte
	batchWrites      []batchWrite
	batchBuffers     replayedBatch
	logYielder       yielder

	// batchMutex is held while a batch changes the entries and states of ranges, and never during a file operation.
	batchMutex sync.Mutex

	syncMutex          sync.Mutex
	syncedAddress      record.LogAddress
	durableMarkAddress record.LogAddress // The sync mark has at least this address after a power loss.
	syncMarkFile       disk.File

	hintedNumber uint64 // Of the last segment that needs no further hint.
	hintYielder  yielder
	summaries    summaryWriter

	checkpointCopyBytes atomic.Int64 // Zero unless the checkpoint has a current copy.

	checkpointBuffer  []byte
	checkpointYielder yielder
	// purgeMutex is held from the record of a purge until the index reflects it.
	purgeMutex        sync.Mutex
	purgeYielder      yielder
	reclaimer         reclaimer
	collector         collector
	repairs           repairState
	backgroundRepairs backgroundRepairs
	failures          chan error

	writebackSignal, hintSignal, summarySignal, checkpointSignal, collectionSignal, reclaimSignal, purgeSignal signal
	// purgeDeletionCount is the deletionCount at which tombstones are purged before the next minute. writeMutex guards it.
	purgeDeletionCount int64
	closing            chan struct{}
	workers            sync.WaitGroup
}

// signal wakes one goroutine. Notifications are merged.
type signal chan struct{}

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Open creates or opens the store in directory. It discards a torn end of the log. Other damage, including damage
// that an earlier process found, is an error that wraps storage.ErrCorrupt and leaves the data as it is.
// So is a file of another owner, with storage.ErrForeign. A store of format 1 is migrated.
func Open(directory string, options Options) (*Store, error) {
	options.minSegmentBytes = cmp.Or(options.minSegmentBytes, 1<<20)
	s := &Store{
		options: options, fileSystem: options.getFileSystem(), directory: directory, stagingFiles: map[topology.RangeID]*stagingFile{},
		writebackSignal: make(signal, 1), hintSignal: make(signal, 1), checkpointSignal: make(signal, 1), collectionSignal: make(signal, 1),
		summarySignal: make(signal, 1), reclaimSignal: make(signal, 1), purgeSignal: make(signal, 1),
		closing: make(chan struct{}), cursorOpenTimes: map[*cursor]time.Time{}, queuedPrefetches: make(chan []storedExtent, maxQueuedPrefetchCount),
		repairs:  repairState{records: map[record.LogAddress]*replacement{}, fetchedBytes: semaphore.NewWeighted(maxFetchedBytes)},
		failures: make(chan error, 1), backgroundRepairs: backgroundRepairs{semaphore: make(chan struct{}, maxConcurrentRepairCount)},
	}
	s.indexWriter.rangeTable = &s.rangeTable
	for _, y := range []*yielder{&s.logYielder, &s.hintYielder, &s.summaries.yielder, &s.checkpointYielder, &s.purgeYielder, &s.collector.yielder} {
		*y = s.newYielder()
	}
	var err error
	if s.cache, err = cache.NewCache(options.CacheBytes + options.SharedBytes); err == nil {
		err = s.recoverState()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", directory, err), s.closeFiles())
	}
	s.divideSharedMemory(s.entryCount)
	s.usage.InitialIndexBytes = s.GetUsage().IndexBytes
	if s.hasWorkers = !options.isManual; s.hasWorkers {
		s.startWorker("writeback", s.writebackSignal, func() error { return s.writeBackLog(syncIntervalBytes) })
		s.startWorker("write hints", s.hintSignal, s.writeHintsIfDue)
		s.startWorker("write summaries", s.summarySignal, func() error {
			defer s.hintSignal.notify() // A hint is a copy of the summary.
			return s.writeSummaries()
		})
		s.startWorker("checkpoint", s.checkpointSignal, func() error {
			if err := s.writeCheckpointIfDue(); err != nil {
				return err
			}
			return s.copyCheckpointIfDue()
		})
		s.startWorker("collect garbage", s.collectionSignal, s.collectGarbage)
		s.startWorker("free removed files", s.reclaimSignal, s.reclaimFiles)
		s.startWorker("populate cache", s.cache.GetGrowthSignal(), func() error { s.cache.PopulateRing(s.isClosing); return nil })
		s.startWorker("purge tombstones", s.purgeSignal, func() error { return s.purgeOldTombstones(time.Now()) })
	}
	return s, nil
}

// startWorker calls work at once, at each signal and every minute, until the store closes or fails.
func (s *Store) startWorker(operation string, wakeup <-chan struct{}, work func() error) {
	s.workers.Go(func() {
		ticker := time.NewTicker(time.Minute)
		defer ticker.Stop()
		for s.getFailure() == nil && s.recordFailure(operation, work()) == nil {
			select {
			case <-s.closing:
				return
			case <-wakeup:
			case <-ticker.C:
			}
		}
	})
}

func (s *Store) isClosing() bool { return isClosed(s.closing) }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (s *Store) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *Store) getFingerprint(key []byte) index.Fingerprint {
	keyed := siphash.Hash(s.hashKey[0], s.hashKey[1], key)
	hash := storage.GetScanPosition(key)<<16 | keyed&0xffff | 1
	if keyvalue.IsDeduplicationKey(key) {
		hash = hash&^1 | 2
	}
	return index.Fingerprint{Hash: hash, Check: uint32(keyed >> 32)}
}

func (s *Store) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure, unless err is nil, makes every later Apply and Sync fail. Corruption also makes the next Open fail.
func (s *Store) recordFailure(operation string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, storage.ErrCorrupt) && s.repairs.isInterrupted.Load() {
		return storage.ErrRepairPending // The next process repeats the repair.
	}
	failure := fmt.Errorf("store %s: %s: %w", s.directory, operation, err)
	if s.failure.CompareAndSwap(nil, &failure) {
		var markErr error
		if errors.Is(err, storage.ErrCorrupt) {
			markErr = disk.ReplaceFile(s.fileSystem, s.getPath(damageReportName), append(s.appendOwner(nil), err.Error()...), disk.PrivateFileMode)
		}
		slog.Error("the store has failed", "error", errors.Join(failure, markErr))
		s.failures <- failure
	}
	return failure
}

// GetFailures returns a channel that receives the first failure, which no caller sees if it is of background work.
func (s *Store) GetFailures() <-chan error { return s.failures }

// LoadRanges implements storage.Store.
func (s *Store) LoadRanges() (map[topology.RangeID]storage.RangeState, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	states := map[topology.RangeID]storage.RangeState{}
	for rangeID := range s.getRangeLimit() {
		if storedRange := s.getRange(rangeID); storedRange != nil && (storedRange.state.Applied != storage.Position{} || storedRange.state.Metadata != nil) {
			states[rangeID] = storedRange.state
		}
	}
	return states, nil
}

// CountKeys implements storage.Store.
func (s *Store) CountKeys(rangeID topology.RangeID) int64 {
	if storedRange := s.getRange(rangeID); storedRange != nil {
		return storedRange.keyCount.Load()
	}
	return 0
}

// CountOrdinaryKeys implements storage.Store.
func (s *Store) CountOrdinaryKeys(rangeID topology.RangeID) int64 {
	if storedRange := s.getRange(rangeID); storedRange != nil {
		return storedRange.ordinaryKeyCount.Load()
	}
	return 0
}

// Close makes every update durable and releases the store. The caller closes all cursors first.
func (s *Store) Close() error {
	close(s.closing)
	s.workers.Wait()
	err := s.Sync()
	if err == nil && !s.options.isManual {
		err = s.writeSummaries()
	}
	s.failure.CompareAndSwap(nil, &fs.ErrClosed)
	return errors.Join(err, s.closeFiles())
}

func (s *Store) closeFiles() (err error) {
	for _, opened := range slices.Concat(s.segments, s.coldSegments) {
		err = errors.Join(err, opened.releaseReference())
	}
	for _, file := range s.stagingFiles {
		err = errors.Join(err, file.Close())
	}
	for _, file := range s.reclaimer.files {
		err = errors.Join(err, file.Close())
	}
	if s.syncMarkFile != nil {
		err = errors.Join(err, s.syncMarkFile.Close())
	}
	return err
}
