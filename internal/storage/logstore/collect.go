package logstore

import (
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/cpucache"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/logstore/index"
	"github.com/leasekv/leasekv/internal/storage/logstore/record"
)

const (
	// maxVictimLivePercent excludes segments that are not worth copying.
	maxVictimLivePercent = 85
	stepBytes            = 2 * record.ReadChunkBytes
	// maxMoveCount bounds the memory of unpublished moves, and moveBatchCount the time for which they hold writeMutex.
	maxMoveCount   = 1 << 15
	moveBatchCount = 1 << 8
	// idleStepInterval paces collection without writes, to 32 MiB/s.
	idleStepInterval = 16 * time.Millisecond
	// While the log has a backlog above yieldBacklogBytes, collection below the limit leaves the disk to it.
	yieldBacklogBytes = 4 * maxBatchBytes
)

// collector is the state of garbage collection. It copies the live records of a victim to a cold segment, syncs that,
// logs and applies the new locations, syncs the log, and deletes the victim. Records that have survived once are
// seldom overwritten under skewed writes, so keeping them apart from new ones saves much of the copying.
type collector struct {
	// creditBytes may be scanned without a pause.
	creditBytes atomic.Int64
	// debtBytes is the part of the credit that was granted above the limit, and slows Apply.
	debtBytes atomic.Int64

	mutex     sync.Mutex
	victim    *segment // Nil between segments.
	isScanned bool     // The reader has reached the end of the victim's valid records.
	reader    record.Reader
	output    *segment // The cold segment that is being filled, or nil.
	// isOutputListed is set once the directory entry of output is durable.
	isOutputListed bool
	moves          []move // Copied to output and not published yet.
	candidates     []candidate
	buffer         []byte
	yielder        yielder
}

// move is a record of the victim that was live when it was copied.
type move struct {
	indexKey
	source, target record.Location
}

// candidate is a record of the victim whose entry has not been looked up yet. encoded refers to the reader's buffer.
type candidate struct {
	move
	encoded record.Record
}

// collectGarbage runs steps until there is no victim or the store closes.
func (s *Store) collectGarbage() error {
	credit, debt := &s.collector.creditBytes, &s.collector.debtBytes
	for {
		if s.shouldDeferCollection() {
			credit.Store(0)
		} else if hasVictim, err := s.runCollectionStep(); !hasVictim || err != nil {
			credit.Store(0)
			debt.Store(0)
			return err
		} else if debt.Add(-min(debt.Load(), stepBytes)); credit.Add(-stepBytes) >= stepBytes {
			s.collectionSignal.notify()
		}
		select {
		case <-s.closing:
			return nil
		case <-s.collectionSignal:
		case <-time.After(idleStepInterval):
			credit.Add(stepBytes)
		}
	}
}

func (s *Store) shouldDeferCollection() bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.backlogBytes.Load() > yieldBacklogBytes && s.getGarbagePressure() <= 1 && s.collector.debtBytes.Load() == 0
}

// chooseVictim returns the segment that frees the most per copied byte, or nil if none needs collecting. Age counts
// too, because a young segment is likely to lose more records by itself.
func (s *Store) chooseVictim() (victim *segment) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.recentWrites.addTerm(time.Now(), 0); s.getGarbagePressure() <= 0 {
		return nil
	}
	if c := &s.collector; c.output != nil && s.getRemainingBytes(c.output) <= 0 {
		c.output = nil
	}
	highestBenefit := 0.0
	for _, sealed := range slices.Concat(s.segments, s.coldSegments) {
		isEligible := sealed.isCold && sealed != s.collector.output || sealed.number < s.firstReplayedNumber && !sealed.isCold
		share := float64(s.segmentLiveBytes.getBytes(sealed.segmentIndex)) / float64(sealed.size+1)
		benefit := (1 - share) / (share + 0.01) * math.Sqrt(float64(s.lastSegmentNumber-sealed.number+1))
		if isEligible && share < maxVictimLivePercent/100.0 && benefit > highestBenefit {
			victim, highestBenefit = sealed, benefit
		}
	}
	return victim
}

// runCollectionStep copies the live records of about stepBytes of the victim, or deletes it if it has none.
func (s *Store) runCollectionStep() (hasVictim bool, err error) {
	c := &s.collector
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := s.getFailure(); err != nil {
		return false, err
	}
	if c.victim == nil {
		if c.victim = s.chooseVictim(); c.victim == nil {
			return false, nil
		}
		c.reader.ResetTo(s.newSequentialReader(c.victim, &c.yielder))
		c.isScanned = false
	}
	switch {
	case s.getLiveBytes(c.victim) == 0:
		c.isScanned = true
	case !s.hasSpace(stepBytes + record.MaxWriteBytes):
		return false, nil
	default:
		err = s.copyLiveRecords()
	}
	if err == nil && (c.isScanned || len(c.moves) >= maxMoveCount) {
		err = s.publishMoves()
	}
	if err == nil && c.isScanned {
		err = s.deleteVictim()
	}
	return true, s.recordFailure("collect garbage", err)
}

func (s *Store) newSequentialReader(source *segment, y *yielder) io.ReaderAt {
	if y.isEnabled {
		return yieldingReader{source.file, y}
	}
	return &prefetchingReader{file: source.file, distance: stepBytes}
}

func (s *Store) getLiveBytes(holder *segment) int64 {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.segmentLiveBytes.getBytes(holder.segmentIndex)
}

func (s *Store) deleteVictim() error {
	c := &s.collector
	// A crash may have torn the end of a cold segment, but then the index refers to nothing after it.
	if s.getLiveBytes(c.victim) > 0 {
		return c.victim.wrapError(c.reader.Offset, record.ErrInvalidRecord)
	}
	if err := s.syncLog(); err != nil { // Whatever has replaced the victim's records must outlast it.
		return err
	}
	deleted := c.victim
	c.victim = nil
	return s.deleteSegment(deleted)
}

// prepareOutput seals the output if it is full, and creates one if there is none.
func (s *Store) prepareOutput() (err error) {
	c := &s.collector
	s.writeMutex.Lock()
	hasSpace := c.output != nil && s.getRemainingBytes(c.output) > 0
	s.writeMutex.Unlock()
	if hasSpace {
		return nil
	}
	if err := s.publishMoves(); err != nil {
		return err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	c.output, err = s.createSegment(true)
	c.isOutputListed = false
	return err
}

// copyLiveRecords reads and writes without writeMutex, so it does not delay Apply.
func (s *Store) copyLiveRecords() error {
	if err := s.prepareOutput(); err != nil {
		return err
	}
	c := &s.collector
	c.buffer = c.buffer[:0]
	for endOffset := c.reader.Offset + min(stepBytes, s.options.minSegmentBytes/2); c.reader.Offset < endOffset && !c.isScanned; {
		offset := c.reader.Offset
		next, err := c.reader.ReadRecord()
		if errors.Is(err, record.ErrInvalidRecord) {
			c.isScanned, err = !s.skipInvalidRecord(), nil
		} else if err == nil && next.IsWrite() {
			err = s.addCandidate(next, offset)
		}
		if err != nil {
			return c.victim.wrapError(offset, err)
		}
		if len(c.candidates) == PrefetchKeyCount || !c.reader.HasBufferedRecord() {
			s.copyLiveCandidates()
		}
	}
	s.copyLiveCandidates()
	offset := c.output.size // Only the collector changes it.
	if err := c.yielder.writeAt(c.output.file, c.buffer, offset); err != nil {
		return err
	}
	s.writeMutex.Lock()
	c.output.size += int64(len(c.buffer))
	s.segmentBytes += int64(len(c.buffer))
	s.writeMutex.Unlock()
	return c.output.writeback.advanceTo(c.output.file, alignToUnit(c.output.size))
}

func (s *Store) addCandidate(encoded record.Record, offset int64) error {
	c := &s.collector
	var write storage.Write
	if err := encoded.DecodeWrite(&write); err != nil {
		return err
	}
	key, source := indexKey{encoded.GetRangeID(), s.getFingerprint(write.Key)}, record.NewLocation(c.victim.segmentIndex, offset, len(encoded), write.Exists)
	c.candidates = append(c.candidates, candidate{move{indexKey: key, source: source}, encoded})
	return nil
}

func (s *Store) copyLiveCandidates() {
	c := &s.collector
	s.prefetchEntries(len(c.candidates), func(index int) indexKey { return c.candidates[index].indexKey })
	for _, next := range c.candidates {
		if s.findMovedEntry(&next.move) != nil {
			next.target = record.NewLocation(c.output.segmentIndex, c.output.size+int64(len(c.buffer)), len(next.encoded), !next.source.IsTombstone())
			c.moves, c.buffer = append(c.moves, next.move), append(c.buffer, next.encoded...)
		}
	}
	c.candidates = c.candidates[:0]
}

// findMovedEntry returns nil unless the index still refers to the source of the move.
func (s *Store) findMovedEntry(pending *move) *index.Entry {
	if found := s.findEntry(pending.indexKey); found != nil && found.GetLocation() == pending.source {
		return found
	}
	return nil
}

// publishMoves makes the copies durable before the log, a checkpoint or the index refers to them.
func (s *Store) publishMoves() error {
	c := &s.collector
	if len(c.moves) == 0 {
		return nil
	}
	err := c.output.file.SyncData()
	if err == nil && !c.isOutputListed {
		err, c.isOutputListed = s.fileSystem.SyncDirectory(s.directory), true
	}
	for batch := range slices.Chunk(c.moves, moveBatchCount) {
		if err == nil {
			err = s.applyMoves(batch)
			c.yielder.addWork(yieldBytes)
		}
	}
	c.moves = c.moves[:0]
	return err
}

// prefetchMoves loads what applyMoves changes for the first PrefetchKeyCount moves into the processor's cache.
func (s *Store) prefetchMoves(moves []move) {
	s.prefetchEntries(len(moves), func(index int) indexKey {
		s.cache.PrefetchBucket(moves[index].key)
		return moves[index].indexKey
	})
	for index := range min(len(moves), PrefetchKeyCount) {
		if item := s.cache.FindRingSuffix(moves[index].key); item != nil {
			cpucache.Prefetch(&item[0])
		}
	}
}

// applyMoves logs and applies the moves whose records are still live, as one update.
func (s *Store) applyMoves(moves []move) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	buffer, err := s.prepareAppend()
	var header record.UpdateHeader
	buffer = header.AppendTo(buffer)
	batch := s.getEmptyBatch()
	for moveIndex := range moves {
		if moveIndex%PrefetchKeyCount == 0 {
			s.prefetchMoves(moves[moveIndex:])
		}
		pending := &moves[moveIndex]
		found := s.findMovedEntry(pending)
		if found == nil {
			continue
		}
		s.getRange(pending.rangeID).preparePageChange(pending.key.Hash)
		// Readers may use the copy at once, and a checkpoint that has it is not published unless the write succeeds.
		atomic.StoreUint64(&found.Location, uint64(pending.target))
		s.cache.MoveRecord(pending.key, s.identifyRecord(pending.source), s.identifyRecord(pending.target).Address)
		s.segmentLiveBytes.addBytes(pending.source.GetSegmentIndex(), -int64(pending.source.GetSize()))
		s.segmentLiveBytes.addBytes(pending.target.GetSegmentIndex(), int64(pending.source.GetSize()))
		buffer = index.AppendMove(buffer, pending.rangeID, found)
		batch.entries = append(batch.entries, rangeEntry{pending.rangeID, *found})
		header.WriteCount++
		s.changeCount++
	}
	if s.writeBuffer = buffer; err == nil {
		header.AppendTo(buffer[:0])
		batch.headers = append(batch.headers, header)
		_, err = s.appendBatchRecords(&batch, buffer)
	}
	return s.recordFailure("collect garbage", err) // Before the next Apply, since the log may end in a partial record.
}
