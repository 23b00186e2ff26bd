package changestream

import (
	"cmp"
	"slices"
)

// RangeCursor is a reader's progress in one range. The zero value precedes the range's first snapshot.
type RangeCursor struct {
	// Term and Index name the last log entry that was read.
	Term  uint64 `json:"term,string"`
	Index uint64 `json:"index"`
	// CompleteTime is before the time of every later change.
	CompleteTime Time `json:"complete_time_ms"`
}

// Cursor is a reader's progress in a cluster. It is valid at every node, and is stored as JSON.
type Cursor struct {
	ClusterID uint64 `json:"cluster_id,string"`
	// Keyspace is empty for the global one.
	Keyspace string `json:"keyspace,omitempty"`
	// Site retains the history for this reader. It is the default of a later Read.
	Site string `json:"site"`
	// Ranges is indexed by range.
	Ranges []RangeCursor `json:"ranges"`
	// SettlingLag is the complete time minus the settled time.
	SettlingLag Time `json:"-"`
}

// GetCompleteTime returns the latest time up to which the changes of all ranges have been read. The writes up to any one
// time are a consistent cut: with a write, they include every write that was visible before it began.
func (c *Cursor) GetCompleteTime() Time {
	return slices.MinFunc(c.Ranges, func(a, b RangeCursor) int { return cmp.Compare(a.CompleteTime, b.CompleteTime) }).CompleteTime
}

// GetSettledTime returns the latest complete time for which every change with a RenewedExpiration up to it has been read too.
// Only then is it known which keys had expired at that time.
func (c *Cursor) GetSettledTime() Time { return c.GetCompleteTime() - c.SettlingLag }

// Clone returns a copy that shares no memory with c.
func (c *Cursor) Clone() *Cursor {
	clone := *c
	clone.Ranges = slices.Clone(c.Ranges)
	return &clone
}

// Advance applies the cursor of a Progress or an OpenedSnapshot.
func (c *RangeCursor) Advance(next RangeCursor) {
	if c.CompleteTime = max(c.CompleteTime, next.CompleteTime); next.Index != 0 {
		c.Term, c.Index = next.Term, next.Index
	}
}
