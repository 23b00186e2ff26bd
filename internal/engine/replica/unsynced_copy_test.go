package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
)

// A power loss would leave the voter without a copy, after its acknowledgement has let another voter clear its own.
func TestVoterAcknowledgesNoEntryUntilItsNewCopyIsDurable(t *testing.T) {
	c := newTestCluster(t)
	voter := c.findNode(consensus.Follower)
	c.runFor(10 * time.Second)
	unblockQueue := voter.blockQueue(SyncQueue)
	voter.getReplica().discardState()
	voter.getReplica().followSource()
	c.runUntil("the new copy", func() bool { return voter.getReplica().state.IsLoaded })
	last := voter.getVoter().log.GetLast()
	reply := c.nodes[testVoterCount].submitSet([]byte("frozen"))
	c.runFor(3 * time.Second)
	require.Equal(t, "+OK\r\n", *reply)
	require.Equal(t, last, voter.getVoter().log.GetLast())
	unblockQueue()
	c.runFor(2 * time.Second)
	require.True(t, last.IsBefore(voter.getVoter().log.GetLast()))
	c.requireConvergence()
}
