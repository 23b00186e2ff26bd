package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// submitReadsAfterLease submits more reads than one tick may forward, and returns a function that awaits their success.
func (n *testNode) submitReadsAfterLease() (requireSuccess func()) {
	const readCount = 3 * optionalForwardsPerTick
	c, replyCount := n.cluster, 0
	c.now = c.now.Add(n.engine.timing.Period)
	for range readCount {
		request, err := command.Parse(2, [][]byte{[]byte("GET"), []byte("counter")})
		c.requireNoError(err)
		n.engine.Submit(request, func(reply []byte, _ bool) {
			require.Equal(c.t, "$1\r\n1\r\n", string(reply))
			replyCount++
		})
	}
	return func() { c.runUntil("the replies", func() bool { return replyCount == readCount }) }
}

func TestWaitingReadsAreForwardedWhenCopyIsDiscarded(t *testing.T) {
	holder := newTestCluster(t).nodes[testVoterCount]
	r, requireSuccess := holder.getReplica(), holder.submitReadsAfterLease()
	require.NotEmpty(t, r.unconfirmed)
	r.isPlaced = false
	r.discardState()
	requireSuccess()
}

func TestLeavingHolderForwardsEveryReadWithoutLease(t *testing.T) {
	holder := newTestCluster(t).nodes[testVoterCount]
	holder.getReplica().isPlaced = false
	requireSuccess := holder.submitReadsAfterLease()
	require.Zero(t, len(holder.getReplica().unconfirmed), "the number of reads that wait for a lease")
	requireSuccess()
}
