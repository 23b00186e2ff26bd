package logstore

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// prefetchCount is the number of reads that a cursor has in flight while it misses the page cache.
	prefetchCount = 16
	// prefetchesPerMiss reads are prefetched after a miss.
	prefetchesPerMiss = 64 * prefetchCount
	// minRecordWorkBytes makes a cursor that yields do so once per prefetchCount records.
	minRecordWorkBytes = yieldBytes / prefetchCount
	// maxGapBytes is the longest distance between two records of one read.
	maxGapBytes = 4 << 10
	// minBatchRecordCount is the length from which a batch takes no further segment. Prefetches do not cross batches.
	minBatchRecordCount = 1024
)

// mergedCursor reads the records of its cursors in batches of whole segments, and releases each batch's segments.
// Collected segments go first, because only the cursors keep their disk space. The others follow, the oldest first.
type mergedCursor struct {
	store   *Store
	cursors []*cursor
	// addedSegments become unreadSegments at the first batch.
	addedSegments                 map[*segment]struct{}
	unreadSegments, batchSegments []*segment
	batch                         []selectedRecord
	remaining                     []selectedRecord // The end of batch that is not returned yet.

	// buffer has the bytes from bufferOffset to the end of the first bufferedCount remaining records.
	buffer        []byte
	bufferOffset  int64
	bufferedCount int
	// The first prefetchedCount remaining records are buffered, or are covered by prefetchedReadCount prefetches.
	prefetchedCount, prefetchedReadCount, prefetchCredit int
	yielder                                              yielder
}

type selectedRecord struct {
	record.Location
	// cursorIndex and holderIndex refer to cursors and batchSegments.
	cursorIndex, holderIndex int32
}

// NewMergedCursor returns a cursor over results of OpenCursor.
func (s *Store) NewMergedCursor() storage.MergedCursor { return s.newMergedCursor() }

func (s *Store) newMergedCursor() *mergedCursor {
	return &mergedCursor{store: s, addedSegments: map[*segment]struct{}{}, yielder: s.newYielder()}
}

func (m *mergedCursor) AddCursor(opened storage.Cursor) {
	c := opened.(*cursor)
	c.copyRemainingPages(&m.yielder)
	c.groupLocations()
	m.cursors = append(m.cursors, c)
	for _, held := range c.segments {
		if held != nil {
			m.addedSegments[held] = struct{}{}
		}
	}
}

func (m *mergedCursor) releaseBatch() {
	for _, holder := range m.batchSegments {
		for _, c := range m.cursors {
			if c.getLocations(holder) != nil {
				c.releaseSegment(holder.segmentIndex)
			}
		}
	}
	m.batchSegments, m.batch = m.batchSegments[:0], m.batch[:0]
}

// selectBatch leaves remaining empty once every segment is read.
func (m *mergedCursor) selectBatch() {
	if m.addedSegments != nil {
		m.unreadSegments = slices.SortedFunc(maps.Keys(m.addedSegments), func(left, right *segment) int { return cmp.Compare(left.number, right.number) })
		m.addedSegments = nil
	}
	m.releaseBatch()
	for _, isCollectedOnly := range []bool{true, false} {
		m.unreadSegments = slices.DeleteFunc(m.unreadSegments, func(holder *segment) bool {
			isSelected := len(m.batch) < minBatchRecordCount && (!isCollectedOnly || m.store.segmentTable[holder.segmentIndex].Load() != holder)
			if isSelected {
				m.addToBatch(holder)
			}
			return isSelected
		})
	}
	m.remaining, m.prefetchedReadCount = m.batch, 0
}

func (m *mergedCursor) addToBatch(holder *segment) {
	start := len(m.batch)
	for cursorIndex, c := range m.cursors {
		for _, source := range c.getLocations(holder) {
			m.batch = append(m.batch, selectedRecord{source, int32(cursorIndex), int32(len(m.batchSegments))})
		}
	}
	slices.SortFunc(m.batch[start:], func(left, right selectedRecord) int { return cmp.Compare(left.GetOffset(), right.GetOffset()) })
	m.batchSegments = append(m.batchSegments, holder)
}

// selectRead returns how many of the sorted records one read covers, which is at least one, and its length.
func selectRead(records []selectedRecord) (recordCount int, length int64) {
	first := records[0]
	for _, next := range records {
		distance := next.GetOffset() - first.GetOffset()
		if recordCount > 0 && (next.holderIndex != first.holderIndex || distance > length+maxGapBytes || distance+int64(next.GetSize()) > yieldBytes) {
			break
		}
		recordCount, length = recordCount+1, max(length, distance+int64(next.GetSize()))
	}
	return recordCount, length
}

// fillBuffer leaves the buffer short if the file is.
func (m *mergedCursor) fillBuffer() error {
	first := m.remaining[0]
	recordCount, length := selectRead(m.remaining)
	m.prefetchedCount, m.prefetchedReadCount = max(m.prefetchedCount, recordCount), max(m.prefetchedReadCount-1, 0)
	for ; m.prefetchCredit > 0 && m.prefetchedReadCount < prefetchCount && m.prefetchedCount < len(m.remaining); m.prefetchCredit-- {
		next := m.remaining[m.prefetchedCount]
		nextCount, nextLength := selectRead(m.remaining[m.prefetchedCount:])
		m.batchSegments[next.holderIndex].file.Advise(disk.Prefetch, next.GetOffset(), nextLength)
		m.prefetchedCount, m.prefetchedReadCount = m.prefetchedCount+nextCount, m.prefetchedReadCount+1
	}
	m.buffer = slices.Grow(m.buffer[:0], int(length))[:length]
	readBytes, isMiss, err := readPolling(m.batchSegments[first.holderIndex].file, m.buffer, first.GetOffset(), m.store.options.ShouldYield)
	if isMiss {
		m.prefetchCredit = prefetchesPerMiss
	}
	if m.buffer, m.bufferOffset, m.bufferedCount = m.buffer[:readBytes], first.GetOffset(), recordCount; errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (m *mergedCursor) Next() (cursorIndex int, write storage.Write, isValid bool, err error) {
	if len(m.remaining) == 0 {
		if m.selectBatch(); len(m.remaining) == 0 {
			return 0, storage.Write{}, false, nil
		}
	}
	if m.bufferedCount == 0 {
		err = m.fillBuffer()
	}
	next := m.remaining[0]
	c, source := m.cursors[next.cursorIndex], next.Location
	if start := int(source.GetOffset() - m.bufferOffset); err == nil && start+source.GetSize() > len(m.buffer) {
		err = record.ErrInvalidRecord
	} else if err == nil {
		encoded := record.Record(m.buffer[start:][:source.GetSize()])
		if err = encoded.VerifyWrite(c.rangeID, source, &write); err != nil {
			err = m.store.repairWrite(err, c.rangeID, m.batchSegments[next.holderIndex], source, encoded, &write)
		}
		if err != nil && c.readRepairedWrite(source, encoded, &write) {
			err = nil
		}
	}
	if err != nil {
		return 0, storage.Write{}, false, c.reportReadError(source, err)
	}
	m.remaining, m.bufferedCount, m.prefetchedCount = m.remaining[1:], m.bufferedCount-1, m.prefetchedCount-1
	m.yielder.addWork(max(source.GetSize(), minRecordWorkBytes))
	return int(next.cursorIndex), write, true, nil
}
