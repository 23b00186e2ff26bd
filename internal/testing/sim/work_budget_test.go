package sim

import (
	"fmt"
	"slices"
	"strings"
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

func TestLeaderThrottlesSlowPatternMatches(t *testing.T) {
	const callCount, maxRunCount = 40, 5 // The upper bound of a match's time is about 150 ms.
	var setup, slowScans, laterScans replyCounts
	runBudgetScript(t, func(s *simulation) {
		for index := range 32 {
			s.submitCounted(s.getNode(4), &setup, command.PipelinedPriority, encodeArguments("HSET", "hash", fmt.Sprint(strings.Repeat("a", 990), index), "1"))
		}
		submitScan := func(counts *replyCounts, pattern string) {
			s.submitCounted(s.getNode(4), counts, command.UnpipelinedPriority, encodeArguments("HSCAN", "hash", "0", "MATCH", pattern), encodeArguments("PERSIST", "hash"))
		}
		s.runFor(answerTimeout)
		for range callCount {
			submitScan(&slowScans, "*"+strings.Repeat("b", 500))
			s.runFor(10 * time.Millisecond)
		}
		s.runFor(answerTimeout)
		for range callCount {
			submitScan(&laterScans, "b*")
		}
		s.runFor(answerTimeout)
	})
	require.Zero(t, setup.failureCount)
	require.Equal(t, callCount, slowScans.successCount+slowScans.failureCount)
	require.Positive(t, slowScans.successCount)
	require.LessOrEqual(t, slowScans.successCount, maxRunCount)
	require.Equal(t, replyCounts{successCount: callCount}, laterScans)
}

const leaderOverloadedReply = "-TRYAGAIN the leader of the key's range is overloaded\r\n"

// A script that waits at the leader would delay other writes. So the leader refuses it, and a bulk connection resubmits it, as this test does.
func TestBulkScriptsWaitForTheirBudget(t *testing.T) {
	const callCount = 100 // The budget has room for them within half of the timeout.
	var replies []string
	runBudgetScript(t, func(s *simulation) {
		origin := s.getNode(4).process
		var submitCall func()
		submitCall = func() {
			request := s.parseCommand("EVAL", "for i = 1, 150000 do end return 1", "1", "bulk")
			request.Priority = command.LowPriority
			origin.callEngine(localSource, func() {
				origin.engine.Submit(request, func(reply []byte, _ bool) {
					if string(reply) == leaderOverloadedReply {
						s.schedule(100*time.Millisecond, submitCall)
					} else {
						replies = append(replies, string(reply))
					}
				})
			})
		}
		for range callCount {
			submitCall()
		}
		s.runFor(answerTimeout)
	})
	require.Equal(t, slices.Repeat([]string{formatInteger(1)}, callCount), replies)
}
