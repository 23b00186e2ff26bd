package replica

import (
	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// queueChange passes a visible entry to the change history, with the next updates of the store.
func (r *replica) queueChange(next *rangelog.Entry, previous storage.Position) {
	record := changelog.Record{Range: r.id, Position: next.Position, PreviousTerm: previous.Term}
	if len(next.Writes) > 0 {
		record.Data = next.Data
	}
	r.engine.stateWriter.changes = append(r.engine.stateWriter.changes, record)
}

// ReadWallTime returns the interval against which deadlines are evaluated. It is safe for concurrent use.
func (e *Engine) ReadWallTime() clock.Interval { return e.readExpiryTime() }

// Snapshot is the state of a range at a visible position, for a reader of the change stream.
type Snapshot struct {
	Range topology.RangeID
	// Cursor is nil if this node cannot serve the range. Otherwise the receiver closes it. Its values may need DecompressRecord.
	Cursor storage.Cursor
	storage.Position
	// LatestTime is not before the time at which the position became visible, in Unix nanoseconds.
	LatestTime int64
	// KnownIndex is the reader's index if the range's history contains its position, and otherwise zero.
	KnownIndex    uint64
	IsIncremental bool
	// IsReplaced is set if the range's history conflicts with the reader's position.
	IsReplaced bool
}

// OpenSnapshot calls done, in this or a later call into the engine, with the keys that were written since after. If after is
// zero, or those keys are no longer known, the snapshot has all keys.
func (e *Engine) OpenSnapshot(rangeID topology.RangeID, after storage.Position, done func(Snapshot)) {
	e.readClock()
	r := e.replicas[rangeID].Load()
	if r == nil || r.getLeasedView() == nil || r.state.Visible.Index < r.state.ConsistentFrom.Index || !e.clock.expiryTime.IsBounded() {
		done(Snapshot{Range: rangeID})
		return
	}
	relation := r.state.LocatePosition(after)
	// The reader's position was visible before this call, so with a lease it is committed or announced here (rule R3).
	isAnnounced := r.state.Intents.HasPosition(after)
	isReplaced := relation == lineage.Conflicting || relation == lineage.Ahead && !isAnnounced
	if isReplaced || after.Index > r.state.Visible.Index {
		done(Snapshot{Range: rangeID, IsReplaced: isReplaced})
		return
	}
	opened := Snapshot{Range: rangeID, Position: r.state.Visible, LatestTime: e.clock.expiryTime.Latest}
	if relation == lineage.Contained {
		opened.KnownIndex = after.Index
	}
	discardedBatchNumber := r.discardedBatchNumber.Load()
	e.runAfterUpdates(func() (err error) {
		var afterIndex uint64
		opened.Cursor, afterIndex, err = e.openDeltaCursor(rangeID, opened.KnownIndex)
		opened.IsIncremental = afterIndex != 0
		return err
	}, func() {
		if r.discardedBatchNumber.Load() != discardedBatchNumber { // The cursor may lack keys.
			opened.Cursor.Close()
			opened = Snapshot{Range: rangeID}
		}
		done(opened)
	})
}

// openDeltaCursor returns a cursor after knownIndex, or after zero if the deletions since knownIndex are no longer known.
func (e *Engine) openDeltaCursor(rangeID topology.RangeID, knownIndex uint64) (_ storage.Cursor, afterIndex uint64, _ error) {
	cursor, err := e.options.Store.OpenCursor(rangeID, knownIndex)
	if err == nil && knownIndex != 0 && cursor.GetTombstoneFloor() > knownIndex {
		cursor.Close()
		return e.openDeltaCursor(rangeID, 0)
	}
	return cursor, knownIndex, err
}
