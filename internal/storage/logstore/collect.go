package logstore

import (
	"sync"
	"sync/atomic"
	"time"

	"leasekv/internal/storage"
)

const (
	// Collection starts when the segments exceed startPercent of the live bytes. Above limitPercent, Apply takes part.
	startPercent = 144
	limitPercent = 152
	// spareSegmentCount segments of the minimum size are allowed in addition.
	spareSegmentCount = 4
	// maxVictimLivePercent excludes segments that are not worth copying.
	maxVictimLivePercent = 85
	// scanRatio is the number of bytes that collection may scan per applied byte. At startPercent it needs at most
	// 144/44 of them.
	scanRatio = 4
	// idleStepInterval paces collection without writes, to 32 MiB/s.
	idleStepInterval = 8 * time.Millisecond
)

type garbagePressure uint8

const (
	belowStart garbagePressure = iota
	aboveStart
	aboveLimit
)

// collector is the state of garbage collection.
type collector struct {
	// creditBytes may be scanned without a pause.
	creditBytes atomic.Int64

	mutex      sync.Mutex
	victim     *segment // Nil between segments.
	reader     recordReader
	candidates []candidate
	records    []byte // Of the candidates.
	debtBytes  int64  // What Apply has yet to scan. Only Apply uses it.
}

// candidate is a record of the victim that was live when it was read.
type candidate struct {
	key    fingerprint
	source location
	found  *entry // Set under writeMutex.
}

func (s *Store) getGarbagePressure() garbagePressure {
	switch excess := 100 * (s.segmentBytes - spareSegmentCount*s.options.minSegmentBytes); {
	case excess > limitPercent*s.liveBytes:
		return aboveLimit
	case excess > startPercent*s.liveBytes:
		return aboveStart
	}
	return belowStart
}

// paceCollection ties the rate of collection to that of Apply, which spreads its I/O evenly and bounds the garbage.
func (s *Store) paceCollection(pressure garbagePressure, appliedBytes int64) error {
	c := &s.collector
	if pressure == belowStart {
		return nil
	}
	if c.creditBytes.Add(scanRatio*appliedBytes) >= readChunkBytes {
		s.collectionSignal.notify()
	}
	if pressure == aboveLimit {
		for c.debtBytes += scanRatio * appliedBytes; c.debtBytes >= readChunkBytes; c.debtBytes -= readChunkBytes {
			if _, err := s.runCollectionStep(); err != nil {
				return err
			}
		}
	}
	return nil
}

// collectGarbage runs steps until there is no victim or the store closes.
func (s *Store) collectGarbage() error {
	credit := &s.collector.creditBytes
	for {
		if hasVictim, err := s.runCollectionStep(); !hasVictim || err != nil {
			credit.Store(0)
			return err
		}
		if credit.Add(-readChunkBytes) >= readChunkBytes {
			s.collectionSignal.notify()
		}
		select {
		case <-s.closing:
			return nil
		case <-s.collectionSignal:
		case <-time.After(idleStepInterval):
			credit.Add(readChunkBytes)
		}
	}
}

// chooseVictim returns the segment with the lowest share of live bytes, or nil if none needs collecting.
func (s *Store) chooseVictim() (victim *segment) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.getGarbagePressure() == belowStart {
		return nil
	}
	lowestShare := maxVictimLivePercent / 100.0
	for _, sealed := range s.segments {
		if share := float64(s.slotLiveBytes[sealed.slot]) / float64(sealed.size+1); sealed.number < s.firstReplayedNumber && share < lowestShare {
			victim, lowestShare = sealed, share
		}
	}
	return victim
}

// runCollectionStep moves the live records of about readChunkBytes of the victim, or deletes it if it has none.
func (s *Store) runCollectionStep() (hasVictim bool, err error) {
	c := &s.collector
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.victim == nil {
		if c.victim = s.chooseVictim(); c.victim == nil {
			return false, nil
		}
		c.reader.resetTo(c.victim.file)
	}
	s.writeMutex.Lock()
	liveBytes := s.slotLiveBytes[c.victim.slot]
	s.writeMutex.Unlock()
	if liveBytes > 0 {
		if err = s.readCandidates(); err == nil {
			err = s.moveCandidates()
		}
	} else if err = s.Sync(); err == nil { // Whatever has replaced the victim's records must outlast it.
		err, c.victim = s.deleteSegment(c.victim), nil
	}
	return true, s.recordFailure("collect garbage", err)
}

// readCandidates reads from the disk and searches the index without writeMutex.
func (s *Store) readCandidates() error {
	c := &s.collector
	c.candidates, c.records = c.candidates[:0], c.records[:0]
	var write storage.Write
	for endOffset := c.reader.offset + readChunkBytes; ; {
		offset := c.reader.offset
		next, err := c.reader.readRecord() // It fails at the end of the file if the index refers to a missing record.
		if err == nil && next.isWrite() {
			err = next.decodeWrite(&write)
		}
		if err != nil {
			return c.victim.wrapError(offset, err)
		}
		if next.isWrite() {
			read := candidate{key: s.getFingerprint(write.Key), source: newLocation(c.victim.slot, offset, len(next), write.Exists)}
			if s.findLiveEntry(next, &read) != nil {
				c.candidates, c.records = append(c.candidates, read), append(c.records, next...)
			}
		}
		if c.reader.offset >= min(endOffset, c.victim.size) {
			return nil
		}
	}
}

// findLiveEntry returns nil unless the index refers to the candidate, whose record starts encoded.
func (s *Store) findLiveEntry(encoded record, read *candidate) *entry {
	if index := s.getRange(encoded.getRangeID()); index != nil {
		if found := index.findEntry(read.key); found != nil && found.getLocation() == read.source {
			return found
		}
	}
	return nil
}

// moveCandidates appends the candidates that are still live as one update, which replay treats like any other.
func (s *Store) moveCandidates() (err error) {
	c := &s.collector
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	// Recorded before the next Apply, since the log may end in a partial record.
	defer func() { _ = s.recordFailure("collect garbage", err) }()
	buffer, err := s.prepareAppend()
	if err != nil {
		return err
	}
	var header updateHeader
	buffer = header.appendTo(buffer)
	records := c.records
	for index := range c.candidates {
		read := &c.candidates[index]
		if read.found = s.findLiveEntry(records, read); read.found != nil {
			buffer = append(buffer, records[:read.source.getSize()]...)
			header.writeCount++
		}
		records = records[read.source.getSize():]
	}
	if s.writeBuffer = buffer; header.writeCount == 0 {
		return nil
	}
	header.appendTo(buffer[:0])
	offset, err := s.appendRecords(buffer)
	if err != nil {
		return err
	}
	offset += updateHeaderBytes
	slot := s.getActiveSegment().slot
	for _, moved := range c.candidates {
		if size := moved.source.getSize(); moved.found != nil {
			atomic.StoreUint64(&moved.found.location, uint64(newLocation(slot, offset, size, !moved.source.isTombstone())))
			s.slotLiveBytes[c.victim.slot] -= int64(size)
			s.slotLiveBytes[slot] += int64(size)
			offset += int64(size)
		}
	}
	return nil
}
