package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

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

const (
	// partOverlapBytes after a part are read with it. They have the header of its last record, and usually the rest.
	partOverlapBytes = 8 * disk.BlockBytes
	// minWorkerPartCount keeps the goroutines' buffers small beside the index.
	minWorkerPartCount = 8
)

// checkpointLoader reads a checkpoint in parts of partBytes, concurrently. A part has the records that start in it.
type checkpointLoader struct {
	file, directFile     disk.File
	fileBytes, partBytes int64
	parts                []checkpointPart
	takenCount           atomic.Int64
}

type checkpointPart struct {
	// startOffset receives the offset of the first record that starts in this part or later.
	startOffset chan int64
	runs        []pageRun
	err         error // It follows runs.
}

// pageRun is a record that is no page, and the pages after it in the same part.
type pageRun struct {
	first  record.Record // Nil at the start of a part.
	pages  []*index.Page
	counts *rangeIndex // Only its counters are used.
}

// loadCheckpoint also returns the address that the log must reach.
func (s *Store) loadCheckpoint() (header checkpointHeader, endAddress uint64, err error) {
	name, loader := s.options.getCheckpointName(), checkpointLoader{partBytes: 2 * s.options.minSegmentBytes}
	for _, file := range []*disk.File{&loader.file, &loader.directFile} {
		if *file, err = s.fileSystem.OpenFile(s.getPath(name), 0); err != nil {
			return header, 0, err
		}
		defer (*file).Close()
	}
	loader.file.Advise(disk.DisableReadahead, 0, 0)
	loader.directFile.Advise(disk.BypassCache, 0, 0)
	if loader.fileBytes, err = loader.file.GetSize(); err != nil {
		return header, 0, err
	}
	reader := loader.newReader(0)
	var end record.Record
	if header, err = readCheckpointHeader(&reader); err == nil {
		s.hashKey, s.firstReplayedNumber = header.hashKey, header.firstReplayedNumber
		loader.loadParts(reader.Offset, &s.indexWriter)
		end, err = s.joinParts(loader.parts)
	}
	if err == nil {
		err = end.DecodeIntegers(record.CheckpointEndKind, &endAddress)
		_ = end.DecodeIntegers(record.CheckpointEndKind, &endAddress, &header.revision) // It is optional.
	}
	if err != nil {
		return header, 0, fmt.Errorf("%s: %w", name, err)
	}
	return header, endAddress, nil
}

func (l *checkpointLoader) newReader(offset int64) record.Reader {
	// Earlier releases wrote a page of any size as one record.
	return record.Reader{File: l.file, Offset: offset, ChunkBytes: sampleBytes, MaxRecordBytes: l.fileBytes}
}

// loadParts adds the entries of all parts to totals.
func (l *checkpointLoader) loadParts(startOffset int64, totals *indexWriter) {
	l.parts = make([]checkpointPart, l.fileBytes/l.partBytes+1)
	for partIndex := range l.parts {
		l.parts[partIndex].startOffset = make(chan int64, 1)
	}
	l.parts[0].startOffset <- startOffset
	var group sync.WaitGroup
	writers := make([]indexWriter, 2*getOpenWorkerCount(len(l.parts)/minWorkerPartCount/2)+1) // Half of them wait for the disk.
	for writerIndex := range writers {
		group.Go(func() {
			var writer indexWriter // The elements of writers share cache lines.
			buffer := disk.NewAlignedBuffer(int(min(l.partBytes, l.fileBytes)) + partOverlapBytes)
			for partIndex := l.takenCount.Add(1) - 1; partIndex < int64(len(l.parts)); partIndex = l.takenCount.Add(1) - 1 {
				l.loadPart(partIndex, buffer, &writer)
			}
			writers[writerIndex] = writer
		})
	}
	group.Wait()
	for writerIndex := range writers {
		totals.addTotals(&writers[writerIndex])
	}
}

// loadPart tells the next part its start before it verifies any record. If that start is wrong, this part has an error.
func (l *checkpointLoader) loadPart(partIndex int64, buffer []byte, writer *indexWriter) {
	part, bufferOffset, file := &l.parts[partIndex], partIndex*l.partBytes, l.directFile
	if bufferOffset+int64(len(buffer)) > l.fileBytes { // The end of the file is not aligned.
		file = l.file
	}
	readBytes, err := file.ReadAt(buffer, bufferOffset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	reader, endOffset := l.newReader(<-part.startOffset), min(bufferOffset+l.partBytes, l.fileBytes)
	reader.Unread = buffer[min(reader.Offset-bufferOffset, int64(readBytes)):readBytes]
	if partIndex+1 < int64(len(l.parts)) {
		l.parts[partIndex+1].startOffset <- l.skipRecords(reader.Unread, reader.Offset, endOffset)
	}
	part.runs = []pageRun{{counts: new(rangeIndex)}}
	for err == nil && reader.Offset < endOffset {
		var next record.Record
		if next, err = reader.ReadRecord(); err == nil && next.GetKind() == record.PageKind {
			err = writer.loadPage(next, &part.runs[len(part.runs)-1])
		} else if err == nil {
			part.runs = append(part.runs, pageRun{first: bytes.Clone(next), counts: new(rangeIndex)})
		}
	}
	if err != nil {
		part.err = fmt.Errorf("near offset %d: %w", reader.Offset, err)
	}
}

// skipRecords returns the offset of the first record from endOffset on, or the end of the file after an invalid size.
// records is the content of the file at startOffset.
func (l *checkpointLoader) skipRecords(records []byte, startOffset, endOffset int64) int64 {
	offset := startOffset
	for offset < endOffset {
		header := records[min(offset-startOffset, int64(len(records))):]
		if len(header) < record.HeaderBytes || binary.LittleEndian.Uint32(header[4:]) < record.HeaderBytes {
			return l.fileBytes
		}
		offset += int64(binary.LittleEndian.Uint32(header[4:]))
	}
	return offset
}

func (w *indexWriter) loadPage(encodedPage record.Record, run *pageRun) error {
	body := encodedPage.GetBody()
	if len(body)%index.EntryBytes != 1 {
		return encodedPage.NewFormatError("a page")
	}
	entryCount := len(body) / index.EntryBytes
	w.entryBuffer = slices.Grow(w.entryBuffer[:0], entryCount)[:entryCount]
	for entryIndex := range w.entryBuffer {
		e := &w.entryBuffer[entryIndex]
		if err := e.DecodeFrom(body[1+entryIndex*index.EntryBytes:]); err != nil {
			return err
		}
		w.accountRecord(run.counts, e, 0, record.Location(e.Location))
	}
	run.pages = append(run.pages, index.NewPage(body[0], w.entryBuffer))
	return nil
}

// joinParts creates the ranges, and returns the end record.
func (s *Store) joinParts(parts []checkpointPart) (record.Record, error) {
	current := pageRun{counts: new(rangeIndex)}
	for _, part := range parts {
		for _, next := range part.runs {
			if next.first == nil {
				current.pages = append(current.pages, next.pages...)
				current.counts.addCounts(next.counts)
				continue
			}
			if err := s.createRange(current); err != nil || next.first.GetKind() == record.CheckpointEndKind {
				return next.first, err
			}
			current = next
		}
		if part.err != nil {
			return nil, part.err
		}
	}
	return nil, fmt.Errorf("the end record is missing: %w", record.ErrInvalidRecord)
}

// createRange takes an update header with all pages of its range.
func (s *Store) createRange(run pageRun) error {
	if run.first == nil && len(run.pages) == 0 {
		return nil
	} else if run.first == nil {
		return fmt.Errorf("%w: %d pages precede the first range", storage.ErrCorrupt, len(run.pages))
	}
	header, err := run.first.DecodeUpdate()
	if err != nil {
		return err
	}
	pages := joinContinuedPages(run.pages)
	if !index.CoversAllHashes(pages) || s.getRange(header.RangeID) != nil {
		return fmt.Errorf("%w: range %d is repeated, or its %d pages have invalid depths", storage.ErrCorrupt, header.RangeID, len(pages))
	}
	s.applyHeader(&header)
	storedRange := s.getOrCreateRange(header.RangeID)
	storedRange.addCounts(run.counts)
	storedRange.table.SetPages(pages)
	return nil
}

// joinContinuedPages merges each page of continuedPageDepth into the next one.
func joinContinuedPages(pages []*index.Page) []*index.Page {
	joined := pages[:0]
	for _, next := range pages {
		if lastIndex := len(joined) - 1; lastIndex >= 0 && joined[lastIndex].Depth == continuedPageDepth {
			joined[lastIndex] = index.NewPage(next.Depth, slices.AppendSeq(slices.Collect(joined[lastIndex].IterateEntries()), next.IterateEntries()))
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
