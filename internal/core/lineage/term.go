// Package lineage gives every history of a range a unique identity (rule R8).
//
// Raft keeps a term unique only while a majority remembers its votes. Here a term also contains a random number of the
// process that campaigned for it, so a position names one entry, and everything before it, whatever disks were restored.
package lineage

import (
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
)

// From its high bits, a term has an epoch, a counter and a nonce.
const (
	nonceBits  = 24
	epochShift = topology.EpochShift
)

// Epoch counts the times at which an operator has resumed a range from one copy. Every term of an epoch is higher than
// those of earlier epochs.
type Epoch uint16

// MaxEpoch is the highest epoch that a term can hold.
const MaxEpoch Epoch = 1<<(64-epochShift) - 1

// GetEpoch returns the epoch of term.
func GetEpoch(term uint64) Epoch { return Epoch(term >> epochShift) }

// GetFirstTerm returns the lowest term of the epoch. No entry has that term.
func (e Epoch) GetFirstTerm() uint64 { return uint64(e) << epochShift }

// GetNextTerm returns the term for which a process campaigns after current. A higher skippedCount gives a higher term,
// whatever the random processID is.
func GetNextTerm(current uint64, skippedCount int, processID uint64) uint64 {
	return (current>>nonceBits+1+uint64(skippedCount))<<nonceBits | processID>>(64-nonceBits)
}

// TermAllocator keeps one process from campaigning twice for a term of a range. A voter's term falls without a restart
// when its epoch is abandoned for another with the same number.
type TermAllocator struct{ lastTerm, regressionCount uint64 }

// AllocateTerm is GetNextTerm, with another nonce after each fall of current.
func (a *TermAllocator) AllocateTerm(current uint64, skippedCount int, processID uint64) uint64 {
	if current < a.lastTerm {
		a.regressionCount++
	}
	a.lastTerm = GetNextTerm(current, skippedCount, processID+a.regressionCount<<(64-nonceBits))
	return a.lastTerm
}

// ReadEpoch decodes an epoch from a varint.
func ReadEpoch(reader *wire.Reader) Epoch { return field.ReadEnum(reader, MaxEpoch+1) }
