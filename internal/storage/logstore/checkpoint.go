package logstore

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/disk"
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

// getCheckpointInterval returns the bytes of log between two checkpoints. It requires writeMutex.
func (s *Store) getCheckpointInterval() int64 {
	checkpointBytes := s.getCheckpointBytes()
	return max(2*s.options.minSegmentBytes, checkpointBytes, min(8*checkpointBytes, s.liveBytes/8), s.getRecentBytes()/8)
}

func (s *Store) getCheckpointBytes() int64 { return s.entryCount*index.EntryBytes + s.metadataBytes }

// countSealedBytes returns the size of the sealed log segments from firstNumber on. It requires writeMutex.
func (s *Store) countSealedBytes(firstNumber uint64) int64 {
	sealedBytes := -s.getActiveSegment().size
	for _, counted := range s.getSegmentsFrom(firstNumber) {
		sealedBytes += counted.size
	}
	return sealedBytes
}

func (s *Store) isCheckpointDue() bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.countSealedBytes(s.firstReplayedNumber) >= s.getCheckpointInterval() || s.lastDamagedNumber >= s.firstReplayedNumber
}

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
}

// flushBuffer sleeps for as long as the disk took, which leaves half of the disk's time to the log and to reads.
func (w *pacedWriter) flushBuffer() error {
	const evictionBytes, maxSleepDuration = 16 * writebackBytes, 100 * time.Millisecond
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
	if w.writeback.completedOffset >= evictionBytes {
		w.file.Advise(disk.Evict, w.writeback.completedOffset-evictionBytes, evictionBytes)
	}
	return err
}

// writeCheckpoint has one caller at a time. The segment firstReplayedNumber was active before the call.
func (s *Store) writeCheckpoint(firstReplayedNumber uint64) error {
	if err := s.removeCheckpointCopy(); err != nil {
		return err
	}
	path := s.getPath(checkpointName)
	file, err := s.fileSystem.OpenFile(path+disk.TemporarySuffix, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	defer file.Close()
	writer := pacedWriter{file: file, buffer: s.checkpointBuffer[:0], yielder: &s.checkpointYielder}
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
	// Otherwise the rename would free the previous checkpoint under the directory's lock, which a new segment needs.
	if previous, err := s.fileSystem.OpenFile(path, 0); err == nil {
		defer previous.Close()
	}
	if err := disk.PublishFile(s.fileSystem, file, path+disk.TemporarySuffix, path); err != nil {
		return err
	}
	file.Advise(disk.Evict, 0, 0)
	s.checkpointBuffer = writer.buffer
	// syncMutex keeps a running Sync from using a segment that becomes collectable.
	s.syncMutex.Lock()
	s.writeMutex.Lock()
	s.firstReplayedNumber = firstReplayedNumber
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

// checkpointHeader is the content of the records before the first range.
type checkpointHeader struct {
	revision                     uint64 // From the end record.
	version, firstReplayedNumber uint64
	hashKey                      [2]uint64
	owner                        storage.Owner
	manifest                     manifest
}

func readCheckpointHeader(reader *record.Reader) (header checkpointHeader, _ error) {
	next, err := reader.ReadRecord()
	if err == nil {
		err = next.DecodeIntegers(record.CheckpointStartKind, &header.version)
	}
	if err != nil {
		return header, err
	}
	if header.version < 1 || header.version > record.FormatVersion {
		return header, fmt.Errorf("the store's format version is %d, but this program supports 1 to %d", header.version, record.FormatVersion)
	}
	err = next.DecodeIntegers(record.CheckpointStartKind, &header.version, &header.hashKey[0], &header.hashKey[1], &header.firstReplayedNumber)
	if err != nil || header.version == 1 {
		return header, err
	}
	next, err = reader.ReadRecord()
	if err != nil {
		return header, err
	}
	if !next.IsOwner() {
		return header, next.NewFormatError("an owner")
	}
	header.owner = storage.DecodeOwner(next.GetBody())
	next, err = reader.ReadRecord()
	if err == nil {
		header.manifest, err = decodeManifest(next)
	}
	return header, err
}

// loadCheckpoint also returns the address that the log must reach.
func (s *Store) loadCheckpoint() (header checkpointHeader, endAddress uint64, _ error) {
	file, err := s.fileSystem.OpenFile(s.getPath(s.options.getCheckpointName()), 0)
	if err != nil {
		return header, 0, err
	}
	defer file.Close()
	reader := record.Reader{File: file}
	if reader.MaxRecordBytes, err = file.GetSize(); err != nil { // Earlier releases wrote a page of any size as one record.
		return header, 0, err
	}
	header, err = readCheckpointHeader(&reader)
	s.hashKey, s.firstReplayedNumber = header.hashKey, header.firstReplayedNumber
	for err == nil {
		var next record.Record
		next, err = reader.ReadRecord()
		if err == nil && next.GetKind() == record.CheckpointEndKind {
			err = next.DecodeIntegers(record.CheckpointEndKind, &endAddress)
			_ = next.DecodeIntegers(record.CheckpointEndKind, &endAddress, &header.revision) // It is optional.
			break
		} else if err == nil {
			err = s.loadRange(next, &reader)
		}
	}
	if err != nil {
		return header, 0, fmt.Errorf("%s near offset %d: %w", s.options.getCheckpointName(), reader.Offset, err)
	}
	file.Advise(disk.Evict, 0, 0)
	return header, endAddress, nil
}

func (s *Store) loadRange(first record.Record, reader *record.Reader) error {
	header, err := first.DecodeUpdate()
	if err != nil {
		return err
	}
	s.applyHeader(&header)
	storedRange := s.getOrCreateRange(header.RangeID)
	var pages []*index.Page
	var depth uint8
	for hash := uint64(0); hash != 0 || len(pages) == 0; hash = index.GetNextPageHash(hash, pages[len(pages)-1].Depth) {
		loaded, err := s.loadPage(reader, storedRange, hash)
		if err != nil {
			return err
		}
		pages, depth = append(pages, loaded), max(depth, loaded.Depth)
	}
	if depth > index.GetMaxDepth(len(pages)) {
		return fmt.Errorf("%w: range %d has %d pages with a depth of %d", storage.ErrCorrupt, header.RangeID, len(pages), depth)
	}
	storedRange.table.SetPages(pages)
	return nil
}

// loadPage reads the page that starts at hash.
func (s *Store) loadPage(reader *record.Reader, storedRange *rangeIndex, hash uint64) (*index.Page, error) {
	for s.entryBuffer = s.entryBuffer[:0]; ; {
		next, err := reader.ReadRecord()
		if err != nil {
			return nil, err
		}
		body := next.GetBody()
		if next.GetKind() != record.PageKind || len(body)%index.EntryBytes != 1 || body[0] != continuedPageDepth && (body[0] > index.MaxDepth || hash<<body[0] != 0) {
			return nil, next.NewFormatError("the next page")
		}
		for encoded := body[1:]; len(encoded) > 0; encoded = encoded[index.EntryBytes:] {
			e, err := index.DecodeEntry(encoded)
			if err != nil {
				return nil, err
			}
			s.accountRecord(storedRange, 0, record.Location(e.Location), e.Version)
			s.entryBuffer = append(s.entryBuffer, e)
		}
		if body[0] != continuedPageDepth {
			return index.NewPage(body[0], s.entryBuffer), nil
		}
	}
}
