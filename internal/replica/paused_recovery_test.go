package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/capacity"
	"leasekv/internal/core/consensus"
	"leasekv/internal/transport"
)

// A write that waits for disk space would delay the voter's answers to the recovery queries of every range.
func TestVoterWithFullDiskDefersAdoptedLog(t *testing.T) {
	c := newTestCluster(t)
	paused := c.findNode(consensus.Follower)
	paused.engine.SetCapacity(capacity.Disk|capacity.NearPauseFlag, 0)
	paused.engine.SetStoragePaused(true)
	paused.getVoter().markLogLost()
	c.runFor(10 * time.Second)
	require.EqualValues(t, 1, paused.engine.counters.RecoveryCount)
	require.False(t, paused.getReplica().isVoting())
	paused.engine.SetCapacity(capacity.None, 1<<30)
	paused.engine.SetStoragePaused(false)
	c.requireConvergence()
}

func TestDiskSpaceBoundsLogBacklog(t *testing.T) {
	const valueBytes = 16 << 10
	for _, role := range []consensus.Role{consensus.Follower, consensus.Leader} {
		for _, maxBacklogBytes := range []int64{0, 4 * valueBytes} {
			c := newTestCluster(t)
			limited := c.findNode(role)
			e := limited.engine
			e.options.GetMaxLogBacklogBytes = func() int64 { return maxBacklogBytes }
			unblockQueue := limited.blockQueue(LogQueue)
			var lastReply *string
			for step := range 8 * time.Second / stepDuration {
				if role == consensus.Follower { // It receives ten appends before each flush.
					state := linkDelayed
					if step%10 == 9 {
						state = linkOpen
					}
					c.setLinks(state, transport.RaftChannel, c.nodes, listNodes(limited))
				}
				lastReply = c.nodes[testVoterCount].submitSet(make([]byte, valueBytes))
				c.runStep()
			}
			c.runFor(2 * time.Second)
			require.Equal(t, "+OK\r\n", *lastReply, "role %v", role)
			assert.LessOrEqual(t, e.queuedLogBytes+e.writingLogBytes, maxBacklogBytes*5/4, "role %v", role)
			clear(c.links)
			unblockQueue()
			e.options.GetMaxLogBacklogBytes = nil
			committedIndex := c.nodes[testVoterCount].getReplica().Log.GetLastIndex()
			c.runUntil("the dropped appends", func() bool { return limited.getVoter().log.GetLastIndex() >= committedIndex })
			c.requireConvergence()
		}
	}
}

func TestAdoptedLogWaitsForDiskSpaceBeforePauseIsReported(t *testing.T) {
	c := newTestCluster(t)
	limited := c.findNode(consensus.Follower)
	limited.engine.options.GetMaxLogBacklogBytes = func() int64 { return 0 }
	limited.getVoter().markLogLost()
	c.runFor(10 * time.Second)
	require.False(t, limited.getReplica().isVoting())
	limited.engine.options.GetMaxLogBacklogBytes = func() int64 { return 1 }
	c.requireConvergence()
}
