package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// The leader's answer is late, and the holder reports a write that the other follower has received since its answer.
func TestRestartWithLateAnswerLogsNoBlockage(t *testing.T) {
	c := newTestCluster(t)
	leader, restarted, holder := c.findNode(consensus.Leader), c.findNode(consensus.Follower), c.nodes[testVoterCount]
	c.setLinks(linkDelayed, transport.RaftChannel, listNodes(leader), listNodes(restarted))
	require.NoError(t, restarted.startEngine())
	c.runUntil("a holder that is ahead", func() bool {
		holder.submitSet([]byte("frozen"))
		holder.getReplica().reportCopy()
		return restarted.getReplica().blockage.Cause == recovery.HolderAhead
	})
	clear(c.links)
	c.requireConvergence()
	require.NotContains(t, c.logOutput.String(), "a range is blocked")
}

func TestPersistentBlockageIsLogged(t *testing.T) {
	c := newTestCluster(t)
	restarted := c.findNode(consensus.Follower)
	c.setLinks(linkDropping, transport.RaftChannel, c.nodes, listNodes(restarted))
	require.NoError(t, restarted.startEngine())
	c.runFor(7 * time.Second)
	require.Equal(t, 1, strings.Count(c.logOutput.String(), "a range is blocked"))

	r := restarted.getReplica()
	r.raiseFence(r.state.Epoch+1, recovery.Blockage{Cause: recovery.StoppedByOperator})
	require.Equal(t, 2, strings.Count(c.logOutput.String(), "a range is blocked"), "a fence is logged without a delay")
}
