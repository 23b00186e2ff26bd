package command

import (
	"cmp"
	"slices"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// These functions compute the fields of rangelog.ExpirationEffects from the final states.

func (e *evaluation) listPassedExpirations() (expirations []int64) {
	if !slices.ContainsFunc(e.states, func(state keyState) bool { return state.expiredAt != 0 }) {
		return nil
	}
	for _, state := range e.states {
		if state.isChanged {
			expirations = append(expirations, state.expiredAt)
		}
	}
	return expirations
}

func (e *evaluation) listOverwrittenExpirations(r *Request, records []storage.Record) (expirations []rangelog.KeyExpiration) {
	for keyIndex := range e.states {
		if previous := records[keyIndex].ExpiresAt; e.hasExpired(previous) && e.states[keyIndex].expiredAt == 0 {
			expirations = append(expirations, rangelog.KeyExpiration{Hash: rangelog.HashKey(r.Keys[keyIndex]), ExpiresAt: previous})
		}
	}
	return expirations
}

func (e *evaluation) findRenewedExpiration(records []storage.Record) (earliest int64) {
	for keyIndex := range e.states {
		previous := records[keyIndex].ExpiresAt
		if previous != 0 && !e.hasExpired(previous) {
			earliest = min(cmp.Or(earliest, previous), previous)
		}
	}
	return earliest
}

func (e *evaluation) hasRelativeExpiration(r *Request, records []storage.Record) bool {
	hasNewExpiration := func(keyIndex int) bool {
		expiresAt := e.states[keyIndex].ExpiresAt
		return expiresAt != 0 && (r.IsBlind || expiresAt != records[keyIndex].ExpiresAt)
	}
	for index := range r.operations {
		if o := &r.operations[index]; o.expiry.kind == expiryRelative && hasNewExpiration(o.keyIndexes[0]) {
			return true
		}
	}
	return slices.ContainsFunc(e.scriptExpiryKeyIndexes, hasNewExpiration)
}

// HasRelativeExpiry reports whether the request may give a key, other than an id-key of ONCE, a relative expiration time.
func (r *Request) HasRelativeExpiry() bool {
	for index := range r.operations {
		if o := &r.operations[index]; o.expiry.kind == expiryRelative || o.spec.Flags&(FlagScript|FlagWrite) == FlagScript|FlagWrite {
			return true
		}
	}
	return false
}

// IsConditionalWrite reports whether the request is a client's write whose outcome depends on the current records.
func (r *Request) IsConditionalWrite() bool {
	return !r.IsBlind && !r.IsReadOnly && r.kind != kindExpiry
}

// CanRenewKey reports whether the request is a conditional write of one key, apart from the id-keys of ONCE, or a pipeline
// of commands on one key each. The leader may evaluate it as of its arrival (rule R10).
func (r *Request) CanRenewKey() bool {
	idKeyCount := 0
	for keyIndex := 0; r.hasOnce && keyIndex < len(r.Keys); keyIndex++ {
		if r.IsIDKey(keyIndex) {
			idKeyCount++
		}
	}
	return r.IsConditionalWrite() && (len(r.Keys)-idKeyCount == 1 || r.hasIndependentKeys)
}

// IsIDKey reports whether the key at keyIndex is the id-key of a ONCE.
func (r *Request) IsIDKey(keyIndex int) bool {
	return r.hasOnce && slices.ContainsFunc(r.operations, func(o operation) bool { return o.once != nil && o.once.keyIndex == keyIndex })
}
