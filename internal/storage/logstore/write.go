package logstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/cache"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

// maxBatchBytes ends a write call, and so bounds the write buffer.
const maxBatchBytes = 2 << 20

// Apply implements storage.Store. It writes to the page cache, and slows down if the disk falls behind.
func (s *Store) Apply(updates []storage.Update) error {
	if !slices.ContainsFunc(updates, affectsStaging) {
		return s.applyPaced(updates...)
	}
	_, err := validateSizes(updates)
	for index := 0; index < len(updates) && err == nil; index++ {
		if err = s.getFailure(); err == nil {
			err = s.recordFailure("stage", s.stageUpdate(updates[index]))
		}
	}
	return err
}

func (s *Store) applyPaced(updates ...storage.Update) error {
	delay, err := s.appendUpdates(updates)
	time.Sleep(delay)
	return err
}

// appendUpdates ignores the staging fields. It returns the delay that lets writeback and garbage collection keep up.
func (s *Store) appendUpdates(updates []storage.Update) (delay time.Duration, _ error) {
	byteCount, err := validateSizes(updates)
	if err != nil {
		return 0, err
	}
	s.writeMutex.Lock()
	previousLiveBytes := s.liveBytes
	for len(updates) > 0 && err == nil {
		updates, err = s.appendBatch(updates)
	}
	err = s.recordFailure("apply", err)
	s.recentWrites.addTerm(time.Now(), byteCount)
	s.requestPurgeIfDue()
	pressure, entryCount, freedBytes := s.getGarbagePressure(), s.entryCount, max(previousLiveBytes-s.liveBytes, 0)
	s.writeMutex.Unlock()
	s.divideSharedMemory(entryCount)
	if err != nil {
		return 0, err
	}
	return s.paceWrites(pressure, byteCount, freedBytes), nil
}

func validateSizes(updates []storage.Update) (totalBytes int64, _ error) {
	for index := range updates {
		update := &updates[index]
		updateBytes := record.UpdateHeaderBytes + len(update.Metadata)
		for writeIndex := range update.Writes {
			write := &update.Writes[writeIndex]
			if updateBytes += record.GetWriteSize(write); len(write.Key) > record.MaxKeyBytes || record.GetWriteSize(write) > record.MaxWriteBytes {
				return 0, fmt.Errorf("a write has %d bytes of key and %d in total, above the maximum %d or %d",
					len(write.Key), record.GetWriteSize(write), record.MaxKeyBytes, record.MaxWriteBytes)
			}
		}
		if totalBytes += int64(updateBytes); updateBytes > record.MaxUpdateBytes {
			return 0, fmt.Errorf("an update of range %d has %d bytes, above the maximum %d", update.Range, updateBytes, record.MaxUpdateBytes)
		}
	}
	return totalBytes, storage.ValidateUpdates(updates)
}

// prepareAppend returns the empty write buffer once the active segment has space.
func (s *Store) prepareAppend() ([]byte, error) {
	err := s.getFailure()
	if err == nil && s.getRemainingBytes(s.getActiveSegment()) <= 0 {
		err = s.startSegment()
	}
	return s.writeBuffer[:0], err
}

func newUpdateHeader(update *storage.Update) record.UpdateHeader {
	return record.UpdateHeader{
		RangeID: update.Range, IsClear: update.Clear, TombstoneFloor: update.TombstoneFloor,
		State: storage.RangeState{Applied: update.Applied, Metadata: update.Metadata},
	}
}

// batchWrite is a write of the batch that is being appended.
type batchWrite struct {
	indexKey
	isSuperseded bool // By a later write of the batch.
}

// selectBatch returns the number of updates that the next write call takes, which is at least one, and their writes.
func (s *Store) selectBatch(updates []storage.Update) (updateCount int, writes []batchWrite) {
	writes, remainingBytes := s.batchWrites[:0], min(max(s.getRemainingBytes(s.getActiveSegment()), 1), maxBatchBytes)
	for ; updateCount < len(updates) && remainingBytes > 0; updateCount++ {
		update := &updates[updateCount]
		remainingBytes -= int64(record.UpdateHeaderBytes + len(update.Metadata))
		for index := range update.Writes {
			remainingBytes -= int64(record.GetWriteSize(&update.Writes[index]))
			writes = append(writes, batchWrite{indexKey: indexKey{update.Range, s.getFingerprint(update.Writes[index].Key)}})
		}
	}
	// A collision in latestIndexes only keeps a write that could have been omitted.
	var latestIndexes [1 << 10]int32
	for index := range writes {
		latest := &latestIndexes[(writes[index].key.Check+uint32(writes[index].rangeID))%uint32(len(latestIndexes))]
		if index > 0 && writes[*latest].indexKey == writes[index].indexKey {
			writes[*latest].isSuperseded = true
		}
		*latest = int32(index)
	}
	return updateCount, writes
}

// appendBatch stores at least one update, and returns the remaining ones. It omits superseded writes, so replay must
// apply all of these updates or none.
func (s *Store) appendBatch(updates []storage.Update) ([]storage.Update, error) {
	buffer, err := s.prepareAppend()
	if err != nil {
		return nil, err
	}
	updateCount, writes := s.selectBatch(updates)
	remaining := writes
	for updateIndex := range updateCount {
		update := &updates[updateIndex]
		header, start := newUpdateHeader(update), len(buffer)
		buffer = header.AppendTo(buffer)
		for index := range update.Writes {
			if !remaining[index].isSuperseded {
				buffer = record.AppendWrite(buffer, update.Range, &update.Writes[index])
				header.WriteCount++
			}
		}
		header.IsContinued, remaining = updateIndex < updateCount-1, remaining[len(update.Writes):]
		header.AppendTo(buffer[:start])
	}
	if cap(buffer) <= 2*maxBatchBytes {
		s.writeBuffer, s.batchWrites = buffer, writes
	}
	offset, err := s.appendRecords(buffer)
	if err != nil {
		return nil, err
	}
	s.applyBatch(updates[:updateCount], writes, buffer, offset)
	return updates[updateCount:], nil
}

// applyBatch changes the state in memory, once the records are at offset of the active segment.
func (s *Store) applyBatch(updates []storage.Update, writes []batchWrite, records []byte, offset int64) {
	s.batchMutex.Lock()
	defer s.batchMutex.Unlock()
	segmentIndex, writeIndex, firstOffset := s.getActiveSegment().segmentIndex, 0, offset
	for updateIndex := range updates {
		update := &updates[updateIndex]
		header := newUpdateHeader(update)
		if s.applyHeader(&header); header.IsClear {
			s.checkpointSignal.notify()
			s.collectionSignal.notify()
		}
		offset += int64(record.UpdateHeaderBytes + len(update.Metadata))
		for index := range update.Writes {
			if writeIndex%PrefetchKeyCount == 0 {
				s.prefetchEntries(len(writes)-writeIndex, func(distance int) indexKey {
					s.cache.PrefetchBucket(writes[writeIndex+distance].key)
					return writes[writeIndex+distance].indexKey
				})
			}
			if write := &update.Writes[index]; !writes[writeIndex].isSuperseded {
				size := record.GetWriteSize(write)
				next := newEntry(writes[writeIndex].key, write, record.NewLocation(segmentIndex, offset, size, write.Exists))
				s.putRecord(update.Range, next, records[offset-firstOffset:][:size])
				offset += int64(size)
			}
			writeIndex++
		}
	}
}

func newEntry(key index.Fingerprint, write *storage.Write, target record.Location) index.Entry {
	expiry := index.ExpirySecond(index.NoExpiry)
	if write.Exists {
		expiry = index.GetExpirySecond(write.ExpiresAt)
	}
	return index.Entry{Hash: key.Hash, Check: key.Check, Expiry: expiry, Location: uint64(target), Version: write.Version}
}

// putRecord updates the index and the cache. The cache's mutex keeps a miss between the two from adding a second item.
func (s *Store) putRecord(rangeID topology.RangeID, next index.Entry, written record.Record) {
	s.cache.Lock()
	defer s.cache.Unlock()
	if replaced, target := s.putEntry(rangeID, next), record.Location(next.Location); !target.IsTombstone() {
		s.cache.ReplaceRecord(next.GetFingerprint(), s.identifyRecord(replaced), s.identifyRecord(target).Address, written)
	}
}

// identifyRecord requires writeMutex.
func (s *Store) identifyRecord(source record.Location) cache.RecordID {
	if source == 0 {
		return cache.RecordID{}
	}
	return cache.RecordID{Address: s.segmentTable[source.GetSegmentIndex()].Load().getAddress(source.GetOffset()), Size: source.GetSize()}
}
