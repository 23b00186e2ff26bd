package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/timer"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// newTestFlusher returns a flusher whose goroutine and timeout do not run.
func newTestFlusher(t *testing.T, allowsDelay bool) *flusher {
	scheduler, err := timer.NewScheduler()
	require.NoError(t, err)
	t.Cleanup(scheduler.Stop)
	return newFlusher(scheduler, func() bool { return allowsDelay })
}

// requireLinks compares identities.
func requireLinks(t *testing.T, f *flusher, expected ...*link) {
	t.Helper()
	actual := f.takeLinks(nil)
	require.Len(t, actual, len(expected))
	for index, l := range actual {
		require.Same(t, expected[index], l)
		l.isFlushPending.Store(false)
	}
}

func TestFlusherSendsLeasesBeforeEachOtherLink(t *testing.T) {
	f := newTestFlusher(t, true)
	lease, feed, raft := &link{channel: LeaseChannel}, &link{channel: FeedChannel}, &link{channel: RaftChannel}
	for _, l := range []*link{feed, raft, feed, lease} {
		f.requestFlush(l, topology.Shard{}, 0)
	}
	requireLinks(t, f, lease, feed)
	f.requestFlush(lease, topology.Shard{}, 0)
	requireLinks(t, f, lease, raft)
	requireLinks(t, f)
}

func TestLeaseMessagesWaitForTheOtherShards(t *testing.T) {
	first, second := topology.Shard{Index: 0, Count: 2}, topology.Shard{Index: 1, Count: 2}
	lease, feed := &link{channel: LeaseChannel}, &link{channel: FeedChannel}
	f := newTestFlusher(t, true)
	f.requestFlush(lease, first, time.Hour)
	f.requestFlush(lease, first, time.Hour)
	require.False(t, takeSignal(f.hasLinks))
	f.requestFlush(feed, first, time.Hour)
	requireLinks(t, f, feed)
	f.requestFlush(lease, second, time.Hour)
	requireLinks(t, f, lease)
	f.requestFlush(lease, second, time.Hour)
	requireLinks(t, f, lease) // The rest of that flush starts no new wait.

	require.True(t, takeSignal(f.hasLinks))
	f.requestFlush(lease, second, 2*time.Hour)
	requireLinks(t, f)
	f.handleTimeout()
	require.True(t, takeSignal(f.hasLinks))
	requireLinks(t, f, lease)

	f = newTestFlusher(t, false)
	f.requestFlush(lease, first, time.Hour)
	requireLinks(t, f, lease)
}
