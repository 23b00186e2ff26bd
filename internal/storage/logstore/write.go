package logstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/cache"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// maxBatchBytes ends a write call, and so bounds the write buffer.
	maxBatchBytes = 2 << 20
	// The writes of an update arrived long before it, so they are prefetched this many writes before their use.
	keyPrefetchDistance, valuePrefetchDistance = 8, 2
)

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

// getEmptyBatch returns a batch with reused buffers. It requires writeMutex.
func (s *Store) getEmptyBatch() replayedBatch {
	return replayedBatch{headers: s.batchBuffers.headers[:0], entries: s.batchBuffers.entries[:0]}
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
	write        *storage.Write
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
			writes = append(writes, batchWrite{indexKey: indexKey{rangeID: update.Range}, write: &update.Writes[index]})
		}
	}
	// A collision in latestIndexes only keeps a write that could have been omitted.
	var latestIndexes [1 << 10]int32
	for index := range writes {
		if index+keyPrefetchDistance < len(writes) {
			key := writes[index+keyPrefetchDistance].write.Key
			cpucache.PrefetchSlice(key[:min(len(key), prefetchBytes)])
		}
		writes[index].key = s.getFingerprint(writes[index].write.Key)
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
	batch := s.getEmptyBatch()
	if buffer = s.encodeBatch(buffer, &batch, updates[:updateCount], writes); cap(buffer) <= 2*maxBatchBytes {
		s.writeBuffer, s.batchWrites, s.batchBuffers = buffer, writes, batch
	}
	clear(writes) // Apply retains no memory of the updates.
	offset, err := s.appendBatchRecords(&batch, buffer)
	if err != nil {
		return nil, err
	}
	s.applyBatch(&batch, buffer, offset)
	return updates[updateCount:], nil
}

// canShareHeader reports whether next, which follows the updates of header, adds at most one write and a later position of their term.
func canShareHeader(header *record.UpdateHeader, next *storage.Update) bool {
	return next.Range == header.RangeID && len(next.Writes) <= 1 && next.Applied.Index != 0 && next.Applied.Term == header.State.Applied.Term &&
		!next.Clear && next.TombstoneFloor == 0 && next.Metadata == nil
}

// encodeBatch returns the records of updates in buffer, which is empty. It adds their effect at the end of the active segment to batch.
func (s *Store) encodeBatch(buffer []byte, batch *replayedBatch, updates []storage.Update, writes []batchWrite) []byte {
	active := s.getActiveSegment()
	for len(updates) > 0 {
		header, start := newUpdateHeader(&updates[0]), len(buffer)
		header.State.Metadata = slices.Clone(header.State.Metadata)
		buffer = append(buffer, make([]byte, record.UpdateHeaderBytes+len(header.State.Metadata))...)
		updateCount, writeCount := 1, len(updates[0].Writes)
		for ; updateCount < len(updates) && canShareHeader(&header, &updates[updateCount]); updateCount++ {
			header.State.Applied, writeCount = updates[updateCount].Applied, writeCount+len(updates[updateCount].Writes)
		}
		for index, next := range writes[:writeCount] {
			if ahead := index + valuePrefetchDistance; ahead < len(writes) && !writes[ahead].isSuperseded {
				cpucache.PrefetchSlice(writes[ahead].write.Value[:min(len(writes[ahead].write.Value), prefetchBytes)])
			}
			if offset := len(buffer); !next.isSuperseded {
				buffer = record.AppendWrite(buffer, header.RangeID, next.write)
				target := record.NewLocation(active.segmentIndex, active.size+int64(offset), len(buffer)-offset, next.write.Exists)
				batch.entries = append(batch.entries, rangeEntry{header.RangeID, newEntry(next.key, next.write, target)})
				header.WriteCount++
			}
		}
		updates, writes = updates[updateCount:], writes[writeCount:]
		header.IsContinued = len(updates) > 0
		header.AppendTo(buffer[:start])
		batch.headers = append(batch.headers, header)
	}
	return buffer
}

// applyBatch changes the state in memory, once the records are at firstOffset of the active segment.
func (s *Store) applyBatch(batch *replayedBatch, records []byte, firstOffset int64) {
	s.batchMutex.Lock()
	defer s.batchMutex.Unlock()
	entryIndex := 0
	for header, entries := range batch.iterateUpdates() {
		if s.applyHeader(header); header.IsClear {
			s.checkpointSignal.notify()
			s.collectionSignal.notify()
		}
		for _, next := range entries {
			s.prefetchForPut(batch.entries, entryIndex)
			target := record.Location(next.Location)
			s.putRecord(next.rangeID, next.Entry, records[target.GetOffset()-firstOffset:][:target.GetSize()])
			entryIndex++
		}
	}
}

// prefetchForPut is called with ascending values of entryIndex. It loads what putRecord will change into the processor's cache.
func (s *Store) prefetchForPut(entries []rangeEntry, entryIndex int) {
	remaining := entries[entryIndex:]
	if entryIndex%PrefetchKeyCount == 0 {
		s.prefetchEntries(len(remaining), func(distance int) indexKey {
			s.cache.PrefetchBucket(remaining[distance].GetFingerprint())
			return indexKey{remaining[distance].rangeID, remaining[distance].GetFingerprint()}
		})
	}
	if len(remaining) > valuePrefetchDistance {
		next := &remaining[valuePrefetchDistance]
		item := s.cache.FindRingSuffix(next.GetFingerprint())
		cpucache.PrefetchSlice(item[:min(len(item), cache.ItemHeaderBytes+record.Location(next.Location).GetSize(), prefetchBytes)])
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
