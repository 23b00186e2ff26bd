package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	expiryScanInterval = 250 * time.Millisecond
	// deletionInterval lets the keys of a range that expire one by one share an entry.
	deletionInterval = time.Second
	// maxDeletionLength and maxDeletionBytes bound the keys of one entry and their values, which the leader loads.
	maxDeletionLength = 256
	maxDeletionBytes  = maxConcurrentLoadSize
	// maxRangeKeyCount and maxRangeValueBytes bound what one scan deletes in a range.
	maxRangeKeyCount   = 4 * maxDeletionLength
	maxRangeValueBytes = 8 * maxDeletionBytes
	// After scanKeyCount keys a scan deletes in no further range, and the next scan follows after deletionPace for each key.
	scanKeyCount = 512
	deletionPace = 100 * time.Microsecond
	// maxPendingDeletionCount bounds the keys of all deletions in progress.
	maxPendingDeletionCount = 16 * maxRangeKeyCount
	// deadlineSampleSize bounds the records that a scan reads to find the deadlines of one second in a range.
	deadlineSampleSize = 32
	// maxSampledOnceCount bounds the id-keys that it reads besides.
	maxSampledOnceCount = maxRangeKeyCount
)

// expiryState is the node-level state of rule R10.
type expiryState struct {
	nextExpiryScanAt     clock.Instant
	isScanningExpiry     bool
	expiryCursor         int // The index in replicaList at which deletions continue.
	pendingDeletionCount int
	unsealedReplicas     []*replica // Those with unsealedDeadlines.
	delayedReads         []delayedRead
}

// rangeExpiry is a leader's progress through the deadlines of one range. Times are in Unix milliseconds.
type rangeExpiry struct {
	unsealedDeadlines []int64 // Sorted.
	// unsampledUntil ends the last interval whose deadlines the sample does not represent.
	unsampledUntil int64
	isDeleting     atomic.Bool

	// Only the scan uses these fields.
	sampledUntil   int64
	nextDeletionAt clock.Instant
}

// expiryScan searches the ranges that this node leads, outside the engine.
type expiryScan struct {
	store     storage.Store
	startedAt clock.Instant
	// Keys are deleted up to expiredUntil, and deadlines sampled up to sampledUntil, which is zero without seals.
	expiredUntil, sampledUntil int64
	keyCount, maxKeyCount      int // Of keys to delete.
	cursor                     int
	results                    []expiryResult
}

type expiryResult struct {
	replica        *replica
	deadlines      []int64
	unsampledUntil int64
	deletions      []*command.Request
}

// runExpiry proposes the seals and deletions that are due.
func (e *Engine) runExpiry() {
	if len(e.maintenance.unsealedReplicas) > 0 && e.clock.expiryTime.IsBounded() {
		e.proposeSeals()
	}
	if e.clock.now < e.maintenance.nextExpiryScanAt || e.maintenance.isScanningExpiry || e.clock.expiryTime == clock.Unbounded {
		return
	}
	earliest, replicas := time.Duration(e.clock.expiryTime.Earliest), e.replicaList
	scan := &expiryScan{store: e.options.Store, startedAt: e.clock.now, expiredUntil: earliest.Milliseconds(), cursor: e.maintenance.expiryCursor}
	if e.maintenance.pendingDeletionCount < maxPendingDeletionCount {
		scan.maxKeyCount = scanKeyCount
	}
	if e.visibility.Load().Mode != ScheduleNone && e.clock.expiryTime.IsBounded() {
		// The store indexes deadlines by whole seconds.
		scan.sampledUntil = (earliest + rangelog.SealLimit + 2*expiryScanInterval + time.Second).Truncate(time.Second).Milliseconds() - 1
	}
	e.maintenance.isScanningExpiry, e.maintenance.nextExpiryScanAt = true, e.clock.now.Add(expiryScanInterval)
	e.run(ReadQueue, func() error { return scan.scanRanges(replicas) }, func() { e.finishExpiryScan(scan) })
}

func (s *expiryScan) scanRanges(replicas []*replica) (err error) {
	firstIndex := s.cursor
	for offset := range replicas {
		index := (firstIndex + offset) % len(replicas)
		r := replicas[index]
		if !r.isLeader.Load() {
			r.sampledUntil = 0
			continue
		}
		result := expiryResult{replica: r}
		if s.sampledUntil != 0 && s.sampledUntil != r.sampledUntil {
			err = s.sampleDeadlines(&result)
		}
		if err == nil && s.keyCount < s.maxKeyCount && s.startedAt >= r.nextDeletionAt && !r.isDeleting.Load() {
			result.deletions, err = s.buildDeletions(r)
			s.cursor = index + 1
		}
		if err != nil {
			return fmt.Errorf("find the expiring keys of range %d: %w", r.id, err)
		}
		if len(result.deadlines)+len(result.deletions) > 0 {
			s.results = append(s.results, result)
		}
	}
	return nil
}

// sampleDeadlines adds deadlines whose seals cover the keys up to s.sampledUntil.
func (s *expiryScan) sampleDeadlines(result *expiryResult) error {
	r := result.replica
	after := r.sampledUntil
	if r.sampledUntil = s.sampledUntil; after < s.expiredUntil { // No earlier leader is known to have sealed the past.
		if err := s.sampleInterval(result, after, s.expiredUntil); err != nil {
			return err
		}
		after = s.expiredUntil
	}
	return s.sampleInterval(result, after, s.sampledUntil)
}

// sampleInterval omits the id-keys of ONCE, which need no seal, because only the leader reads them. A full sample with
// few distinct deadlines says nothing of the other keys, which may expire from the start of the interval on.
func (s *expiryScan) sampleInterval(result *expiryResult, after, until int64) error {
	var recordCount, onceCount int
	deadlines := map[int64]bool{}
	isFull := func() bool { return recordCount == deadlineSampleSize || onceCount == maxSampledOnceCount }
	err := s.store.VisitExpiringKeys(result.replica.id, after, until, func(write *storage.Write) bool {
		if write.Encoding == storage.PlainString && command.IsOnceRecord(write.Value) {
			onceCount++
		} else {
			recordCount, deadlines[write.ExpiresAt] = recordCount+1, true
		}
		return !isFull()
	})
	if isFull() {
		if deadlines[until] = true; len(deadlines) <= deadlineSampleSize/4 {
			deadlines[after+1], result.unsampledUntil = true, until
		}
	}
	result.deadlines = slices.AppendSeq(result.deadlines, maps.Keys(deadlines)) // queueDeadlines sorts them.
	return err
}

// buildDeletions returns requests for the range's expired keys, and adds them to s.keyCount.
func (s *expiryScan) buildDeletions(r *replica) (deletions []*command.Request, err error) {
	var keys [][]byte
	var keyCount, valueBytes, batchedBytes int
	err = s.store.VisitExpiringKeys(r.id, 0, s.expiredUntil, func(write *storage.Write) bool {
		keys, keyCount, valueBytes = append(keys, bytes.Clone(write.Key)), keyCount+1, valueBytes+len(write.Value)
		if len(keys) == maxDeletionLength || valueBytes-batchedBytes >= maxDeletionBytes {
			deletions, keys, batchedBytes = append(deletions, command.NewExpiryRequest(keys...)), nil, valueBytes
		}
		return keyCount < maxRangeKeyCount && valueBytes < maxRangeValueBytes
	})
	if len(keys) > 0 {
		deletions = append(deletions, command.NewExpiryRequest(keys...))
	}
	if s.keyCount += keyCount; keyCount > 0 && keyCount < maxDeletionLength && valueBytes < maxDeletionBytes {
		r.nextDeletionAt = s.startedAt.Add(deletionInterval)
	}
	return deletions, err
}

func (e *Engine) finishExpiryScan(scan *expiryScan) {
	e.maintenance.isScanningExpiry, e.maintenance.expiryCursor = false, scan.cursor
	if scan.keyCount >= scanKeyCount {
		e.maintenance.nextExpiryScanAt = scan.startedAt.Add(time.Duration(scan.keyCount) * deletionPace)
	}
	for _, result := range scan.results {
		result.replica.unsampledUntil = cmp.Or(result.unsampledUntil, result.replica.unsampledUntil)
		result.replica.queueDeadlines(result.deadlines)
		if v := result.replica.voter; v != nil && v.leader != nil && v.limitExpiryTime(scan.expiredUntil) == scan.expiredUntil {
			result.replica.submitDeletions(result.deletions)
		}
	}
}

// submitDeletions submits ordinary writes, so admission paces them, and a key that was written meanwhile stays.
func (r *replica) submitDeletions(deletions []*command.Request) {
	e, remainingCount := r.engine, len(deletions)
	for _, deletion := range deletions {
		r.isDeleting.Store(true)
		e.maintenance.pendingDeletionCount += len(deletion.Keys)
		e.startOperation(deletion, message.FromRemoteSite, clientTimeout, func([]byte, message.Outcome) {
			e.maintenance.pendingDeletionCount, remainingCount = e.maintenance.pendingDeletionCount-len(deletion.Keys), remainingCount-1
			r.isDeleting.Store(remainingCount > 0)
		})
	}
}
