// Package rangelog has the replicated state of one range: its entries, membership, committed log and intents, and the
// order of requests in it (rules R5 and R7).
package rangelog

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/storage"
)

// ReplicaState is a node's committed log of one range, and what it knows of later entries. While it is loaded,
//
//	Log.Base.Index <= StoredIndex <= Visible.Index <= min(ReleasedIndex, Log.GetLastIndex()).
type ReplicaState struct {
	Epoch          lineage.Epoch   // The highest seen.
	Lineage        lineage.Lineage // Of the whole committed log.
	IsLoaded       bool
	Log            Log
	BaseMembership *Membership
	ReleasedIndex  uint64 // May be ahead of the log.
	// Visible is the end of the longest prefix whose entries are all released and past their visibility time.
	Visible        storage.Position
	StoredIndex    uint64
	DurableIndex   uint64           // Maintained at voters only.
	ConsistentFrom storage.Position // See metadata.

	// MaxVoterEntryIndex is at least the index of every VoterEntry of Log.
	MaxVoterEntryIndex uint64

	Intents IntentList // Unresolved.
	// RestrictingIntents are those of Intents that have a Restriction.
	RestrictingIntents IntentList
	Acknowledged       storage.Position
	// MinLeasePosition stands for entries and intents that were discarded: there is no lease until the log reaches it.
	MinLeasePosition storage.Position
}

// GetMembership returns the membership after the committed entry at index.
func (c *ReplicaState) GetMembership(index uint64) *Membership {
	if index == c.Log.Base.Index {
		return c.BaseMembership
	}
	if c.Log.lastRun.hasIndex(index) {
		return c.Log.lastRun.membership
	}
	return c.Log.getPackedForm(index).membership
}

func (c *ReplicaState) GetCommittedMembership() *Membership {
	return c.GetMembership(c.Log.GetLastIndex())
}

// GetOrigin returns the origin of the epoch of the committed log, which is zero without a copy.
func (c *ReplicaState) GetOrigin() EpochOrigin {
	if !c.IsLoaded {
		return EpochOrigin{}
	}
	return c.BaseMembership.Origin
}

// IsCopyInEpoch reports whether the committed log ends in the latest epoch. Until then it may have entries that the epoch
// has lost, so it has no lease and is sent to nobody.
func (c *ReplicaState) IsCopyInEpoch() bool { return lineage.GetEpoch(c.Log.GetLast().Term) == c.Epoch }

func (c *ReplicaState) LocatePosition(position storage.Position) lineage.Relation {
	return c.Lineage.LocatePosition(position, c.Log.GetLast())
}

// ExtendLog appends next, the following committed entry, at the local time now.
func (c *ReplicaState) ExtendLog(next *Entry, now clock.Instant) {
	isNew := next.Membership == nil
	next.Membership, next.SeenAt, next.CommittedAt = c.GetCommittedMembership().applyEntry(next), now, now
	if first := c.Intents.GetFirst(); first != nil && first.Position == next.Position {
		next.SeenAt = first.SeenAt
	}
	if last := c.Log.GetLast(); next.Term != last.Term {
		c.Lineage = c.Lineage.AddTermEnd(last)
	}
	if count := len(c.Log.Decoded); isNew && count > 0 {
		previous := c.Log.Decoded[count-1]
		next.orderedCount = countOrderedPredecessors(next.Schedule, previous.Schedule, previous.orderedCount)
	}
	if next.Kind == VoterEntry {
		c.MaxVoterEntryIndex = max(c.MaxVoterEntryIndex, next.Index)
	}
	c.Log.AppendEntry(next)
	if unstoredCount := int(next.Index - c.StoredIndex); isNew && unstoredCount >= blockLength {
		summarizeEntries(c.Log.Decoded)
	}
}
