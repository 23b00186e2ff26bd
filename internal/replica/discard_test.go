package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/core/consensus"
	"leasekv/internal/topology"
)

func TestDiscardedCopySkipsQueuedUpdates(t *testing.T) {
	c := newTestCluster(t)
	for _, paused := range listNodes(c.nodes[testVoterCount], c.findNode(consensus.Follower)) {
		paused.blockQueue(StateQueue)
		host := paused.engine.options.Host.(*blockingHost)
		c.nodes[0].submitSet([]byte("active"))
		c.runFor(time.Second)
		if paused.getVoter() != nil {
			require.Zero(t, paused.engine.DiscardOutdatedCopies([]topology.RangeID{0}), "the voter may be a part of the last majority")
		}
		paused.engine.SetStoragePaused(true)
		reply := c.nodes[0].submitSet([]byte("frozen"))
		c.runFor(5 * time.Second)
		require.Equal(t, "+OK\r\n", *reply)
		require.Equal(t, 1, paused.engine.DiscardOutdatedCopies([]topology.RangeID{0}))
		paused.engine.options.Host = paused
		for _, task := range host.deferred {
			task()
			require.Zero(t, paused.store.CountKeys(0))
		}
		paused.engine.SetStoragePaused(false)
		c.requireConvergence()
		record, _, err := paused.store.Get(0, []byte("card"), nil)
		require.NoError(t, err)
		require.Equal(t, "frozen", string(record.Value))
	}
}

func TestPausedVoterQueuesNoAppends(t *testing.T) {
	c := newTestCluster(t)
	paused := c.findNode(consensus.Leader)
	paused.engine.SetStoragePaused(true)
	c.runFor(10 * time.Second)
	last, reply := paused.getVoter().log.GetLast(), c.nodes[testVoterCount].submitSet([]byte("frozen"))
	c.runFor(3 * time.Second)
	require.Equal(t, "+OK\r\n", *reply)
	require.Equal(t, last, paused.getVoter().log.GetLast())
	paused.engine.SetStoragePaused(false)
	c.runUntil("the dropped appends", func() bool { return last.IsBefore(paused.getVoter().log.GetLast()) })
}
