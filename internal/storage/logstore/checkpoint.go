package logstore

import (
	"errors"
	"os"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// A checkpoint is a start record, the owner and the manifest, then an update header and the pages of each range, then
// an end record. Format 1 lacks the owner and the manifest.
//
// It is written while Apply continues, so it may reflect any part of the updates between its start and its end.
// Replay repairs that: it begins before the start, and every change sets the state without depending on it.
const checkpointName = "index"

const (
	// A checkpoint below checkpointRevision may have purged tombstones whose locations belong to other records.
	checkpointRevision = 1
	continuedPageDepth = 0xff
)

var errClosing = errors.New("the store is closing")

func (s *Store) writeCheckpointIfDue() error {
	if !s.hasSpace(s.options.DiskReserveBytes / 4) {
		if err := s.removeCheckpointCopy(); err != nil {
			return err
		}
	}
	if !s.hasSpace(0) {
		return nil
	}
	s.writeMutex.Lock()
	s.recentWrites.addTerm(time.Now(), 0)
	_, err := s.prepareAppend() // After a Clear, the active segment may be mostly garbage and due to be sealed.
	err = s.recordFailure("checkpoint", err)
	active, checkpointBytes := s.getActiveSegment(), s.getCheckpointBytes()
	s.writeMutex.Unlock()
	if err != nil || !s.isCheckpointDue() || !s.hasSpace(checkpointBytes-s.checkpointCopyBytes.Load()) {
		return err
	}
	if err := s.writeCheckpoint(active.number); !errors.Is(err, errClosing) {
		return err
	}
	return nil
}

// pacedWriter writes in units that it hands to the disk at once and then drops from the page cache.
type pacedWriter struct {
	file      disk.File
	offset    int64
	buffer    []byte
	writeback writebackWindow
	yielder   *yielder
	// isAhead, unless nil, reports whether the writer should pause at offset.
	isAhead func(offset int64) bool
}

// flushBuffer sleeps for as long as the disk took, which leaves half of the disk's time to the log and to reads.
func (w *pacedWriter) flushBuffer() error {
	const maxSleepDuration = 100 * time.Millisecond
	if err := w.yielder.writeAt(w.file, w.buffer, w.offset); err != nil {
		return err
	}
	w.offset, w.buffer = w.offset+int64(len(w.buffer)), w.buffer[:0]
	if alignToUnit(w.offset) == w.writeback.startedOffset {
		return nil
	}
	startedAt := time.Now()
	err := w.writeback.advanceTo(w.file, alignToUnit(w.offset))
	time.Sleep(min(time.Since(startedAt), maxSleepDuration))
	if w.isAhead != nil && w.isAhead(w.offset) {
		time.Sleep(idleStepInterval - time.Since(startedAt))
	}
	evictBefore(w.file, w.writeback.completedOffset)
	return err
}

// evictBefore drops the last units of a sequential transfer from the page cache.
func evictBefore(file disk.File, offset int64) {
	const evictionBytes = 16 * writebackBytes
	if offset >= evictionBytes {
		file.Advise(disk.Evict, offset-evictionBytes, evictionBytes)
	}
}

// writeCheckpoint has one caller at a time. The segment firstReplayedNumber was active before the call.
func (s *Store) writeCheckpoint(firstReplayedNumber uint64) error {
	s.writeMutex.Lock()
	changeCount, checkpointBytes := s.changeCount, s.getCheckpointBytes()
	s.writeMutex.Unlock()
	if !s.hasSpace(2*checkpointBytes + s.options.DiskReserveBytes) {
		if err := s.removeCheckpointCopy(); err != nil {
			return err
		}
	}
	path := s.getPath(checkpointName)
	file, err := s.fileSystem.OpenFile(path+disk.TemporarySuffix, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	defer file.Close()
	writer := s.newCheckpointWriter(file)
	writer.buffer = record.AppendIntegerRecord(writer.buffer, record.CheckpointStartKind, record.FormatVersion, s.hashKey[0], s.hashKey[1], firstReplayedNumber)
	s.purgeMutex.Lock() // Replay does not repeat a purge that was logged before firstReplayedNumber, so that must end first.
	writer.buffer, err = s.appendManifest(s.appendOwner(writer.buffer))
	s.purgeMutex.Unlock()
	if err != nil {
		return err
	}
	for rangeID := range s.getRangeLimit() {
		if err := s.writeRange(&writer, rangeID); err != nil {
			return err
		}
	}
	s.writeMutex.Lock()
	endAddress := s.getEndAddress()
	s.writeMutex.Unlock()
	writer.buffer = record.AppendIntegerRecord(writer.buffer, record.CheckpointEndKind, uint64(endAddress), checkpointRevision)
	// The directory is synced so that no deleted segment, which the manifest omits, returns after a power loss.
	if err := errors.Join(writer.flushBuffer(), s.syncLog(), s.fileSystem.SyncDirectory(s.directory)); err != nil {
		return err
	}
	if err := s.removeCheckpointCopy(); err != nil {
		return err
	}
	// Otherwise the rename would free the previous checkpoint under the directory's lock, which a new segment needs.
	previous := s.holdIfLarge(checkpointName)
	if err := s.queueReclaim(previous, disk.PublishFile(s.fileSystem, file, path+disk.TemporarySuffix, path)); err != nil {
		return err
	}
	file.Advise(disk.Evict, 0, 0)
	s.checkpointBuffer = writer.buffer
	// syncMutex keeps a running Sync from using a segment that becomes collectable.
	s.syncMutex.Lock()
	s.writeMutex.Lock()
	s.firstReplayedNumber, s.checkpointChangeCount = firstReplayedNumber, changeCount
	s.writeMutex.Unlock()
	s.syncMutex.Unlock()
	s.collectionSignal.notify()
	return s.removeHints(0, func(number uint64) bool { return number < firstReplayedNumber })
}

func (s *Store) writeRange(writer *pacedWriter, rangeID topology.RangeID) error {
	storedRange := s.getRange(rangeID)
	if storedRange == nil {
		return nil
	}
	s.writeMutex.Lock()
	header := record.UpdateHeader{RangeID: rangeID, TombstoneFloor: storedRange.tombstoneFloor.Load(), State: storedRange.state}
	s.writeMutex.Unlock()
	writer.buffer = header.AppendTo(writer.buffer)
	for _, current := range storedRange.table.IteratePages(0) {
		start := len(writer.buffer)
		buffer := appendPage(writer.buffer, rangeID, current)
		writer.yielder.addWork(len(buffer) - start)
		if writer.buffer = buffer; len(buffer) < writebackBytes {
			continue
		}
		if s.isClosing() {
			return errClosing
		}
		if err := writer.flushBuffer(); err != nil {
			return err
		}
	}
	return nil
}

// appendPage appends several records if keys that share a prefix of their hash have enlarged the page beyond one.
func appendPage(buffer []byte, rangeID topology.RangeID, source *index.Page) []byte {
	start := len(buffer)
	buffer = append(record.BeginRecord(buffer, record.PageKind, rangeID), continuedPageDepth)
	for e := range source.IterateEntries() {
		if len(buffer)-start+index.EntryBytes > record.MaxUpdateBytes {
			record.FinishRecord(buffer[start:])
			start = len(buffer)
			buffer = append(record.BeginRecord(buffer, record.PageKind, rangeID), continuedPageDepth)
		}
		buffer = index.AppendEntry(buffer, &e)
	}
	buffer[start+record.HeaderBytes] = source.Depth
	record.FinishRecord(buffer[start:])
	return buffer
}
