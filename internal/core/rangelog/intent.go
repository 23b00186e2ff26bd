package rangelog

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// Intent announces an entry without its values (rule R1).
type Intent struct {
	storage.Position
	Schedule
	Keys                  KeySet
	SealedUntil           int64 // As in Entry.
	HasRelativeExpiration bool  // As in Entry.
	Restriction           *Restriction
	SeenAt                clock.Instant
}

// Restriction is the effect of an unresolved membership change on this holder's lease (rule R2).
type Restriction struct {
	Voters []topology.NodeID // If not nil, the lease needs a majority of this set as well.
	// GrantDuration applies if voters is nil. Zero suspends the lease.
	GrantDuration time.Duration
}

// IsResolved reports whether the committed log shows that position is in it, or never will be.
func (c *ReplicaState) IsResolved(position storage.Position) bool {
	committed := c.Log.GetLast()
	return position.Index <= committed.Index || position.Term < committed.Term
}

func compareIntent(known Intent, position storage.Position) int {
	switch {
	case known.Position == position:
		return 0
	case known.IsBefore(position):
		return -1
	default:
		return 1
	}
}

// InsertIntent reports whether announced is new and unresolved, and records it if so.
func (c *ReplicaState) InsertIntent(announced Intent) bool {
	if c.IsResolved(announced.Position) || !c.MinLeasePosition.IsBefore(announced.Position) {
		return false
	}
	index := len(c.Intents)
	if index > 0 && !c.Intents[index-1].IsBefore(announced.Position) {
		var isKnown bool
		index, isKnown = slices.BinarySearchFunc(c.Intents, announced.Position, compareIntent)
		if isKnown {
			return false
		}
		c.Intents = slices.Clip(c.Intents) // Views share the array, so an insertion must copy it.
	}
	c.Intents = slices.Insert(c.Intents, index, announced)
	return true
}

// RemoveResolvedIntents reports whether it may have removed a restriction of the lease.
func (c *ReplicaState) RemoveResolvedIntents() (mayAffectLease bool) {
	for len(c.Intents) > 0 && c.IsResolved(c.Intents[0].Position) {
		mayAffectLease = mayAffectLease || c.Intents[0].Restriction != nil
		c.Intents = c.Intents[1:]
	}
	if len(c.Intents) == 0 {
		c.Intents = nil
	} else if c.Intents[0].Term != c.Intents[len(c.Intents)-1].Term {
		c.Intents = slices.DeleteFunc(slices.Clone(c.Intents), func(i Intent) bool { return c.IsResolved(i.Position) })
		return true
	}
	return mayAffectLease
}
