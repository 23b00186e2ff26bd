package logstore

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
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
		updateBytes := updateHeaderBytes + len(update.Metadata)
		for writeIndex := range update.Writes {
			write := &update.Writes[writeIndex]
			if updateBytes += getWriteSize(write); len(write.Key) > maxKeyBytes || getWriteSize(write) > maxWriteBytes {
				return 0, fmt.Errorf("a write has %d bytes of key and %d in total, above the maximum %d or %d",
					len(write.Key), getWriteSize(write), maxKeyBytes, maxWriteBytes)
			}
		}
		if totalBytes += int64(updateBytes); updateBytes > maxUpdateBytes {
			return 0, fmt.Errorf("an update of range %d has %d bytes, above the maximum %d", update.Range, updateBytes, maxUpdateBytes)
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

func newUpdateHeader(update *storage.Update) updateHeader {
	return updateHeader{
		rangeID: update.Range, isClear: update.Clear, tombstoneFloor: update.TombstoneFloor,
		state: storage.RangeState{Applied: update.Applied, Metadata: update.Metadata},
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
		remainingBytes -= int64(updateHeaderBytes + len(update.Metadata))
		for index := range update.Writes {
			remainingBytes -= int64(getWriteSize(&update.Writes[index]))
			writes = append(writes, batchWrite{indexKey: indexKey{update.Range, s.getFingerprint(update.Writes[index].Key)}})
		}
	}
	// A collision in latestIndexes only keeps a write that could have been omitted.
	var latestIndexes [1 << 10]int32
	for index := range writes {
		latest := &latestIndexes[(writes[index].key.check+uint32(writes[index].rangeID))%uint32(len(latestIndexes))]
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
		buffer = header.appendTo(buffer)
		for index := range update.Writes {
			if !remaining[index].isSuperseded {
				buffer = appendWrite(buffer, update.Range, &update.Writes[index])
				header.writeCount++
			}
		}
		header.isContinued, remaining = updateIndex < updateCount-1, remaining[len(update.Writes):]
		header.appendTo(buffer[:start])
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
		s.applyHeader(&header)
		offset += int64(updateHeaderBytes + len(update.Metadata))
		for index := range update.Writes {
			if writeIndex%PrefetchKeyCount == 0 {
				s.prefetchEntries(len(writes)-writeIndex, func(distance int) indexKey {
					cpucache.Prefetch(s.cache.getBucket(writes[writeIndex+distance].key))
					return writes[writeIndex+distance].indexKey
				})
			}
			if write := &update.Writes[index]; !writes[writeIndex].isSuperseded {
				size := getWriteSize(write)
				next := newEntry(writes[writeIndex].key, write, newLocation(segmentIndex, offset, size, write.Exists))
				s.putRecord(update.Range, next, records[offset-firstOffset:][:size])
				offset += int64(size)
			}
			writeIndex++
		}
	}
}

func newEntry(key fingerprint, write *storage.Write, target location) entry {
	expiry := expirySecond(noExpiry)
	if write.Exists {
		expiry = getExpirySecond(write.ExpiresAt)
	}
	return entry{hash: key.hash, check: key.check, expiry: expiry, location: uint64(target), version: write.Version}
}

func (s *Store) getOrCreateRange(rangeID topology.RangeID) *rangeIndex {
	index := s.ranges[rangeID].Load()
	if index == nil {
		index = newRangeIndex()
		s.ranges[rangeID].Store(index)
		s.rangeLimit.Store(uint32(max(s.getRangeLimit(), rangeID+1)))
		s.metadataBytes += updateHeaderBytes
	}
	return index
}

func (s *Store) putEntry(rangeID topology.RangeID, next entry) (replaced location) {
	index := s.getOrCreateRange(rangeID)
	replaced = index.putEntry(&next, &s.entryBuffer)
	s.accountRecord(index, replaced, location(next.location), next.version)
	return replaced
}

// putRecord updates the index and the cache. The cache's mutex keeps a miss between the two from adding a second item.
func (s *Store) putRecord(rangeID topology.RangeID, next entry, written record) {
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	if replaced, target := s.putEntry(rangeID, next), location(next.location); !target.isTombstone() {
		s.cache.replaceRecord(next.getFingerprint(), s.identifyRecord(replaced), s.identifyRecord(target).address, written)
	}
}

// identifyRecord requires writeMutex.
func (s *Store) identifyRecord(source location) cachedRecord {
	if source == 0 {
		return cachedRecord{}
	}
	return cachedRecord{s.segmentTable[source.getSegmentIndex()].Load().getAddress(source.getOffset()), source.getSize()}
}

// accountRecord updates the counters after added, of that version, has replaced removed. Either may be zero.
func (s *Store) accountRecord(index *rangeIndex, removed, added location, version uint64) {
	var keyCountChange, keyBytesChange int64
	account := func(changed location, sign int64) {
		if changed == 0 {
			return
		}
		s.segmentLiveBytes[changed.getSegmentIndex()] += sign * int64(changed.getSize())
		s.liveBytes += sign * int64(changed.getSize())
		s.entryCount += sign
		if changed.isTombstone() {
			index.tombstoneCount += sign
		} else {
			keyCountChange += sign
			keyBytesChange += sign * int64(changed.getSize())
		}
	}
	account(removed, -1)
	account(added, 1)
	if keyCountChange != 0 {
		index.keyCount.Add(keyCountChange)
	}
	if keyBytesChange != 0 {
		index.keyBytes.Add(keyBytesChange)
	}
	if added.isTombstone() {
		index.latestTombstoneVersion = max(index.latestTombstoneVersion, version)
		index.lowestNewTombstoneVersion = min(index.lowestNewTombstoneVersion, version)
	}
}

// applyHeader changes the state in memory. It retains none of the header's memory.
func (s *Store) applyHeader(header *updateHeader) {
	if header.isClear {
		s.clearRange(header.rangeID)
	}
	if header.tombstoneFloor == 0 && header.state.Applied == (storage.Position{}) && header.state.Metadata == nil {
		return
	}
	index := s.getOrCreateRange(header.rangeID)
	if header.tombstoneFloor > index.tombstoneFloor.Load() {
		index.tombstoneFloor.Store(header.tombstoneFloor)
	}
	if header.purgedVersion != 0 {
		for hash := range index.iteratePages(0) {
			s.removeTombstones(index, hash, header.purgedVersion)
		}
	}
	if header.state.Applied != (storage.Position{}) {
		index.state.Applied = header.state.Applied
		index.appliedTerm.Store(header.state.Applied.Term)
	}
	if header.state.Metadata != nil {
		s.metadataBytes += int64(len(header.state.Metadata) - len(index.state.Metadata))
		index.state.Metadata = bytes.Clone(header.state.Metadata)
	}
}

func (s *Store) clearRange(rangeID topology.RangeID) {
	index := s.ranges[rangeID].Swap(nil)
	if index == nil {
		return
	}
	for _, current := range index.iteratePages(0) {
		for removed := range current.iterateEntries() {
			s.accountRecord(index, location(removed.location), 0, 0)
		}
	}
	s.metadataBytes -= int64(updateHeaderBytes + len(index.state.Metadata))
	s.checkpointSignal.notify()
	s.collectionSignal.notify()
}
