package lease

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// GetWatermark returns the last released entry that a voter announces. It omits what the voter has only heard of, which
// could otherwise circulate for ever after a rollback (rule R8). It includes the base of the Raft log, which a voter
// that has lost its store knows of nowhere else.
func GetWatermark(c *rangelog.ReplicaState, raftLog *rangelog.Log) uint64 {
	return max(min(c.ReleasedIndex, c.Log.GetLastIndex()), raftLog.Base.Index)
}

// GetWatermarkTerm returns the term of the entry at GetWatermark.
func GetWatermarkTerm(c *rangelog.ReplicaState, raftLog *rangelog.Log) uint64 {
	if index := min(c.Log.GetLastIndex(), c.ReleasedIndex); index > raftLog.Base.Index {
		return c.Log.GetPosition(index).Term
	}
	return raftLog.Base.Term
}

// BuildCover returns the base of a cover, and the entries whose intents must follow it before any grant (rule R1).
func BuildCover(c *rangelog.ReplicaState, raftLog *rangelog.Log) (base uint64, announced []*rangelog.Entry) {
	base = GetWatermark(c, raftLog)
	return base, raftLog.GetEntriesAfter(base)
}

// DiscardIntents gives up the lease until the committed log has resolved every intent that the holder knew (rule R7).
func DiscardIntents(c *rangelog.ReplicaState) {
	c.MinLeasePosition = storage.GetLaterPosition(c.MinLeasePosition, c.Acknowledged)
	c.ClearIntents()
}

// NewSchedule returns the schedule of an entry that is proposed at wall.
func NewSchedule(visibleAt int64, wall clock.Interval) rangelog.Schedule {
	return rangelog.Schedule{VisibleAt: visibleAt, MaxWait: roundUpWait(time.Duration(visibleAt - wall.Earliest))}
}
