package logstore

import (
	"errors"
	"fmt"
	"iter"
	"os"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// A summary file has the effect of the durable part of a replayed log segment on the index, so that Salvage can continue
// after damage in the segment. It is an owner record and then summary records, each for the next whole batches.
// Unlike a hint, it also covers the active segment and depends on none of the segment's bytes. It is never synced.
const (
	summaryExtension   = "summary"
	summaryRecordBytes = 64 << 10 // The batch that reaches this size ends a record.
)

func (g *segment) getSummaryName() string {
	return fmt.Sprintf(segmentNameFormat, g.number, g.segmentIndex, summaryExtension)
}

// summaryRecord covers the log from start to end. The first one of a file starts at the end of the previous segment.
type summaryRecord struct {
	start, end record.LogAddress
	encoded    record.Record
}

// summaryWriter is the state of writeSummaries.
type summaryWriter struct {
	endAddress record.LogAddress // The log before it needs no further summary.
	fileSize   int64             // Of the summary of endAddress's segment.
	reader     record.Reader
	buffer     []byte
	yielder    yielder
	recent     recentBatches
}

// iterateSummary yields the valid prefix of the segment's summary.
func (s *Store) iterateSummary(summarized *segment) iter.Seq[summaryRecord] {
	return func(yield func(summaryRecord) bool) {
		file, err := s.fileSystem.OpenFile(s.getPath(summarized.getSummaryName()), 0)
		if err != nil {
			return
		}
		defer file.Close()
		reader := record.Reader{File: file, MaxRecordBytes: 2 * record.MaxUpdateBytes}
		if owner, _ := reader.ReadRecord(); !owner.IsOwner() || storage.DecodeOwner(owner.GetBody()).InstanceID != s.getInstanceID() {
			return
		}
		for {
			var start, end uint64
			next, err := reader.ReadRecord()
			if err != nil || next.DecodeIntegers(record.SummaryKind, &start, &end) != nil || record.LogAddress(end) > summarized.getAddress(summarized.size) ||
				!yield(summaryRecord{record.LogAddress(start), record.LogAddress(end), next}) {
				return
			}
		}
	}
}

// inferSyncedAddress replaces an invalid sync mark. A summary covers only durable log. The copy of the checkpoint may
// be outdated after a downgrade, and then its replay does not reach the last segment.
func (s *Store) inferSyncedAddress() (syncedAddress record.LogAddress) {
	for _, replayed := range s.getSegmentsFrom(s.firstReplayedNumber) {
		if s.options.usesCheckpointCopy {
			syncedAddress = replayed.getAddress(1)
		}
		for next := range s.iterateSummary(replayed) {
			syncedAddress = max(syncedAddress, next.end)
		}
	}
	return syncedAddress
}

// decodeSummary adds the summary record that continues the log at validEnd, and moves the reader to its end.
// It may repeat batches before validEnd, as replay does after a checkpoint.
func (s *Store) decodeSummary(d *decodedSegment, validEnd record.LogAddress) (isDecoded bool, _ error) {
	if !s.options.isSalvaging {
		return false, nil
	}
	for next := range s.iterateSummary(d.source) {
		if next.start <= validEnd && validEnd < next.end && next.end.GetNumber() == d.source.number {
			d.isDamaged, d.reader.Offset, d.reader.Unread = true, int64(next.end-d.source.getAddress(0)), nil
			return true, d.decodeHint(next.encoded)
		}
	}
	return false, nil
}

// writeSummaries extends the summaries to the synced end of the log. It has one caller at a time.
func (s *Store) writeSummaries() error {
	s.syncMutex.Lock()
	syncedAddress := s.syncedAddress
	s.syncMutex.Unlock()
	for w := &s.summaries; w.endAddress < syncedAddress && s.hasSpace(s.options.DiskReserveBytes/2); {
		s.writeMutex.Lock()
		next := s.getSegmentsFrom(max(w.endAddress.GetNumber(), s.firstReplayedNumber))[0]
		next.referenceCount.Add(1) // A checkpoint may make it collectable meanwhile.
		endAddress, remainingBytes := min(next.getAddress(next.size), syncedAddress), s.countSealedBytes(next.number)
		isDamaged := next.number <= s.lastDamagedNumber // Its summary could not be written again.
		s.writeMutex.Unlock()
		if next.number > syncedAddress.GetNumber() || s.isClosing() && remainingBytes > 2*maxSegmentBytes {
			return next.releaseReference()
		}
		w.endAddress = max(w.endAddress, next.getAddress(0))
		isSealed := next.number < syncedAddress.GetNumber()
		var err error
		if !isDamaged && (!isSealed || w.endAddress > next.getAddress(0) || !s.hasCompleteSummary(next)) {
			err = s.extendSummary(next, endAddress)
			next.isSummarized.Store(isSealed && err == nil && w.endAddress == endAddress)
		}
		if isSealed || isDamaged || err != nil {
			w.endAddress = next.getAddress(1 << record.OffsetBits)
		}
		if err := errors.Join(s.handleScanError(next, err), next.releaseReference()); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) hasCompleteSummary(sealed *segment) bool {
	for next := range s.iterateSummary(sealed) {
		if next.end == sealed.getAddress(sealed.size) {
			return true
		}
	}
	return false
}

// appendSummaryContent appends the index changes of a sealed segment from the summary that this process has written.
// It returns nil if that is incomplete, or if hint would exceed maxBytes.
func (s *Store) appendSummaryContent(hint []byte, sealed *segment, maxBytes int) []byte {
	if !sealed.isSummarized.Load() {
		return nil
	}
	end := sealed.getAddress(0)
	for next := range s.iterateSummary(sealed) {
		if max(next.start, sealed.getAddress(0)) != end || len(hint)+len(next.encoded) > maxBytes {
			return nil
		}
		if hint, end = append(hint, next.encoded[hintHeaderBytes:]...), next.end; end == sealed.getAddress(sealed.size) {
			return hint
		}
	}
	return nil
}

// extendSummary covers the segment up to endAddress, which is the durable end of a batch.
func (s *Store) extendSummary(source *segment, endAddress record.LogAddress) error {
	w, flags := &s.summaries, 0
	w.reader.ResetTo(s.newSequentialReader(source, &w.yielder))
	w.reader.Offset, w.reader.ChunkBytes, w.buffer = int64(w.endAddress-source.getAddress(0)), yieldBytes, w.buffer[:0]
	startAddress := uint64(w.endAddress)
	if w.reader.Offset == 0 {
		first, err := w.reader.ReadAfterOwner()
		if err == nil {
			err = first.DecodeIntegers(record.SegmentStartKind, &startAddress)
		}
		if err != nil {
			return source.wrapError(0, err)
		}
		w.buffer, w.fileSize, flags = s.appendOwner(w.buffer), 0, os.O_CREATE|os.O_TRUNC
	}
	file, err := s.fileSystem.OpenFile(s.getPath(source.getSummaryName()), flags)
	if flags == 0 && errors.Is(err, os.ErrNotExist) { // A checkpoint or an operator has deleted it.
		w.endAddress = source.getAddress(0)
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	for endOffset := int64(endAddress - source.getAddress(0)); record.LogAddress(startAddress) < endAddress; w.buffer = w.buffer[:0] {
		start := len(w.buffer)
		w.buffer = record.AppendIntegers(record.BeginRecord(w.buffer, record.SummaryKind, 0), startAddress, 0)
		if w.buffer, err = s.appendIndexChanges(w.buffer, source, &w.reader, &w.recent, endOffset, summaryRecordBytes); err != nil {
			return err
		}
		startAddress = uint64(source.getAddress(w.reader.Offset))
		record.AppendIntegers(w.buffer[:start+hintHeaderBytes-8], startAddress)
		record.FinishRecord(w.buffer[start:])
		if err := w.yielder.writeAt(file, w.buffer, w.fileSize); err != nil {
			return err
		}
		w.fileSize += int64(len(w.buffer))
	}
	file.Advise(disk.StartWriteback, 0, 0)
	w.endAddress = endAddress
	return nil
}
