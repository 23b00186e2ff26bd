package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// A hint file has the effect of a sealed and durable log segment on the index, so that replay need not read its values.
// It is a cache: it is never synced, and replay reads the segment instead of a hint that is missing or does not match.
const (
	hintExtension   = "hint"
	hintHeaderBytes = record.HeaderBytes + 16
	// A store whose mean record is smaller than minHintedRecordBytes gains too little from hints.
	minHintedRecordBytes = 4 * (record.HeaderBytes + index.EntryBytes)
)

func (g *segment) getHintName() string {
	return fmt.Sprintf(segmentNameFormat, g.number, g.segmentIndex, hintExtension)
}

// writeHintsIfDue writes hints if replay would otherwise read more than maxUnhintedBytes of values.
func (s *Store) writeHintsIfDue() error {
	const maxUnhintedBytes = 256 << 20
	s.writeMutex.Lock()
	isDue := s.getCheckpointInterval() > maxUnhintedBytes && s.liveBytes > s.entryCount*minHintedRecordBytes
	s.writeMutex.Unlock()
	if !isDue || !s.hasSpace(record.MaxUpdateBytes) {
		return nil
	}
	return s.writeHints()
}

// writeHints has one caller at a time.
func (s *Store) writeHints() error {
	s.syncMutex.Lock()
	syncedNumber := s.syncedAddress.GetNumber()
	s.syncMutex.Unlock()
	for !s.isClosing() {
		s.writeMutex.Lock()
		next := s.getSegmentsFrom(max(s.hintedNumber+1, s.firstReplayedNumber))[0]
		next.referenceCount.Add(1) // A checkpoint may make it collectable meanwhile.
		s.writeMutex.Unlock()
		if next.number >= syncedNumber {
			return next.releaseReference()
		}
		s.hintedNumber = next.number
		if err := errors.Join(s.writeHint(next), next.releaseReference()); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) writeHint(sealed *segment) error {
	hint, err := s.buildHint(sealed)
	if err != nil || hint == nil {
		return s.handleScanError(sealed, err)
	}
	file, err := s.fileSystem.OpenFile(s.getPath(sealed.getHintName()), os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	writer := pacedWriter{file: file, yielder: &s.hintYielder}
	for unit := range slices.Chunk(hint, writebackBytes) {
		if writer.buffer = unit; err == nil {
			err = writer.flushBuffer()
		}
	}
	file.Advise(disk.StartWriteback, 0, 0)
	return errors.Join(err, file.Close())
}

// getMaxHintBytes fits a record, and the memory of replay, which holds a hint and its decoded form at once.
func (s *Store) getMaxHintBytes() int64 { return min(record.MaxUpdateBytes/2, s.getDecoderBytes()) }

// buildHint returns nil if the hint exceeds getMaxHintBytes.
func (s *Store) buildHint(sealed *segment) (record.Record, error) {
	sample, err := sampleSegment(sealed.file, sealed.size)
	if err != nil {
		return nil, err
	}
	hint := record.AppendIntegers(record.BeginRecord(make([]byte, 0, min(sealed.size/16, s.getMaxHintBytes())), record.HintKind, 0), uint64(sample.size), sample.digest)
	if summarized := s.appendSummaryContent(hint, sealed, int(s.getMaxHintBytes())); summarized != nil {
		record.FinishRecord(summarized)
		return summarized, nil
	}
	reader := record.Reader{File: s.newSequentialReader(sealed, &s.hintYielder)}
	if _, err := reader.ReadAfterOwner(); err != nil {
		return nil, sealed.wrapError(reader.Offset, err)
	}
	if hint, err = s.appendIndexChanges(hint, sealed, &reader, new(recentBatches), sealed.size, int(s.getMaxHintBytes())); err != nil || reader.Offset < sealed.size {
		return nil, err
	}
	record.FinishRecord(hint)
	return hint, nil
}

// appendIndexChanges appends the effect of reader's batches, until it reaches endOffset or hint has maxBytes. It does not read those in recent.
// Of the headers that only set the applied position, it keeps the last one of each range.
func (s *Store) appendIndexChanges(hint []byte, source *segment, reader *record.Reader, recent *recentBatches, endOffset int64, maxBytes int) ([]byte, error) {
	positions := map[topology.RangeID]storage.Position{}
	var decoded replayedBatch
	for reader.Offset < endOffset && len(hint) < maxBytes {
		batch, end := recent.takeBatch(source.getAddress(reader.Offset))
		if end != 0 {
			reader.Offset, reader.Unread = int64(end-source.getAddress(0)), nil
		} else if err := s.readBatch(reader, source.segmentIndex, &decoded); err != nil {
			return nil, source.wrapError(reader.Offset, err)
		} else {
			batch = decoded
		}
		for header, entries := range batch.iterateUpdates() {
			if header.IsClear {
				delete(positions, header.RangeID)
			}
			if header.State.Applied != (storage.Position{}) {
				positions[header.RangeID] = header.State.Applied
			}
			if header.IsClear || header.TombstoneFloor != 0 || header.State.Metadata != nil {
				hint = header.AppendTo(hint)
			}
			for entryIndex := range entries {
				hint = index.AppendMove(hint, entries[entryIndex].rangeID, &entries[entryIndex].Entry)
			}
		}
	}
	for _, rangeID := range slices.Sorted(maps.Keys(positions)) {
		hint = (&record.UpdateHeader{RangeID: rangeID, State: storage.RangeState{Applied: positions[rangeID]}}).AppendTo(hint)
	}
	return hint, nil
}

// readHint returns nil unless the segment has a valid hint. The last batch may take a hint beyond getMaxHintBytes.
func (s *Store) readHint(replayed *segment) record.Record {
	content, err := disk.ReadPrefix(s.fileSystem, s.getPath(replayed.getHintName()), 2*s.getMaxHintBytes())
	if err != nil || !record.Record(content).IsValid() {
		return nil
	}
	var size, digest uint64
	if record.Record(content).DecodeIntegers(record.HintKind, &size, &digest) != nil && record.Record(content).DecodeIntegers(record.LegacyHintKind, &size, &digest) != nil {
		return nil
	}
	if sample, err := sampleSegment(replayed.file, replayed.size); err != nil || sample != (segmentSample{int64(size), digest}) {
		return nil
	}
	return content
}

func (d *decodedSegment) decodeHint(hint record.Record) error {
	for reader := (record.Reader{File: bytes.NewReader(hint), Offset: hintHeaderBytes, Unread: hint[hintHeaderBytes:]}); reader.Offset < int64(len(hint)); {
		next, err := reader.ReadRecord()
		if err == nil && index.IsMoveRecord(next) {
			moved := rangeEntry{rangeID: next.GetRangeID()}
			err = moved.DecodeFrom(next.GetBody())
			d.addEntry(&moved)
		} else if err == nil {
			var header record.UpdateHeader
			header, err = next.DecodeUpdate()
			d.addHeader(header)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removeHints removes the hints and summaries of the segments whose number isObsolete accepts, except the summaries up to keptSummaryNumber.
func (s *Store) removeHints(keptSummaryNumber uint64, isObsolete func(number uint64) bool) error {
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		parsed, _ := parseSegmentName(name)
		if (name == parsed.getHintName() || name == parsed.getSummaryName() && parsed.number > keptSummaryNumber) && isObsolete(parsed.number) {
			if err := s.fileSystem.Remove(s.getPath(name)); err != nil {
				return err
			}
		}
	}
	return nil
}
