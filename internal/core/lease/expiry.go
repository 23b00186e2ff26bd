package lease

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// ReadTime is the start of a read, in Unix milliseconds, against which rule R10 evaluates deadlines.
type ReadTime struct {
	// earliest has certainly passed. No node has shown a later deadline than horizon as expired by its clock.
	earliest, horizon int64
}

// GetReadTime takes the expiry interval that was read before the view.
func (v *View) GetReadTime(now clock.Interval) ReadTime {
	startedAt := ReadTime{time.Duration(now.Earliest).Milliseconds(), time.Duration(now.Latest).Milliseconds()}
	if now.IsBounded() {
		return startedAt
	}
	// Latest would turn every read of a key with a deadline into an entry. The view has every seal that any node uses.
	startedAt.horizon = startedAt.earliest
	for _, pending := range v.Entries[v.VisibleIndex-v.StoredIndex:] {
		startedAt.horizon = max(startedAt.horizon, pending.SealedUntil)
	}
	for index := range v.Intents {
		startedAt.horizon = max(startedAt.horizon, v.Intents[index].SealedUntil)
	}
	return startedAt
}

// RaiseHorizon leaves the unsealed deadlines up to unixNanoseconds to the log, which is safe for any time.
func (t ReadTime) RaiseHorizon(unixNanoseconds int64) ReadTime {
	t.horizon = max(t.horizon, time.Duration(unixNanoseconds).Milliseconds())
	return t
}

// DeadlineState is what a read knows about the deadline of a record.
type DeadlineState uint8

const (
	// BeforeDeadline lets the read return the record.
	BeforeDeadline DeadlineState = iota
	// AfterDeadline lets the read take the key as absent.
	AfterDeadline
	// NearDeadline is a sealed deadline that may have passed during the read, which must start again after it.
	NearDeadline
	// UnsealedDeadline may have passed, and only the log can decide whether the key has expired.
	UnsealedDeadline
)

// EvaluateDeadline implements rule R10 for a record with a deadline, as of visibleIndex. readClock returns the
// current expiry interval.
func (v *View) EvaluateDeadline(record *storage.Record, visibleIndex uint64, startedAt ReadTime, readClock func() clock.Interval) DeadlineState {
	isSealed := v.Seals.CoversRecord(record) || rangelog.FindSeal(v.Entries[v.VisibleIndex-v.StoredIndex:visibleIndex-v.StoredIndex], record) != nil
	switch {
	case !isSealed && record.ExpiresAt <= startedAt.horizon:
		return UnsealedDeadline
	case !isSealed:
		return BeforeDeadline
	case record.ExpiresAt <= startedAt.earliest:
		return AfterDeadline
	// The view is newer than startedAt, so it may have entries that became visible after the deadline.
	case record.ExpiresAt > time.Duration(readClock().Latest).Milliseconds():
		return BeforeDeadline
	default:
		return NearDeadline
	}
}

// FindPendingSeal returns the first entry or intent that is not visible and whose seal covers record, or zero.
func (v *View) FindPendingSeal(record *storage.Record) storage.Position {
	if pending := rangelog.FindSeal(v.Entries[v.VisibleIndex-v.StoredIndex:], record); pending != nil {
		return pending.Position
	}
	for index := range v.Intents {
		if pending := &v.Intents[index]; pending.GetSeal().CoversRecord(record) {
			return pending.Position
		}
	}
	return storage.Position{}
}
