package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// Range 1 starts a block in each second. The cursor of range 0 has index 7, and is complete up to second 90.
func TestFollowerFindsEntriesWithoutWritesBeforeTheCompleteTime(t *testing.T) {
	const lastSecond, completeSecond = 100, 90
	for name, test := range map[string]struct {
		indexesBySecond map[int]uint64 // Of range 0. Only index 10 has a write.
		isGone          bool
		maxFrameCount   int
	}{
		"after the time":        {map[int]uint64{91: 8, 92: 9, 95: 10}, false, 15},
		"just before the time":  {map[int]uint64{89: 8, 92: 9, 95: 10}, false, 30},
		"long before the time":  {map[int]uint64{3: 8, 60: 9, 95: 10}, false, 220},
		"gap after the cursor":  {map[int]uint64{88: 7, 92: 9, 95: 10}, true, 20},
		"cursor is not reached": {map[int]uint64{92: 9, 95: 10}, true, 110},
	} {
		log := changelog.NewLog(2, make([]byte, 128<<20), nil)
		for second := 1; second <= lastSecond; second++ {
			appendRecord := func(rangeID topology.RangeID, index uint64, writes ...storage.Write) {
				record := changelog.Record{Range: rangeID, Position: storage.Position{Term: 1, Index: index}, PreviousTerm: 1}
				if len(writes) > 0 {
					record.Data = rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, nil, writes)
				}
				log.Append(0, []changelog.Record{record}, func() clock.Interval { return clock.Interval{Latest: int64(second) * int64(time.Second)} })
			}
			appendRecord(1, uint64(second), storage.Write{Key: []byte("large"), Record: storage.Record{Exists: true, Value: make([]byte, 600<<10)}})
			if index := test.indexesBySecond[second]; index == 10 {
				appendRecord(0, index, storage.Write{Key: []byte("key")})
			} else if index != 0 {
				appendRecord(0, index)
			}
		}
		follower := NewFollower(expiredLeases{}, log, []changestream.Progress{
			{Range: 0, RangeCursor: changestream.RangeCursor{Term: 1, Index: 7, CompleteTime: completeSecond * 1000}},
			{Range: 1, RangeCursor: changestream.RangeCursor{Term: 1, Index: completeSecond, CompleteTime: completeSecond * 1000}},
		}, func(*storage.Write) bool { return true })
		follower.MarkMovedRanges([]topology.RangeID{0, 1}) // Their records need no lease.
		follower.StartRound(false)
		changeCounts, frameCount := [2]int{}, 0
		for isRoundEnd := false; !isRoundEnd; frameCount++ {
			frame, isEnd, err := follower.ReadFrame()
			require.NoError(t, err)
			for _, change := range frame.Changes {
				changeCounts[change.Range]++
			}
			isRoundEnd = isEnd
		}
		require.Equal(t, test.isGone, changeCounts[0] == 0, name)
		require.Equal(t, lastSecond-completeSecond, changeCounts[1], name)
		require.LessOrEqual(t, frameCount, test.maxFrameCount, name)
	}
}
