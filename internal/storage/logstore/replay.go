package logstore

import (
	"cmp"
	"errors"
	"math"
	"runtime"
	"sync"
	"unsafe"

	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// maxOpenWorkerCount goroutines saturate a disk.
const maxOpenWorkerCount = 8

func getOpenWorkerCount(taskCount int) int {
	return min(runtime.GOMAXPROCS(0), maxOpenWorkerCount, taskCount)
}

// getDecoderBytes returns one decoder's share of Options.ReplayBytes.
func (s *Store) getDecoderBytes() int64 {
	return cmp.Or(s.options.ReplayBytes, math.MaxInt64/4) / int64(getOpenWorkerCount(maxOpenWorkerCount))
}

const (
	decodedHeaderBytes = int64(unsafe.Sizeof(record.UpdateHeader{}))
	decodedEntryBytes  = int64(unsafe.Sizeof(rangeEntry{}))
)

// decodedSegment is the effect of a log segment on the index, or of its next batches if isPartial is set.
type decodedSegment struct {
	source *segment
	reader record.Reader
	batch  replayedBatch
	// partitions has the updates in the order of the log, by range ID modulo its length.
	partitions         []replayedBatch
	decodedBytes       int64 // Of partitions.
	decoding, applying sync.WaitGroup

	startErr, err                  error // Of the start record, and of the rest.
	previousEnd, previousDigest    uint64
	hasPreviousDigest              bool              // Format 1 has none.
	endAddress                     record.LogAddress // Of the valid batches.
	isHinted, isDamaged, isPartial bool
}

func (d *decodedSegment) addHeader(header record.UpdateHeader) {
	partition := &d.partitions[int(header.RangeID)%len(d.partitions)]
	header.WriteCount = 0 // The moves that follow a header belong to any range.
	partition.headers = append(partition.headers, header)
	d.decodedBytes += decodedHeaderBytes + int64(len(header.State.Metadata))
}

func (d *decodedSegment) addEntry(added *rangeEntry) {
	partition := &d.partitions[int(added.rangeID)%len(d.partitions)]
	partition.entries = append(partition.entries, *added)
	partition.headers[len(partition.headers)-1].WriteCount++
	d.decodedBytes += decodedEntryBytes
}

// resetPartitions waits until they are applied. It reuses their buffers, unless skewed ranges have enlarged one after another.
func (d *decodedSegment) resetPartitions(decoderBytes int64) {
	d.applying.Wait()
	var capacityBytes int64
	for index, partition := range d.partitions {
		capacityBytes += int64(cap(partition.headers))*decodedHeaderBytes + int64(cap(partition.entries))*decodedEntryBytes
		if clear(partition.headers); capacityBytes > decoderBytes+decoderBytes/2 {
			partition = replayedBatch{}
		}
		d.partitions[index] = replayedBatch{d.source.segmentIndex, append(partition.headers[:0], record.UpdateHeader{}), partition.entries[:0]}
	}
	d.decodedBytes, d.isPartial = 0, false
}

// replaySegments applies the longest valid prefix of the log after the checkpoint, and returns its end.
// It decodes several segments concurrently, and applies each in concurrent partitions once it is known to continue the log.
func (s *Store) replaySegments() (endAddress record.LogAddress, _ error) {
	segments := s.getSegmentsFrom(s.firstReplayedNumber)
	workerCount := getOpenWorkerCount(len(segments))
	decoders, appliers := make([]decodedSegment, workerCount), s.startAppliers(workerCount)
	defer appliers.awaitTotals(&s.indexWriter)
	startDecoding := func(index int) {
		if d := &decoders[index%workerCount]; index < len(segments) {
			d.decoding.Go(func() { s.decodeSegment(d, segments[index]) })
		}
	}
	for index := range decoders {
		decoders[index].partitions = make([]replayedBatch, workerCount)
		startDecoding(index)
		defer decoders[index].decoding.Wait()
	}
	var previous segmentSample
	for index, replayed := range segments {
		d := &decoders[index%workerCount]
		d.decoding.Wait()
		hasDiverged := d.hasPreviousDigest && d.previousDigest != previous.digest && endAddress.GetNumber() != s.lastDamagedNumber
		if index == 0 && replayed.number != s.firstReplayedNumber || d.startErr == nil && index > 0 && (record.LogAddress(d.previousEnd) != endAddress || hasDiverged) {
			break
		}
		err := cmp.Or(d.startErr, d.err)
		if errors.Is(d.startErr, record.ErrInvalidRecord) {
			var isDecoded bool
			if isDecoded, err = s.decodeSummary(d, cmp.Or(endAddress, replayed.getAddress(0))); !isDecoded {
				break
			} else if err == nil {
				err = s.decodeContent(d)
			}
		}
		for err == nil && d.isPartial {
			appliers.queueSegment(d)
			d.resetPartitions(s.getDecoderBytes())
			err = s.decodeBatches(d)
		}
		if err == nil {
			previous, err = sampleSegment(replayed.file, int64(d.endAddress-replayed.getAddress(0)))
		}
		if err != nil {
			return 0, replayed.wrapError(d.reader.Offset, err)
		}
		if d.isHinted {
			s.hintedNumber = replayed.number
		}
		if d.isDamaged {
			s.lastDamagedNumber = replayed.number
		}
		appliers.queueSegment(d)
		endAddress = d.endAddress
		startDecoding(index + workerCount)
	}
	return endAddress, nil
}

// decodeSegment changes nothing but d, whose buffers it reuses.
func (s *Store) decodeSegment(d *decodedSegment, source *segment) {
	d.source, d.err, d.isHinted, d.isDamaged = source, nil, false, false
	d.resetPartitions(s.getDecoderBytes())
	d.reader.ResetTo(source.file)
	d.reader.ChunkBytes = min(record.GetChunkBytes(source.size), sampleBytes)
	var start record.Record
	if start, d.startErr = d.reader.ReadAfterOwner(); d.startErr == nil {
		d.startErr = start.DecodeIntegers(record.SegmentStartKind, &d.previousEnd)
		d.hasPreviousDigest = start.DecodeIntegers(record.SegmentStartKind, &d.previousEnd, &d.previousDigest) == nil
	}
	if d.startErr == nil {
		d.err = s.decodeContent(d)
	}
}

// decodeContent decodes what follows the start record.
func (s *Store) decodeContent(d *decodedSegment) error {
	if hint := s.readHint(d.source); hint != nil {
		d.isHinted = hint.GetKind() == record.HintKind // Otherwise truncateLog removes it, so that a downgrade does not replay it.
		d.endAddress = d.source.getAddress(d.source.size)
		return d.decodeHint(hint)
	}
	d.reader.File = &prefetchingReader{file: d.source.file, distance: 8 * record.ReadChunkBytes}
	d.reader.ChunkBytes = record.GetChunkBytes(d.source.size)
	return s.decodeBatches(d)
}

// decodeBatches ends at the first invalid batch that no summary replaces. If d fills up before, it sets isPartial.
func (s *Store) decodeBatches(d *decodedSegment) error {
	for decoderBytes := s.getDecoderBytes(); ; {
		if d.isPartial = d.decodedBytes > decoderBytes; d.isPartial {
			return nil
		}
		d.endAddress = d.source.getAddress(d.reader.Offset)
		if err := s.readBatch(&d.reader, d.source.segmentIndex, &d.batch); errors.Is(err, record.ErrInvalidRecord) {
			if isDecoded, err := s.decodeSummary(d, d.endAddress); !isDecoded || err != nil {
				return err
			}
			continue
		} else if err != nil {
			return err
		}
		for header, entries := range d.batch.iterateUpdates() {
			d.addHeader(*header)
			for index := range entries {
				d.addEntry(&entries[index])
			}
		}
	}
}

// segmentAppliers has a goroutine for each partition, which applies the segments in order.
type segmentAppliers struct {
	queues  []chan *decodedSegment
	writers []indexWriter
	group   sync.WaitGroup
}

func (s *Store) startAppliers(partitionCount int) *segmentAppliers {
	a := &segmentAppliers{queues: make([]chan *decodedSegment, partitionCount), writers: make([]indexWriter, partitionCount)}
	for index := range partitionCount {
		a.queues[index] = make(chan *decodedSegment, partitionCount)
		a.group.Go(func() {
			writer := indexWriter{rangeTable: &s.rangeTable} // The elements of a.writers share cache lines.
			for d := range a.queues[index] {
				writer.replayBatch(&d.partitions[index])
				d.applying.Done()
			}
			a.writers[index] = writer
		})
	}
	return a
}

func (a *segmentAppliers) queueSegment(d *decodedSegment) {
	d.applying.Add(len(a.queues))
	for _, queue := range a.queues {
		queue <- d
	}
}

// awaitTotals ends the goroutines once they have applied every queued segment.
func (a *segmentAppliers) awaitTotals(totals *indexWriter) {
	for _, queue := range a.queues {
		close(queue)
	}
	a.group.Wait()
	for index := range a.writers {
		totals.addTotals(&a.writers[index])
	}
}

func (w *indexWriter) replayBatch(batch *replayedBatch) {
	entryIndex := 0
	for header, entries := range batch.iterateUpdates() {
		w.applyHeader(header)
		for range entries {
			w.replayEntry(batch.entries, entryIndex, batch.segmentIndex)
			entryIndex++
		}
	}
}

// replayEntry is called with ascending values of index.
func (w *indexWriter) replayEntry(entries []rangeEntry, index, replayedSegmentIndex int) {
	if remaining := entries[index:]; index%PrefetchKeyCount == 0 {
		w.prefetchEntries(len(remaining), func(distance int) indexKey {
			return indexKey{remaining[distance].rangeID, remaining[distance].GetFingerprint()}
		})
	}
	// Replay applies a purge at once. In memory it took many steps, between which collection could move a tombstone.
	next := &entries[index]
	if isMove := record.Location(next.Location).GetSegmentIndex() != replayedSegmentIndex; !isMove || !w.isPurgedTombstone(next) {
		w.putEntry(next.rangeID, next.Entry)
	}
}

func (w *indexWriter) isPurgedTombstone(moved *rangeEntry) bool {
	storedRange := w.getRange(moved.rangeID)
	return storedRange != nil && moved.IsTombstoneUpTo(storedRange.tombstoneFloor.Load()) && storedRange.table.FindEntry(moved.GetFingerprint()) == nil
}
