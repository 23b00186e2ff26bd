package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
)

func TestCopyYieldsToLiveEntries(t *testing.T) {
	c := newTestCluster(t)
	holder := c.nodes[testVoterCount]
	e := holder.engine
	writeFor := func(duration time.Duration) {
		for range duration / stepDuration {
			c.nodes[0].submitSet(make([]byte, 4<<10))
			c.runStep()
		}
	}
	e.options.MemoryBytes = 2 << 20
	writeFor(time.Second)
	require.False(t, e.hasLiveBacklog())

	unblockQueue := holder.blockQueue(StateQueue)
	writeFor(time.Second)
	require.True(t, e.hasLiveBacklog(), "the store is blocked")
	unblockQueue()
	writeFor(time.Second)
	require.False(t, e.hasLiveBacklog())

	c.setLinks(linkDelayed, transport.FeedChannel, c.nodes, listNodes(holder))
	writeFor(time.Second)
	c.deliverMessage(c.messages[0])
	require.True(t, e.hasLiveBacklog(), "the feed is a second late")

	s := holder.getReplica().follower.source.holderStream
	confirmedBytes := e.confirmSnapshotBytes(s)
	e.copy.isYielding, s.snapshotBytes = true, confirmedBytes+1
	require.Equal(t, confirmedBytes, e.confirmSnapshotBytes(s))
	e.clock.now = e.clock.now.Add(e.timing.Period + 1)
	require.Equal(t, confirmedBytes+1, e.confirmSnapshotBytes(s))
}
