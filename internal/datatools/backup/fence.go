package backup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/datatools/spill"
)

// writeFence identifies the writes that follow the start of a restore. For an existing key, the leader compares its version with
// the start index. It cannot do so for an absent key, because a range forgets its deletions after about a minute. So the fence
// follows the deletions itself, and leaves to the leader only those that it has not seen yet.
type writeFence struct {
	start       *changestream.Cursor
	beganAt     changestream.Time
	deletedKeys *spill.KeySet
	// writtenKeys is nil except in the dry run of a resumed restore, which has no leader to compare versions.
	writtenKeys *spill.KeySet
	// followed is a cursor up to which deletedKeys and writtenKeys are complete.
	followed atomic.Pointer[changestream.Cursor]
}

// newWriteFence returns a fence that the caller must close.
func newWriteFence(start *changestream.Cursor, beganAt changestream.Time, followsAllWrites bool) (f *writeFence, err error) {
	f = &writeFence{start: start, beganAt: beganAt}
	f.followed.Store(f.start)
	if f.deletedKeys, err = spill.NewKeySet(); err == nil && followsAllWrites {
		if f.writtenKeys, err = spill.NewKeySet(); err != nil {
			err = errors.Join(err, f.deletedKeys.Close())
		}
	}
	return f, err
}

// waitUntilVerified returns once every range has been followed beyond cursor, which is the start or a later one.
// The indexes of the start are therefore of this history.
func (f *writeFence) waitUntilVerified(ctx context.Context, cursor *changestream.Cursor) error {
	for ctx.Err() == nil && f.followed.Load().GetCompleteTime() <= getLatestTime(cursor) {
		time.Sleep(10 * time.Millisecond)
	}
	return context.Cause(ctx)
}

func (f *writeFence) Close() error {
	if f.writtenKeys == nil {
		return f.deletedKeys.Close()
	}
	return errors.Join(f.deletedKeys.Close(), f.writtenKeys.Close())
}

// followDeletions runs until ctx ends or an error occurs. An expiry is a write at its deadline, whenever its deletion follows.
func (f *writeFence) followDeletions(ctx context.Context, cluster Cluster, match string) error {
	return cluster.Read(ctx, changestream.ReadOptions{Cursor: f.start, Match: match, IsDeletesOnly: f.writtenKeys == nil, IncludesDeadlines: true}, changestream.Consumer{
		AddChanges: func(changes []changestream.Change) (err error) {
			for index := 0; index < len(changes) && err == nil; index++ {
				if changes[index].Exists && f.writtenKeys != nil {
					err = f.writtenKeys.AddKey(changes[index].Key)
				} else if expiredAt := changes[index].ExpiredAt; expiredAt == 0 || expiredAt > f.beganAt {
					err = f.deletedKeys.AddKey(changes[index].Key)
				}
			}
			return err
		},
		Checkpoint: func(cursor *changestream.Cursor) error {
			f.followed.Store(cursor.Clone())
			return nil
		},
	})
}

// fenceIndexes are the arguments of SETIFUNCHANGED.
type fenceIndexes struct{ existingIndex, absentIndex uint64 }

// checkKey returns the indexes with which to write key, unless it was deleted since the start.
func (f *writeFence) checkKey(key []byte) (_ fenceIndexes, isDeleted bool, err error) {
	rangeID := topology.HashSlot(key).GetRange(len(f.start.Ranges))
	indexes := fenceIndexes{f.start.Ranges[rangeID].Index, f.followed.Load().Ranges[rangeID].Index}
	isDeleted, err = f.deletedKeys.HasKey(key) // This must follow the load of the cursor.
	return indexes, isDeleted, err
}
