package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// The engine's memory is that of a memory_limit of 256 MiB. Each call writes 4 MB.
func TestFirstCallsOfALargeScriptGetNoUncertainReply(t *testing.T) {
	const callCount, source = 300, "for _, key in ipairs(KEYS) do redis.call('SETRANGE', key, 999999, 'x') end return 1"
	chosen := getScenarioSettings(3, 1)
	chosen.rangeCount, chosen.memoryBytes, chosen.checkpointInterval = 64, 192<<20, 2*time.Second
	chosen.minLatency, chosen.maxLatency = 100*time.Millisecond, 101*time.Millisecond
	var replies []*string
	var snapshotCount uint64
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		s.runFor(5 * time.Second)
		origin := s.getNode(4)
		earlierCount := origin.process.engine.GetStatus().SnapshotCount
		for index := range callCount {
			tag := fmt.Sprintf("{%d}", index)
			replies = append(replies, s.submitRequest(origin.id, s.parseCommand("EVAL", source, "4", tag+"a", tag+"b", tag+"c", tag+"d"), command.UnpipelinedPriority))
		}
		s.runFor(2 * answerTimeout)
		snapshotCount = origin.process.engine.GetStatus().SnapshotCount - earlierCount
		assert.Equal(t, command.ReplyOK, s.awaitReply(origin.id, "SET", "later", "1"))
	})
	require.Nil(t, result.Violation)
	successCount, uncertainCount := 0, 0
	for _, reply := range replies {
		switch *reply {
		case formatInteger(1):
			successCount++
		case leaderOverloadedReply:
		default:
			require.Regexp(t, "^-UNCERTAIN (this node caught up through a snapshot|timeout while waiting for the voters)", *reply)
			uncertainCount++
		}
	}
	require.Positive(t, successCount)
	require.LessOrEqual(t, uncertainCount, callCount/6)
	require.Equal(t, uncertainCount > 0, snapshotCount > 0, "%d UNCERTAIN replies, and %d snapshots", uncertainCount, snapshotCount)
	assert.Zero(knownissue.ExpectFailure(t, "first-large-scripts-get-uncertain"), uncertainCount)
}
