package rangelog

import (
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
	SealedUntil           int64  // As in Entry.
	HasRelativeExpiration bool   // As in Entry.
	orderedCount          uint32 // As in Entry.
	Restriction           *Restriction
	SeenAt                clock.Instant
	summary               *BlockSummary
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

// InsertIntent reports whether announced is new and unresolved, and records it if so.
func (c *ReplicaState) InsertIntent(announced Intent) bool {
	if c.IsResolved(announced.Position) || !c.MinLeasePosition.IsBefore(announced.Position) {
		return false
	}
	isNew := c.Intents.insertIntent(announced)
	if isNew && announced.Restriction != nil {
		c.RestrictingIntents.insertIntent(announced)
	}
	return isNew
}

// RemoveResolvedIntents reports whether it has removed a restriction of the lease.
func (c *ReplicaState) RemoveResolvedIntents() (affectsLease bool) {
	c.Intents.removeIntents(c.IsResolved)
	restrictionCount := c.RestrictingIntents.GetLength()
	c.RestrictingIntents.removeIntents(c.IsResolved)
	return c.RestrictingIntents.GetLength() < restrictionCount
}

// ClearIntents removes every intent, resolved or not.
func (c *ReplicaState) ClearIntents() { c.Intents, c.RestrictingIntents = IntentList{}, IntentList{} }
