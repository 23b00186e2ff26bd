package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestUnpipelinedWritesHaveHalfOfAFullWindow(t *testing.T) {
	origin := newTestCluster(t).nodes[testVoterCount]
	r := origin.getReplica()
	r.leaderHint.window.usage.Limits.Window = 40
	countStartedWrites := func(priority command.Priority) int {
		previousCount := len(r.writes)
		for range 200 {
			request, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("card")})
			require.NoError(t, err)
			request.Priority = priority
			origin.engine.Submit(request, func([]byte, bool) {})
		}
		return len(r.writes) - previousCount
	}
	pipelinedCount := countStartedWrites(command.PipelinedPriority)
	require.Less(t, pipelinedCount, 200)
	require.InDelta(t, pipelinedCount/2, countStartedWrites(command.UnpipelinedPriority), 1)
}
