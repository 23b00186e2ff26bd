package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// callEngine recovers the panic of failInvariant, which has called Fail already.
func (*testNode) callEngine(call func()) {
	defer func() {
		cause := recover()
		if _, isInvariantError := cause.(invariantError); cause != nil && !isInvariantError {
			panic(cause)
		}
	}()
	call()
}

func (n *testNode) canReadLocally() bool {
	_, isServed := n.engine.ReadLocal(0, nil, nil, nil)
	return isServed
}

func TestFailedInvariantStopsReadsAtOnce(t *testing.T) {
	c := newTestCluster(t)
	c.allowsFailure = true
	holder := c.nodes[testVoterCount]
	require.True(t, holder.canReadLocally())
	r := holder.getReplica()
	r.state.DurableIndex = r.state.StoredIndex + 1
	require.Panics(t, r.publishChanges)
	require.True(t, holder.isStopped)
	require.False(t, holder.canReadLocally())
}
