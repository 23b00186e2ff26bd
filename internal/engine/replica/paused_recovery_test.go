package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/storage/capacity"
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
