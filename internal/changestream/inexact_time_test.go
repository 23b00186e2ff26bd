package changestream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newFollowingReader returns a reader of two ranges, and the request that owns both.
func newFollowingReader(t *testing.T, options ReadOptions, consumer Consumer) (*reader, *nodeRequest) {
	cluster := buildTwelveSites(t)
	client := &Client{options: Options{UnavailableTimeout: time.Minute}, initial: ClusterReply{Cluster: cluster}}
	r := newReader(client, options, &Cursor{Site: "site-00", Ranges: []RangeCursor{{1, 1, 10}, {1, 1, 10}}}, consumer)
	request := &nodeRequest{node: cluster.GetNode(1)}
	r.requests[request.getKey()], r.ranges[0].owner, r.ranges[1].owner = request, request, request
	return r, request
}

func buildInexactFrame() *Frame {
	return &Frame{
		Changes:  []Change{{Index: 2, Time: 11, IsTimeInexact: true}, {Range: 1, Index: 2, Time: 20}, {Index: 3, Time: 30}},
		Progress: []Progress{{0, RangeCursor{1, 3, 29}}, {1, RangeCursor{1, 2, 19}}},
	}
}

func TestOnlyBackupReplacesInexactChangeBySnapshot(t *testing.T) {
	for _, test := range []struct {
		isBackup            bool
		expectedChangeCount int
		expectedCursor      RangeCursor
	}{{false, 3, RangeCursor{1, 3, 29}}, {true, 1, RangeCursor{1, 1, 10}}} {
		var changes []Change
		r, request := newFollowingReader(t, ReadOptions{AcceptsSnapshots: test.isBackup, IncludesDeadlines: true},
			Consumer{AddChanges: func(added []Change) error { changes = added; return nil }})
		require.NoError(t, r.receiveFrame(request, buildInexactFrame()))
		require.Len(t, changes, test.expectedChangeCount)
		require.Equal(t, []RangeCursor{test.expectedCursor, {1, 2, 19}}, r.cursor.Ranges)
		require.Equal(t, test.isBackup, r.ranges[0].needsSnapshot)
	}
}

func TestBackupFailsOnlyWhileInexactChangesKeepArriving(t *testing.T) {
	r, request := newFollowingReader(t, ReadOptions{AcceptsSnapshots: true, IncludesDeadlines: true}, Consumer{})
	receiveChange := func(second int64) error {
		r.ranges[0].owner = request
		return r.replaceInexactChanges(request, buildInexactFrame(), time.Unix(second, 0))
	}
	for _, second := range []int64{0, 100, 115, 130, 145, 160} {
		require.NoError(t, receiveChange(second))
	}
	require.ErrorIs(t, receiveChange(161), ErrInexactTime)
}
