package logstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	segmentNameFormat = "%012d-%05d.%s"
	logExtension      = "log"
	coldExtension     = "cold"
	// maxSegmentBytes is the highest size at which a segment is sealed. Its last update may extend beyond it.
	maxSegmentBytes = 64 << 20
)

// segment is a file of records: a part of the log, or a cold segment, which garbage collection fills and replay does
// not read. Numbers ascend in the order of creation. A segment index is reused once its segment is deleted.
type segment struct {
	isCold       bool
	number       uint64
	segmentIndex int
	file         disk.File
	size         int64           // Guarded by Store.writeMutex.
	sample       segmentSample   // As in the last manifest. Guarded by collector.mutex.
	writeback    writebackWindow // Guarded by Store.syncMutex, or by collector.mutex if isCold.
	// isSummarized is set once this process has written the whole summary.
	isSummarized atomic.Bool
	// referenceCount counts the store and its cursors. Get takes no reference, and retries if the file is closed.
	referenceCount atomic.Int32
	// reclaim, unless nil, follows the release of the last reference. The store sets it before it releases its own.
	reclaim func() error
}

func (g *segment) getName() string {
	if g.isCold {
		return fmt.Sprintf(segmentNameFormat, g.number, g.segmentIndex, coldExtension)
	}
	return fmt.Sprintf(segmentNameFormat, g.number, g.segmentIndex, logExtension)
}

func parseSegmentName(name string) (parsed *segment, isSegment bool) {
	parsed = &segment{}
	var extension string
	_, err := fmt.Sscanf(name, segmentNameFormat, &parsed.number, &parsed.segmentIndex, &extension)
	parsed.isCold = extension == coldExtension
	return parsed, err == nil && parsed.getName() == name && parsed.segmentIndex >= 0 && parsed.segmentIndex < record.MaxSegmentCount
}

func (g *segment) getAddress(offset int64) record.LogAddress {
	return record.LogAddress(g.number<<record.OffsetBits) + record.LogAddress(offset)
}

func (g *segment) releaseReference() error {
	if g.referenceCount.Add(-1) > 0 {
		return nil
	}
	if g.reclaim != nil {
		return errors.Join(g.file.Close(), g.reclaim())
	}
	return g.file.Close()
}

// readWrite reads the record at source into encoded, which has its size, and verifies it.
func (s *Store) readWrite(rangeID topology.RangeID, holder *segment, source record.Location, encoded record.Record, write *storage.Write) error {
	s.startQueuedPrefetches()
	_, isMiss, err := readPolling(holder.file, encoded, source.GetOffset(), s.options.ShouldYield)
	if isMiss {
		s.diskPrefetchCount.Store(diskPrefetchesPerMiss)
	}
	if errors.Is(err, io.EOF) {
		err = record.ErrInvalidRecord
	} else if err == nil {
		err = encoded.VerifyWrite(rangeID, source, write)
	}
	return holder.wrapError(source.GetOffset(), err)
}

// readCachedWrite is readWrite from the page cache. Its only error is storage.ErrNotCached, and readWrite reports any other.
func (s *Store) readCachedWrite(rangeID topology.RangeID, holder *segment, source record.Location, encoded record.Record, write *storage.Write) error {
	result := holder.file.ReadCached(encoded, source.GetOffset())
	if result == disk.Pending {
		s.diskPrefetchCount.Store(diskPrefetchesPerMiss)
	}
	if result != disk.Filled || encoded.VerifyWrite(rangeID, source, write) != nil {
		return storage.ErrNotCached
	}
	return nil
}

func (g *segment) wrapError(offset int64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s at offset %d: %w", g.getName(), offset, err)
}

func (s *Store) getSegmentList(member *segment) *[]*segment {
	if member.isCold {
		return &s.coldSegments
	}
	return &s.segments
}

func (s *Store) openSegment(opened *segment, flags int) (err error) {
	if opened.file, err = s.fileSystem.OpenFile(s.getPath(opened.getName()), flags); err != nil {
		return err
	}
	opened.file.Advise(disk.DisableReadahead, 0, 0)
	opened.file.Advise(disk.OmitAccessTime, 0, 0)
	opened.file.Advise(disk.ExpectCachedReads, 0, maxSegmentBytes+record.MaxUpdateBytes)
	opened.referenceCount.Store(1)
	list := s.getSegmentList(opened)
	*list, s.lastSegmentNumber = append(*list, opened), opened.number
	s.segmentTable[opened.segmentIndex].Store(opened)
	opened.size, err = opened.file.GetSize()
	s.segmentBytes += opened.size
	return err
}

// deleteSegment requires writeMutex not to be held, because freeing a file can be slow.
func (s *Store) deleteSegment(deleted *segment) error {
	s.writeMutex.Lock()
	list := s.getSegmentList(deleted)
	*list = slices.DeleteFunc(*list, func(other *segment) bool { return other == deleted })
	s.segmentTable[deleted.segmentIndex].CompareAndSwap(deleted, nil)
	s.segmentBytes -= deleted.size
	s.writeMutex.Unlock()
	if held := s.holdIfLarge(deleted.getName()); held != nil {
		err := disk.RemoveFile(s.fileSystem, s.getPath(deleted.getName()))
		deleted.reclaim = func() error { return s.queueReclaim(held, err) }
		return errors.Join(err, deleted.releaseReference())
	}
	// The later of the two frees the file, and a Get that is reading it would perform the close.
	return errors.Join(deleted.releaseReference(), s.fileSystem.Remove(s.getPath(deleted.getName())))
}

func (s *Store) getActiveSegment() *segment { return s.segments[len(s.segments)-1] }

func (s *Store) getEndAddress() record.LogAddress {
	if len(s.segments) == 0 {
		return 0
	}
	active := s.getActiveSegment()
	return active.getAddress(active.size)
}

// getSegmentsFrom returns the log segments with at least that number.
func (s *Store) getSegmentsFrom(number uint64) []*segment {
	index := len(s.segments)
	for index > 0 && s.segments[index-1].number >= number {
		index--
	}
	return s.segments[index:]
}

// getRemainingBytes returns the space before a segment is sealed. Segments grow with the data and the write rate, so
// that a small store has little garbage, and a large or busy one has few files.
func (s *Store) getRemainingBytes(active *segment) int64 {
	divisor := int64(96)
	if s.options.MaxFileCount > 0 {
		divisor = min(divisor, s.options.MaxFileCount/16+1)
	}
	return min(max(max(s.liveBytes, 2*s.getRecentBytes())/divisor, s.options.minSegmentBytes), maxSegmentBytes) - active.size
}

func (s *Store) createSegment(isCold bool) (*segment, error) {
	created := &segment{isCold: isCold, number: s.lastSegmentNumber + 1}
	for s.segmentTable[created.segmentIndex].Load() != nil {
		if created.segmentIndex++; created.segmentIndex == record.MaxSegmentCount {
			return nil, fmt.Errorf("the store has reached the maximum of %d segments", record.MaxSegmentCount)
		}
	}
	if err := s.openSegment(created, os.O_CREATE|os.O_TRUNC); err != nil {
		return nil, err
	}
	created.size, s.segmentBytes = record.OwnerRecordBytes, s.segmentBytes+record.OwnerRecordBytes
	if !isCold {
		s.backlogBytes.Add(record.OwnerRecordBytes)
	}
	_, err := created.file.WriteAt(s.appendOwner(nil), 0)
	return created, err
}

// startSegment syncs nothing: its start record lets replay detect that the previous segment lost its end, or is
// from another copy of the store.
func (s *Store) startSegment() error {
	endAddress := s.getEndAddress()
	var previous segmentSample
	if len(s.segments) > 0 {
		var err error
		previous, err = sampleSegment(s.getActiveSegment().file, s.getActiveSegment().size)
		if err != nil {
			return err
		}
	}
	if _, err := s.createSegment(false); err != nil {
		return err
	}
	s.checkpointSignal.notify()
	_, err := s.appendRecords(record.AppendIntegerRecord(nil, record.SegmentStartKind, uint64(endAddress), previous.digest))
	return err
}

// appendRecords writes to the active segment, and returns the offset.
func (s *Store) appendRecords(records []byte) (offset int64, err error) {
	active := s.getActiveSegment()
	offset = active.size
	if err := s.logYielder.writeAt(active.file, records, offset); err != nil {
		return 0, err
	}
	active.size += int64(len(records))
	s.segmentBytes += int64(len(records))
	s.backlogBytes.Add(int64(len(records)))
	if active.size/writebackBytes != offset/writebackBytes {
		s.writebackSignal.notify()
	}
	return offset, nil
}
