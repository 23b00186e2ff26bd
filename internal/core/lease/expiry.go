package lease

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// ReadTime is the start of a read, in Unix milliseconds, against which rule R10 evaluates expiration times.
type ReadTime struct {
	// earliest has certainly passed. No node has shown a later expiration time than horizon as expired by its clock.
	earliest, horizon int64
}

// GetReadTime takes the expiry interval that was read before the view.
func (v *View) GetReadTime(now clock.Interval) ReadTime {
	startedAt := ReadTime{time.Duration(now.Earliest).Milliseconds(), time.Duration(now.Latest).Milliseconds()}
	if now.IsBounded() {
		return startedAt
	}
	// Latest would turn every read of a key with an expiration time into an entry. The view has every seal that any node uses.
	startedAt.horizon = startedAt.earliest
	for _, pending := range v.Entries[v.VisibleIndex-v.StoredIndex:] {
		startedAt.horizon = max(startedAt.horizon, pending.SealedUntil)
	}
	for announced := range v.Intents.IterateForward() {
		startedAt.horizon = max(startedAt.horizon, announced.SealedUntil)
	}
	return startedAt
}

// RaiseHorizon leaves the unsealed expiration times up to unixNanoseconds to the log, which is safe for any time.
func (t ReadTime) RaiseHorizon(unixNanoseconds int64) ReadTime {
	t.horizon = max(t.horizon, time.Duration(unixNanoseconds).Milliseconds())
	return t
}

// ExpirationState is what a read knows about the expiration time of a record.
type ExpirationState uint8

const (
	// BeforeExpiration lets the read return the record.
	BeforeExpiration ExpirationState = iota
	// AfterExpiration lets the read take the key as absent.
	AfterExpiration
	// NearExpiration is a sealed expiration time that may have passed during the read, which must start again after it.
	NearExpiration
	// UnsealedExpiration may have passed, and only the log can decide whether the key has expired.
	UnsealedExpiration
)

// EvaluateExpiration implements rule R10 for a record with an expiration time, as of visibleIndex. readClock returns the
// current expiry interval.
func (v *View) EvaluateExpiration(record *storage.Record, visibleIndex uint64, startedAt ReadTime, readClock func() clock.Interval) ExpirationState {
	isSealed := v.Seals.CoversRecord(record) || rangelog.FindSeal(v.Entries[v.VisibleIndex-v.StoredIndex:visibleIndex-v.StoredIndex], record) != nil
	switch {
	case !isSealed && record.ExpiresAt <= startedAt.horizon:
		return UnsealedExpiration
	case !isSealed:
		return BeforeExpiration
	case record.ExpiresAt <= startedAt.earliest:
		return AfterExpiration
	// The view is newer than startedAt, so it may have entries that became visible after the expiration time.
	case record.ExpiresAt > time.Duration(readClock().Latest).Milliseconds():
		return BeforeExpiration
	default:
		return NearExpiration
	}
}

// FindPendingSeal returns the first entry or intent that is not visible and whose seal covers record, or zero.
func (v *View) FindPendingSeal(record *storage.Record) storage.Position {
	if pending := rangelog.FindSeal(v.Entries[v.VisibleIndex-v.StoredIndex:], record); pending != nil {
		return pending.Position
	}
	for pending := range v.Intents.IterateForward() {
		if pending.GetSeal().CoversRecord(record) {
			return pending.Position
		}
	}
	return storage.Position{}
}
