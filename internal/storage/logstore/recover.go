package logstore

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/disk"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	syncMarkName = "synced"
	// damageReportName holds the error with which a running store found itself corrupt.
	damageReportName = "corrupt"
)

func (s *Store) recoverState() error {
	if err := CheckOwner(s.directory, s.options); err != nil {
		return err
	}
	if err := disk.CreateDirectory(s.fileSystem, s.directory, disk.PrivateDirectoryMode); err != nil {
		return err
	}
	if report, err := disk.ReadFile(s.fileSystem, s.getPath(damageReportName)); err == nil && !s.options.isSalvaging {
		return fmt.Errorf("%w: the file %s reports: %s", storage.ErrCorrupt, s.getPath(damageReportName), trimOwner(report))
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return err
	}
	if !slices.Contains(names, s.options.getCheckpointName()) {
		if err := s.createStore(names); err != nil {
			return err
		}
	}
	header, checkpointAddress, err := s.loadCheckpoint()
	if err != nil {
		return err
	}
	markAddress, err := s.openSyncMark()
	if err != nil {
		return err
	}
	if err := s.openSegments(names); err != nil {
		return err
	}
	if markAddress == 0 {
		markAddress = uint64(s.inferSyncedAddress())
	}
	if err := s.recoverLog(record.LogAddress(max(checkpointAddress, markAddress)), header.revision); err != nil {
		return err
	}
	if err := s.prepareSamples(header.manifest); err != nil {
		return err
	}
	if s.options.isSalvaging {
		if err := s.finishSalvage(); err != nil {
			return err
		}
	}
	if header.version == 1 {
		if err := s.migrateStore(); err != nil {
			return err
		}
	}
	if err := s.recoverStagingFiles(names); err != nil {
		return err
	}
	return s.restoreMetadata()
}

// recoverLog replays the log, which must reach requiredAddress, and removes its torn end.
func (s *Store) recoverLog(requiredAddress record.LogAddress, revision uint64) error {
	if err := s.rewriteLog(requiredAddress); err != nil {
		return err
	}
	endAddress, err := s.replaySegments()
	if err != nil {
		return err
	}
	if endAddress < requiredAddress {
		return fmt.Errorf("%w: the log is valid up to %v, but was durable up to %v", storage.ErrCorrupt, endAddress, requiredAddress)
	}
	var purgeRecords []byte
	if revision < checkpointRevision {
		purgeRecords = s.purgeUpToFloors()
	}
	for segmentIndex, liveBytes := range &s.segmentLiveBytes {
		if liveBytes == 0 {
			continue
		}
		if holder := s.segmentTable[segmentIndex].Load(); holder == nil || holder.size < liveBytes || holder.isDiscarded(endAddress) {
			return fmt.Errorf("%w: the segment *-%05d.*, with %d live bytes, is missing or truncated", storage.ErrCorrupt, segmentIndex, liveBytes)
		}
	}
	if err = s.truncateLog(endAddress); err == nil && len(purgeRecords) > 0 {
		_, err = s.appendRecords(purgeRecords)
	}
	return err
}

// createStore writes the first checkpoint, which precedes every other file.
func (s *Store) createStore(names []string) error {
	for _, name := range names {
		parsed, isSegment := parseSegmentName(name)
		if isSegment || s.options.isSalvaging || name == syncMarkName || name == parsed.getHintName() || isRedundantFile(name) || strings.HasSuffix(name, stagingSuffix) {
			return fmt.Errorf("%w: the file %s is missing", storage.ErrCorrupt, s.options.getCheckpointName())
		}
		if !strings.HasSuffix(name, disk.TemporarySuffix) && name != "lost+found" && name != retainedName {
			return fmt.Errorf("the directory holds %s, which is not a file of this storage engine", name)
		}
	}
	var hashKey [16]byte
	_, _ = rand.Read(hashKey[:]) // It never fails.
	s.hashKey = [2]uint64{binary.LittleEndian.Uint64(hashKey[:]), binary.LittleEndian.Uint64(hashKey[8:])}
	return s.writeCheckpoint(1)
}

// openSyncMark returns an address up to which the log is known to have been durable.
func (s *Store) openSyncMark() (markAddress uint64, err error) {
	s.syncMarkFile, err = s.fileSystem.OpenFile(s.getPath(syncMarkName), os.O_CREATE)
	if err != nil {
		return 0, err
	}
	mark, err := (&record.Reader{File: s.syncMarkFile}).ReadAfterOwner()
	if err == nil {
		err = mark.DecodeIntegers(record.SyncMarkKind, &markAddress)
	} else if errors.Is(err, record.ErrInvalidRecord) { // The last write of the mark may be torn.
		err = nil
	} else if errors.Is(err, syscall.EIO) {
		err = s.syncMarkFile.Truncate(0)
	}
	return markAddress, err
}

// openSegments opens the segments in the order of their numbers, so the newest one of a segment index takes it.
func (s *Store) openSegments(names []string) error {
	for _, name := range names {
		if parsed, isSegment := parseSegmentName(name); isSegment {
			if err := s.openSegment(parsed, 0); err != nil {
				return err
			}
		}
	}
	return nil
}

// rewriteLog makes the log after syncedAddress durable before replay reads it, since its last sync may have failed.
func (s *Store) rewriteLog(syncedAddress record.LogAddress) error {
	for _, written := range s.getSegmentsFrom(s.firstReplayedNumber) {
		offset := int64(max(syncedAddress, written.getAddress(0)) - written.getAddress(0))
		if offset >= written.size {
			continue
		}
		if err := s.repairTail(written, offset); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) repairTail(written *segment, syncedOffset int64) error {
	size, err := disk.RepairTail(written.file, syncedOffset)
	if err == nil {
		written.size, s.segmentBytes = size, s.segmentBytes-written.size+size
	}
	return err
}

// replaySegments applies the longest valid prefix of the log after the checkpoint, and returns its end.
func (s *Store) replaySegments() (endAddress record.LogAddress, _ error) {
	var reader record.Reader
	var previous segmentSample
	var batch replayedBatch
	for index, replayed := range s.getSegmentsFrom(s.firstReplayedNumber) {
		reader.ResetTo(replayed.file)
		reader.ChunkBytes = sampleBytes
		previousEnd, previousDigest := uint64(0), previous.digest
		start, err := reader.ReadAfterOwner()
		if err == nil {
			err = start.DecodeIntegers(record.SegmentStartKind, &previousEnd)
			_ = start.DecodeIntegers(record.SegmentStartKind, &previousEnd, &previousDigest) // Format 1 has no digest.
		}
		hasDiverged := previousDigest != previous.digest && endAddress.GetNumber() != s.lastDamagedNumber
		if index == 0 && replayed.number != s.firstReplayedNumber || err == nil && index > 0 && (record.LogAddress(previousEnd) != endAddress || hasDiverged) {
			break
		}
		if errors.Is(err, record.ErrInvalidRecord) {
			var isApplied bool
			if isApplied, err = s.replaySummary(replayed, cmp.Or(endAddress, replayed.getAddress(0)), &reader); !isApplied {
				break
			}
		}
		if err == nil {
			endAddress, err = s.replaySegment(replayed, &reader, &batch)
		}
		if err != nil {
			return 0, replayed.wrapError(reader.Offset, err)
		}
		previous, err = sampleSegment(replayed.file, int64(endAddress-replayed.getAddress(0)))
		if err != nil {
			return 0, err
		}
	}
	return endAddress, nil
}

// replaySegment applies the valid batches that follow the start record, and returns their end.
func (s *Store) replaySegment(replayed *segment, reader *record.Reader, batch *replayedBatch) (record.LogAddress, error) {
	batch.segmentIndex = replayed.segmentIndex
	if hint := s.readHint(replayed); hint != nil {
		if hint.GetKind() == record.HintKind { // Otherwise truncateLog removes it, so that a downgrade does not replay it.
			s.hintedNumber = replayed.number
		}
		return replayed.getAddress(replayed.size), s.applyHint(hint, batch)
	}
	reader.File, reader.ChunkBytes = &prefetchingReader{file: replayed.file, distance: 8 * record.ReadChunkBytes}, 0
	for {
		endAddress := replayed.getAddress(reader.Offset)
		if err := s.readBatch(reader, replayed.segmentIndex, batch); err == nil {
			s.replayBatch(batch)
		} else if !errors.Is(err, record.ErrInvalidRecord) {
			return 0, err
		} else if isApplied, err := s.replaySummary(replayed, endAddress, reader); !isApplied || err != nil {
			return endAddress, err
		}
	}
}

func (s *Store) replayBatch(batch *replayedBatch) {
	entryIndex := 0
	for header, entries := range batch.iterateUpdates() {
		s.applyHeader(header)
		for range entries {
			s.replayEntry(batch.entries, entryIndex, batch.segmentIndex)
			entryIndex++
		}
	}
}

// replayEntry is called with ascending values of index.
func (s *Store) replayEntry(entries []rangeEntry, index, replayedSegmentIndex int) {
	if remaining := entries[index:]; index%PrefetchKeyCount == 0 {
		s.prefetchEntries(len(remaining), func(distance int) indexKey {
			return indexKey{remaining[distance].rangeID, remaining[distance].GetFingerprint()}
		})
	}
	// Replay applies a purge at once. In memory it took many steps, between which collection could move a tombstone.
	next := &entries[index]
	if isMove := record.Location(next.Location).GetSegmentIndex() != replayedSegmentIndex; !isMove || !s.isPurgedTombstone(next) {
		s.putEntry(next.rangeID, next.Entry)
	}
}

// prefetchingReader replaces the readahead that is disabled on segments.
type prefetchingReader struct {
	file disk.File
	// distance is the number of bytes that are requested beyond each read.
	distance, prefetchedOffset int64
}

func (r *prefetchingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	// One call reads no more than the device's readahead limit.
	for ; r.prefetchedOffset < offset+int64(len(buffer))+r.distance; r.prefetchedOffset += record.ReadChunkBytes / 2 {
		r.file.Advise(disk.Prefetch, r.prefetchedOffset, record.ReadChunkBytes/2)
	}
	return r.file.ReadAt(buffer, offset)
}

// rangeEntry is an entry that replay has read and not applied yet.
type rangeEntry struct {
	rangeID topology.RangeID
	index.Entry
}

// replayedBatch is a sequence of updates that replay applies as a whole.
type replayedBatch struct {
	segmentIndex int // Of the segment that has the updates.
	headers      []record.UpdateHeader
	entries      []rangeEntry
}

func (b *replayedBatch) iterateUpdates() iter.Seq2[*record.UpdateHeader, []rangeEntry] {
	return func(yield func(*record.UpdateHeader, []rangeEntry) bool) {
		entries := b.entries
		for index := 0; index < len(b.headers) && yield(&b.headers[index], entries[:b.headers[index].WriteCount]); index++ {
			entries = entries[b.headers[index].WriteCount:]
		}
	}
}

// readBatch replaces batch by the updates up to the next one that is not continued.
func (s *Store) readBatch(reader *record.Reader, segmentIndex int, batch *replayedBatch) error {
	batch.headers, batch.entries = batch.headers[:0], batch.entries[:0]
	for len(batch.headers) == 0 || batch.headers[len(batch.headers)-1].IsContinued {
		next, err := reader.ReadRecord()
		if err != nil {
			return err
		}
		header, err := next.DecodeUpdate()
		if err != nil {
			return err
		}
		batch.headers = append(batch.headers, header)
		for range header.WriteCount {
			replayed, err := s.readEntry(reader, segmentIndex)
			if err != nil {
				return err
			}
			batch.entries = append(batch.entries, replayed)
		}
	}
	return nil
}

// readEntry reads a write or a move.
func (s *Store) readEntry(reader *record.Reader, segmentIndex int) (result rangeEntry, _ error) {
	offset := reader.Offset
	next, err := reader.ReadRecord()
	if err != nil {
		return result, err
	}
	var write storage.Write
	if result.rangeID = next.GetRangeID(); index.IsMoveRecord(next) {
		result.Entry, err = index.DecodeEntry(next.GetBody())
	} else if err = next.DecodeWrite(&write); err == nil {
		result.Entry = newEntry(s.getFingerprint(write.Key), &write, record.NewLocation(segmentIndex, offset, len(next), write.Exists))
	}
	return result, err
}

// isDiscarded reports whether the segment is a part of the log that follows endAddress.
func (g *segment) isDiscarded(endAddress record.LogAddress) bool {
	return !g.isCold && g.getAddress(0) >= endAddress
}

// truncateLog durably removes everything after endAddress, and the segments whose deletion a crash has undone.
func (s *Store) truncateLog(endAddress record.LogAddress) error {
	for _, opened := range slices.Concat(s.segments, s.coldSegments) {
		if opened.isDiscarded(endAddress) || s.segmentTable[opened.segmentIndex].Load() != opened {
			if err := s.deleteSegment(opened); err != nil {
				return err
			}
		}
	}
	s.hintedNumber = min(s.hintedNumber, max(endAddress.GetNumber(), 1)-1) // The last segment is active again.
	if err := s.removeHints(s.lastDamagedNumber, func(number uint64) bool { return number > s.hintedNumber }); err != nil {
		return err
	}
	if err := s.fileSystem.SyncDirectory(s.directory); err != nil {
		return err
	}
	if len(s.segments) == 0 {
		s.lastSegmentNumber = s.firstReplayedNumber - 1
		if err := s.startSegment(); err != nil {
			return err
		}
	} else if active, tornBytes := s.getActiveSegment(), int64(s.getEndAddress()-endAddress); tornBytes > 0 {
		active.size, s.segmentBytes = active.size-tornBytes, s.segmentBytes-tornBytes
		if err := active.file.Truncate(active.size); err != nil {
			return err
		}
	}
	for _, written := range s.segments { // rewriteLog has left no backlog.
		written.writeback = writebackWindow{written.size, written.size}
	}
	s.backlogBytes.Store(0)
	return s.Sync()
}
