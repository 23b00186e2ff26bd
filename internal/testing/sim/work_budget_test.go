package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// runBudgetScript starts script when voters 1 to 3 and holders 4 and 5 serve. The simulator charges no time for an
// evaluation, so these tests count what the leader has run.
func runBudgetScript(t *testing.T, script func(*simulation)) {
	result := runScript(1, getTraceOutput(), getScenarioSettings(3, 2), func(s *simulation) {
		s.waitUntilServing()
		s.checkWrites()
		script(s)
	})
	require.Nil(t, result.Violation)
}

func encodeArguments(arguments ...string) (encoded [][]byte) {
	for _, argument := range arguments {
		encoded = append(encoded, []byte(argument))
	}
	return encoded
}

// replyCounts counts the replies of a load.
type replyCounts struct{ successCount, failureCount int }

func (s *simulation) submitCounted(n *node, counts *replyCounts, priority command.Priority, commands ...[][]byte) {
	request, err := command.ParseTransaction(2, nil, commands)
	s.requireNoError(err)
	request.Priority = priority
	n.process.callEngine(localSource, func() {
		n.process.engine.Submit(request, func(reply []byte, _ bool) {
			if classifyReply(string(reply)) == succeeded {
				counts.successCount++
			} else {
				counts.failureCount++
			}
		})
	})
}

func TestBulkScriptsLeaveCapacityForOtherShortScripts(t *testing.T) {
	const callCount, bulkCallsPerCall = 150, 25
	for _, priority := range []command.Priority{command.BulkPriority, command.LowPriority} {
		var bulk, debits replyCounts
		runBudgetScript(t, func(s *simulation) {
			for range callCount {
				for range bulkCallsPerCall {
					s.submitCounted(s.getNode(4), &bulk, priority, encodeArguments("EVAL", "for i = 1, 5500 do end return redis.call('INCR', KEYS[1])", "1", "bulk"))
				}
				s.submitCounted(s.getNode(5), &debits, command.UnpipelinedPriority, encodeArguments("EVAL", debitSource, "1", totalsKey))
				s.runFor(5 * time.Millisecond)
			}
			s.runFor(answerTimeout)
		})
		require.Positive(t, bulk.successCount)
		require.Positive(t, bulk.failureCount, "the load must exceed the budget")
		require.Equal(t, replyCounts{successCount: callCount}, debits, "priority %d", priority)
	}
}
