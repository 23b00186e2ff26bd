package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
)

// expiredLeases implements Leases for a node that has no valid lease.
type expiredLeases struct{ Leases }

func (expiredLeases) CreateStoreBarrier(topology.RangeID) replica.StoreBarrier {
	return replica.StoreBarrier{}
}

func (expiredLeases) ReadWallTime() clock.Interval { return clock.Interval{} }

// A node that was partitioned during a forced recovery has no lease, and retains the records that the recovery discarded.
func TestFollowerWithoutLeaseDoesNotAdvanceCursor(t *testing.T) {
	log := changelog.NewLog(1, make([]byte, 4<<10), nil)
	log.Append([]changelog.Record{{Position: storage.Position{Term: 1, Index: 8}, PreviousTerm: 1}}, expiredLeases{}.ReadWallTime)
	cursors := []changestream.Progress{{RangeCursor: changestream.RangeCursor{Term: 1, Index: 7}}}
	follower := NewFollower(expiredLeases{}, log, cursors, func(*storage.Write) bool { return true })
	var refusals []changestream.Refusal
	for range maxUnleasedRoundCount {
		follower.StartRound(true)
		for isRoundEnd := false; !isRoundEnd; {
			frame, isEnd, err := follower.ReadFrame()
			if err != nil || len(frame.Progress) != 0 {
				t.Fatalf("ReadFrame returned frame %+v and error %v, expected no progress and no error", frame, err)
			}
			refusals, isRoundEnd = append(refusals, frame.Refusals...), isEnd
		}
	}
	if expected := []changestream.Refusal{{Cause: changestream.Unavailable}}; !slices.Equal(refusals, expected) {
		t.Fatalf("refusals are %+v, expected %+v", refusals, expected)
	}
}

func TestFormerHolderSendsItsHistoryAndThenRefuses(t *testing.T) {
	log := changelog.NewLog(1, make([]byte, 4<<10), nil)
	log.Append([]changelog.Record{{Position: storage.Position{Term: 1, Index: 8}, PreviousTerm: 1}}, expiredLeases{}.ReadWallTime)
	follower := NewFollower(expiredLeases{}, log, []changestream.Progress{{RangeCursor: changestream.RangeCursor{Term: 1, Index: 7}}}, nil)
	follower.MarkMovedRanges([]topology.RangeID{0, 9})
	follower.StartRound(true)
	frame, _, err := follower.ReadFrame()
	require.NoError(t, err)
	require.EqualValues(t, 8, frame.Progress[0].Index)
	frame, _, err = follower.ReadFrame()
	require.NoError(t, err)
	require.Equal(t, []changestream.Refusal{{Cause: changestream.Gone}}, frame.Refusals)
}
