package server

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/compression"
)

// expiredLeases implements Leases for a node that has no valid lease.
type expiredLeases struct{ Leases }

func (expiredLeases) CreateStoreBarrier(topology.RangeID) replica.StoreBarrier {
	return replica.StoreBarrier{}
}

func (expiredLeases) ReadWallTime(topology.RangeID) clock.Interval { return readZeroTime() }

func readZeroTime() clock.Interval { return clock.Interval{} }

// A node that was partitioned during a forced recovery has no lease, and retains the records that the recovery discarded.
func TestFollowerWithoutLeaseDoesNotAdvanceCursor(t *testing.T) {
	log := changelog.NewLog(1, make([]byte, 4<<10), nil)
	log.Append(0, []changelog.Record{{Position: storage.Position{Term: 1, Index: 8}, PreviousTerm: 1}}, readZeroTime)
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
	log.Append(0, []changelog.Record{{Position: storage.Position{Term: 1, Index: 8}, PreviousTerm: 1}}, readZeroTime)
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

// fakeDictionaries decompresses each value to half of a frame, except the empty one, whose dictionary is deleted.
type fakeDictionaries struct{ expiredLeases }

func (fakeDictionaries) DecompressRecord(_ topology.RangeID, record *storage.Record, buffer []byte) ([]byte, error) {
	if len(record.Value) == 0 {
		return buffer, compression.ErrUnknownDictionary
	}
	extended := append(buffer, bytes.Repeat(record.Value, maxDecompressedBytes/2)...)
	record.Value, record.Encoding = extended[len(buffer):], record.Encoding.GetPlain()
	return extended, nil
}

func TestFollowerBoundsDecompressedFramesAndStopsAtDeletedDictionary(t *testing.T) {
	log := changelog.NewLog(1, make([]byte, 16<<10), nil)
	for index, value := range []string{"a", "b", "c", "", "e"} {
		write := storage.Write{Key: []byte("key"), Record: storage.Record{Value: []byte(value), Exists: true, Encoding: storage.PlainString.GetCompressed()}}
		data := rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, nil, []storage.Write{write})
		log.Append(0, []changelog.Record{{Position: storage.Position{Term: 1, Index: uint64(8 + index)}, PreviousTerm: 1, Data: data}}, readZeroTime)
	}
	cursors := []changestream.Progress{{RangeCursor: changestream.RangeCursor{Term: 1, Index: 7}}}
	follower := NewFollower(fakeDictionaries{}, log, cursors, func(*storage.Write) bool { return true })
	follower.MarkMovedRanges([]topology.RangeID{0})
	follower.StartRound(true)
	for _, expected := range []string{"ab", "c"} {
		frame, _, err := follower.ReadFrame()
		require.NoError(t, err)
		require.Len(t, frame.Changes, len(expected))
		for index, change := range frame.Changes {
			require.Equal(t, maxDecompressedBytes/2, bytes.Count(change.Value, []byte{expected[index]}))
		}
		require.Equal(t, frame.Changes[len(expected)-1].Index, frame.Progress[0].Index)
	}
	frame, _, err := follower.ReadFrame()
	require.NoError(t, err)
	require.Equal(t, []changestream.Refusal{{Cause: changestream.Gone}}, frame.Refusals)
}
