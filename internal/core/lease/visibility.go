package lease

import (
	"time"
	"unsafe"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// FindNextVisible returns the entry after the visible prefix if it is released and no longer postponed, and otherwise
// nil. After wait, its visibility time has certainly passed.
//
// raftBase is the base of this node's Raft log, or zero. Some node has stored, and so shown, the entries up to it. They
// need no promises, of which too few arrive while a majority of the voters waits to store its base (rule R6).
func (p *Postponement) FindNextVisible(c *rangelog.ReplicaState, raftBase storage.Position, now *clock.Reading, wall clock.Interval) (next *rangelog.Entry, wait time.Duration) {
	if c.Visible.Index >= min(c.ReleasedIndex, c.Log.GetLastIndex()) {
		return nil, 0
	}
	next = c.Log.GetEntry(c.Visible.Index + 1)
	if !p.IsShowable(next) && (next.Index > raftBase.Index || !c.Log.HasPosition(raftBase)) {
		return nil, 0
	}
	return next, max(getRemainingWait(next.Schedule, next.SeenAt, now, wall), getRemainingWait(next.Stamp, next.SeenAt, now, wall))
}

// AdvanceVisibility extends the visible prefix as far as possible, and calls storeEntry after each entry. It returns
// the time until the next entry's visibility time, or zero if that entry waits for something else.
func (p *Postponement) AdvanceVisibility(
	c *rangelog.ReplicaState, raftBase storage.Position, now *clock.Reading, wall clock.Interval,
	storeEntry func(next *rangelog.Entry, previous storage.Position),
) time.Duration {
	for firstIndex := c.Visible.Index + 1; ; {
		next, wait := p.FindNextVisible(c, raftBase, now, wall)
		if next == nil || wait > 0 {
			return wait
		}
		if next.Index == firstIndex {
			c.Log.PrefetchEntries(firstIndex, p.ShowableIndex, unsafe.Sizeof(*next))
		}
		previous := c.Visible
		c.Visible = next.Position
		storeEntry(next, previous)
	}
}
