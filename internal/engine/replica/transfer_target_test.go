package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
)

// The voters ignore the candidacy of a voter that has returned during the current term's first moments.
func TestLeaderTransfersToNoVoterWhoseCandidacyIsIgnored(t *testing.T) {
	for returnedIndex := range testVoterCount - 1 {
		c := newTestCluster(t)
		c.runFor(10 * time.Second)
		leader, voters := c.findNode(consensus.Leader), c.nodes[:testVoterCount]
		followers := slices.DeleteFunc(slices.Clone(voters), func(n *testNode) bool { return n == leader })
		for _, n := range voters {
			n.getVoter().election.termStartedAt = n.engine.clock.now.Add(-time.Millisecond)
			n.engine.getPeer(followers[returnedIndex].id).returnedAt = n.engine.clock.now
		}
		leader.engine.Drain()
		c.runFor(400 * time.Millisecond)
		require.True(t, slices.ContainsFunc(followers, func(n *testNode) bool { return n.getVoter().leader != nil }), "returnedIndex %d", returnedIndex)
	}
}
