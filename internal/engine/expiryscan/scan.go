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
	// MaxRangeKeyCount and Scan.Extra bound the keys that one scan deletes in a range.
	MaxRangeKeyCount = 4 * maxDeletionLength
	// maxRangeBytesFactor and Scan.Extra bound the values of a range's deletions in progress. It is a multiple of Scan.MaxDeletionBytes.
	maxRangeBytesFactor = 8
	// expirationSampleSize bounds the records that a scan reads to find the expiration times of one interval in a range.
	expirationSampleSize = 32
	// maxSampledOnceCount bounds the id-keys of ONCE that it skips meanwhile.
	maxSampledOnceCount = MaxRangeKeyCount
)

// Progress is the state of one range between scans. Scans must not overlap.
type Progress struct {
	// DeletionLag, in milliseconds, makes the range's deletions omit the keys that have expired more recently. The caller sets it between scans.
	DeletionLag int64

	sampledUntil   int64
	nextDeletionAt clock.Instant
	// A scan skips pendingKeys, those of pendingDeletions.
	pendingDeletions []*Deletion
	pendingKeys      map[string]bool
}

// Volume is an amount of keys with their values.
type Volume struct{ KeyCount, ValueBytes int }

// Deletion is a request for expired keys of one range.
type Deletion struct {
	Request *command.Request
	// IsFinished is set by the caller when the request has ended, with any outcome.
	IsFinished atomic.Bool

	valueBytes int
	// wasFinished keeps the keys pending for one more scan, because the store applies a deletion after its reply.
	wasFinished bool
}

// removeFinishedDeletions returns the size of the values of those that are in progress.
func (p *Progress) removeFinishedDeletions() (valueBytes int) {
	p.pendingDeletions = slices.DeleteFunc(p.pendingDeletions, func(deletion *Deletion) bool {
		if deletion.wasFinished {
			for _, key := range deletion.Request.Keys {
				delete(p.pendingKeys, string(key))
			}
			return true
		}
		if deletion.wasFinished = deletion.IsFinished.Load(); !deletion.wasFinished {
			valueBytes += deletion.valueBytes
		}
		return false
	})
	if len(p.pendingDeletions) == 0 {
		p.pendingDeletions, p.pendingKeys = nil, nil
	}
	return valueBytes
}

func (p *Progress) addDeletion(keys [][]byte, valueBytes int) *Deletion {
	if p.pendingKeys == nil {
		p.pendingKeys = map[string]bool{}
	}
	for _, key := range keys {
		p.pendingKeys[string(key)] = true
	}
	deletion := &Deletion{Request: command.NewExpiryRequest(keys...), valueBytes: valueBytes}
	p.pendingDeletions = append(p.pendingDeletions, deletion)
	return deletion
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
	// Extra raises the limits of each range, so that its deletions keep pace with the creation of expiring keys.
	Extra Volume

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
	Deletions      []*Deletion
}

// ScanRanges returns a result for each range that this node leads and that has work. getRange takes an index below rangeCount.
func (s *Scan) ScanRanges(rangeCount int, getRange func(index int) Range) (results []Result, err error) {
	firstIndex := s.Cursor
	for offset := range rangeCount {
		index := (firstIndex + offset) % rangeCount
		scanned := getRange(index)
		progress, result := scanned.Progress, Result{RangeID: scanned.ID}
		pendingBytes := progress.removeFinishedDeletions()
		if !scanned.IsLeader {
			progress.sampledUntil = 0
			continue
		}
		if s.SampledUntil != 0 && s.SampledUntil != progress.sampledUntil {
			err = s.sampleExpirations(progress, &result)
		}
		if err == nil && s.KeyCount < s.MaxKeyCount && s.StartedAt >= progress.nextDeletionAt && pendingBytes < s.getMaxRangeBytes() {
			result.Deletions, err = s.buildDeletions(scanned, s.getMaxRangeBytes()-pendingBytes)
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

func (s *Scan) getMaxRangeBytes() int {
	return maxRangeBytesFactor*s.MaxDeletionBytes + s.Extra.ValueBytes
}

// buildDeletions returns requests for the range's expired keys that are not pending, and adds them to s.KeyCount.
func (s *Scan) buildDeletions(scanned Range, maxValueBytes int) (deletions []*Deletion, err error) {
	var keys [][]byte
	var keyCount, valueBytes, batchedBytes int
	err = s.Store.VisitExpiringKeys(scanned.ID, 0, s.ExpiredUntil-scanned.Progress.DeletionLag, func(write *storage.Write) bool {
		if scanned.Progress.pendingKeys[string(write.Key)] {
			return true
		}
		keys, keyCount, valueBytes = append(keys, bytes.Clone(write.Key)), keyCount+1, valueBytes+compression.GetPlainSize(&write.Record)
		if len(keys) == maxDeletionLength || valueBytes-batchedBytes >= s.MaxDeletionBytes {
			deletions, keys, batchedBytes = append(deletions, scanned.Progress.addDeletion(keys, valueBytes-batchedBytes)), nil, valueBytes
		}
		return keyCount < MaxRangeKeyCount+s.Extra.KeyCount && valueBytes < maxValueBytes
	})
	if len(keys) > 0 {
		deletions = append(deletions, scanned.Progress.addDeletion(keys, valueBytes-batchedBytes))
	}
	if s.KeyCount += keyCount; keyCount > 0 && keyCount < maxDeletionLength && valueBytes < min(s.MaxDeletionBytes, maxValueBytes) {
		scanned.Progress.nextDeletionAt = s.StartedAt.Add(deletionInterval)
	}
	return deletions, err
}
