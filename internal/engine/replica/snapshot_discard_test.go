package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage/capacity"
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

func TestPausedVoterIsNotReadyWhileTheOthersAcceptWrites(t *testing.T) {
	for _, test := range []struct{ isPaused, expectedReadiness [testVoterCount + 1]bool }{
		{[...]bool{true, false, false, true}, [...]bool{false, true, true, true}},
		{[...]bool{true, true, false, false}, [...]bool{true, true, true, true}},
		{[...]bool{true, true, true, true}, [...]bool{true, true, true, true}},
		{[...]bool{false, true, false, false}, [...]bool{true, false, true, true}},
	} {
		c := newTestCluster(t)
		for index, isPaused := range test.isPaused {
			exhausted := capacity.None
			if isPaused {
				exhausted = capacity.Disk | capacity.NearPauseFlag
			}
			c.nodes[index].engine.SetCapacity(exhausted, 1<<30)
			c.nodes[index].engine.SetStoragePaused(isPaused)
		}
		c.runFor(10 * time.Second)
		for index, expected := range test.expectedReadiness {
			require.Equal(t, expected, c.nodes[index].engine.GetStatus().IsReady, "node index %d with isPaused %v", index, test.isPaused)
		}
	}
}

// The store clears a discarded range before the batches that were queued earlier, and the process may end between them.
func TestVoterThatRestartsDuringDiscardAcknowledgesNoEntry(t *testing.T) {
	c := newTestCluster(t)
	paused, origin := c.findNode(consensus.Follower), c.nodes[testVoterCount]
	c.setLinks(linkDelayed, transport.SnapshotChannel, c.nodes, listNodes(paused))
	c.runFor(10 * time.Second)
	paused.blockQueue(StateQueue)
	host := paused.engine.options.Host.(*blockingHost)
	origin.submitSet([]byte("active"))
	c.runFor(time.Second)
	paused.engine.SetStoragePaused(true)
	origin.submitSet([]byte("limited"))
	c.runUntil("the discard", func() bool { return paused.engine.DiscardOutdatedCopies([]topology.RangeID{0}) == 1 })
	host.deferred[0]()
	require.Zero(t, paused.store.CountKeys(0))
	require.NoError(t, paused.startEngine())
	reply := origin.submitSet([]byte("frozen"))
	last := paused.getVoter().log.GetLast()
	c.runFor(8 * time.Second)
	require.Equal(t, "+OK\r\n", *reply)
	require.Equal(t, last, paused.getVoter().log.GetLast())
	clear(c.links)
	c.requireConvergence()
}
