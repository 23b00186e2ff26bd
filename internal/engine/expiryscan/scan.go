// Package expiryscan searches a leader's store for the expiration times to seal and the expired keys to delete (rule R10).
// A scan reads the disk, so it runs outside the engine.
package expiryscan

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

const (
	// deletionInterval lets the keys of a range that expire one by one share an entry.
	deletionInterval = time.Second
	// maxDeletionLength bounds the keys of one entry.
	maxDeletionLength = 256
	// MaxRangeKeyCount bounds the keys that one scan deletes in a range.
	MaxRangeKeyCount = 4 * maxDeletionLength
	// maxRangeBytesFactor bounds the values of those keys, as a multiple of Scan.MaxDeletionBytes.
	maxRangeBytesFactor = 8
	// expirationSampleSize bounds the records that a scan reads to find the expiration times of one interval in a range.
	expirationSampleSize = 32
	// maxSampledOnceCount bounds the id-keys of ONCE that it skips meanwhile.
	maxSampledOnceCount = MaxRangeKeyCount
)

// Progress is the state of one range between scans. Scans must not overlap.
type Progress struct {
	// IsDeleting is set by the caller while the deletions of an earlier scan are in progress.
	IsDeleting atomic.Bool

	sampledUntil   int64
	nextDeletionAt clock.Instant
}

// Range is a range of this node.
type Range struct {
	ID       topology.RangeID
	IsLeader bool
	Progress *Progress
}

// Scan is one pass over the ranges. Wall times are in Unix milliseconds.
type Scan struct {
	Store     storage.Store
	StartedAt clock.Instant
	// ExpiredUntil is the latest expiration time whose keys are deleted.
	ExpiredUntil int64
	// SampledUntil is the latest expiration time that is sampled for seals. Zero disables sampling.
	SampledUntil int64
	// MaxKeyCount is the KeyCount from which the scan deletes in no further range.
	MaxKeyCount int
	// MaxDeletionBytes bounds the values of the keys of one deletion, which the leader loads.
	MaxDeletionBytes int

	// Cursor is the index of the first range. ScanRanges moves it past the last one that it has searched for expired keys.
	Cursor int
	// KeyCount is the number of keys in the deletions of all results.
	KeyCount int
}

// Result is the work that a scan has found in one range.
type Result struct {
	RangeID topology.RangeID
	// Expirations are the times to seal, in any order.
	Expirations []int64
	// UnsampledUntil, unless it is zero, ends an interval in which any millisecond may be an expiration time.
	UnsampledUntil int64
	Deletions      []*command.Request
}

// ScanRanges returns a result for each range that this node leads and that has work. getRange takes an index below rangeCount.
func (s *Scan) ScanRanges(rangeCount int, getRange func(index int) Range) (results []Result, err error) {
	firstIndex := s.Cursor
	for offset := range rangeCount {
		index := (firstIndex + offset) % rangeCount
		scanned := getRange(index)
		progress, result := scanned.Progress, Result{RangeID: scanned.ID}
		if !scanned.IsLeader {
			progress.sampledUntil = 0
			continue
		}
		if s.SampledUntil != 0 && s.SampledUntil != progress.sampledUntil {
			err = s.sampleExpirations(progress, &result)
		}
		if err == nil && s.KeyCount < s.MaxKeyCount && s.StartedAt >= progress.nextDeletionAt && !progress.IsDeleting.Load() {
			result.Deletions, err = s.buildDeletions(scanned)
			s.Cursor = index + 1
		}
		if err != nil {
			return nil, fmt.Errorf("find the expiring keys of range %d: %w", scanned.ID, err)
		}
		if len(result.Expirations)+len(result.Deletions) > 0 {
			results = append(results, result)
		}
	}
	return results, nil
}

// sampleExpirations adds expiration times whose seals cover the keys up to s.SampledUntil.
func (s *Scan) sampleExpirations(progress *Progress, result *Result) error {
	after := progress.sampledUntil
	if progress.sampledUntil = s.SampledUntil; after < s.ExpiredUntil { // The previous leader may have left passed expiration times unsealed.
		if err := s.sampleInterval(result, after, s.ExpiredUntil); err != nil {
			return err
		}
		after = s.ExpiredUntil
	}
	return s.sampleInterval(result, after, s.SampledUntil)
}

// sampleInterval omits the id-keys of ONCE, which need no seal, because only the leader reads them. A full sample with
// few distinct expiration times does not represent the other keys, which may expire from the start of the interval on.
func (s *Scan) sampleInterval(result *Result, after, until int64) error {
	var recordCount, onceCount int
	expirations := map[int64]bool{}
	isFull := func() bool { return recordCount == expirationSampleSize || onceCount == maxSampledOnceCount }
	err := s.Store.VisitExpiringKeys(result.RangeID, after, until, func(write *storage.Write) bool {
		if write.Encoding == storage.PlainString && command.IsOnceRecord(write.Value) {
			onceCount++
		} else {
			recordCount, expirations[write.ExpiresAt] = recordCount+1, true
		}
		return !isFull()
	})
	if isFull() {
		if expirations[until] = true; len(expirations) <= expirationSampleSize/4 {
			expirations[after+1], result.UnsampledUntil = true, until
		}
	}
	result.Expirations = slices.AppendSeq(result.Expirations, maps.Keys(expirations))
	return err
}

// buildDeletions returns requests for the range's expired keys, and adds them to s.KeyCount.
func (s *Scan) buildDeletions(scanned Range) (deletions []*command.Request, err error) {
	var keys [][]byte
	var keyCount, valueBytes, batchedBytes int
	err = s.Store.VisitExpiringKeys(scanned.ID, 0, s.ExpiredUntil, func(write *storage.Write) bool {
		keys, keyCount, valueBytes = append(keys, bytes.Clone(write.Key)), keyCount+1, valueBytes+compression.GetPlainSize(&write.Record)
		if len(keys) == maxDeletionLength || valueBytes-batchedBytes >= s.MaxDeletionBytes {
			deletions, keys, batchedBytes = append(deletions, command.NewExpiryRequest(keys...)), nil, valueBytes
		}
		return keyCount < MaxRangeKeyCount && valueBytes < maxRangeBytesFactor*s.MaxDeletionBytes
	})
	if len(keys) > 0 {
		deletions = append(deletions, command.NewExpiryRequest(keys...))
	}
	if s.KeyCount += keyCount; keyCount > 0 && keyCount < maxDeletionLength && valueBytes < s.MaxDeletionBytes {
		scanned.Progress.nextDeletionAt = s.StartedAt.Add(deletionInterval)
	}
	return deletions, err
}
