package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

type queuedWriteCounter int

func (c *queuedWriteCounter) AddQueuedWrites(delta, _ int) { *c += queuedWriteCounter(delta) }

// Node 3 has no copy of the range, and forwards to node 2.
func TestForwardedWritesKeepPriorityAndBackpressure(t *testing.T) {
	const bulkCount = 400
	chosen := getScenarioSettings(1, 1)
	chosen.rangeCount, chosen.siteNodeCounts = 2, []int{1, 2}
	chosen.getLatency = func(from, to int) time.Duration {
		return chooseValue(min(from, to) == 0, 50*time.Millisecond, 100*time.Microsecond)
	}
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		var queuedCount queuedWriteCounter
		var answered []command.Priority
		p := s.getNode(3).process
		submitWrite := func(priority command.Priority) {
			request, err := command.Parse(2, [][]byte{[]byte("SET"), s.slots[0].keys[0].name, make([]byte, 128<<10)})
			s.requireNoError(err)
			request.Priority, request.QueueObserver = priority, &queuedCount
			p.callEngine(localSource, func() { p.engine.Submit(request, func([]byte, bool) { answered = append(answered, priority) }) })
		}
		for range bulkCount {
			submitWrite(command.LowPriority)
		}
		submitWrite(command.UnpipelinedPriority)
		s.runFor(90 * time.Millisecond)
		refusedCount, waitingCount := len(answered), int(queuedCount)
		require.Positive(t, waitingCount)
		require.Less(t, waitingCount, bulkCount-refusedCount, "the admitted writes still count as queued")
		s.runUntil(func() bool { return len(answered) > bulkCount })
		require.Zero(t, queuedCount)
		require.NotContains(t, answered[len(answered)-waitingCount:], command.UnpipelinedPriority)
		require.NotContains(t, answered[:refusedCount], command.UnpipelinedPriority)
	})
	require.Nil(t, result.Violation)
}

func TestExtraTimeoutOutlastsLostProposals(t *testing.T) {
	result := runScript(1, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		request, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("count")})
		s.requireNoError(err)
		request.ExtraTimeout = 10 * time.Second
		s.dropMessages(nodeIDs{4}, allNodes, transport.RequestChannel)
		var reply string
		p := s.getNode(4).process
		p.callEngine(localSource, func() { p.engine.Submit(request, func(encoded []byte, _ bool) { reply = string(encoded) }) })
		s.runFor(2 * answerTimeout)
		require.Empty(t, reply, "a write of bulk mode waits beyond the ordinary timeout")
		s.healLinks()
		s.runUntil(func() bool { return reply != "" })
		require.Equal(t, formatInteger(1), reply)
	})
	require.Nil(t, result.Violation)
}

func TestBulkWriteAtAnIsolatedNodeIsAnsweredInTime(t *testing.T) {
	result := runScript(1, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		request, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("count")})
		s.requireNoError(err)
		request.ExtraTimeout = 10 * time.Second
		s.isolateNode(4)
		var reply string
		p := s.getNode(4).process
		p.callEngine(localSource, func() { p.engine.Submit(request, func(encoded []byte, _ bool) { reply = string(encoded) }) })
		s.runFor(answerTimeout)
		require.Contains(t, reply, "UNCERTAIN")
	})
	require.Nil(t, result.Violation)
}

// The client of such a write has timed out, and may have written its key elsewhere.
func TestBulkWriteIsNotResentAfterAPauseOfItsNode(t *testing.T) {
	for seed := range uint64(5) {
		result := runScript(seed, getTraceOutput(), getScenarioSettings(3, 1), func(s *simulation) {
			s.isHistoryIgnored = true
			s.waitUntilServing()
			p := s.getNode(4).process
			submitIncrement := func(extraTimeout time.Duration) *string {
				request, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("count")})
				s.requireNoError(err)
				request.ExtraTimeout = extraTimeout
				reply := new(string)
				p.callEngine(localSource, func() { p.engine.Submit(request, func(encoded []byte, _ bool) { *reply = string(encoded) }) })
				return reply
			}
			s.dropMessages(nodeIDs{4}, allNodes, transport.RequestChannel)
			abandoned := submitIncrement(10 * time.Second)
			s.runFor(100 * time.Millisecond)
			s.pauseProcess(p, 5*time.Second)
			s.healLinks()
			s.runFor(20 * time.Second)
			require.Contains(t, *abandoned, "UNCERTAIN")
			later := submitIncrement(0)
			s.runUntil(func() bool { return *later != "" })
			require.Equal(t, formatInteger(1), *later)
		})
		require.Nil(t, result.Violation)
	}
}
