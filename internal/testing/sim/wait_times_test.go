package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestWaitTimesAddUpToTheLatencyOfCommands(t *testing.T) {
	t.Parallel()
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	const writeCount = 50
	result := runScript(1, getTraceOutput(), getTimingSettings(network), func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		s.runFor(4 * s.leasePeriod)
		p := s.nodes[s.voterSiteCount].process
		submit := func(latencySum *time.Duration, arguments ...[]byte) {
			request, err := command.Parse(2, arguments)
			s.requireNoError(err)
			startedAt := s.now
			p.callEngine(localSource, func() { p.engine.Submit(request, func([]byte, bool) { *latencySum += s.now - startedAt }) })
		}
		before := p.engine.GetStatus().WaitTimes
		var writeTime, readTime time.Duration
		for range writeCount {
			submit(&writeTime, []byte("SET"), []byte("key"), []byte("value"))
			for range 20 {
				submit(&readTime, []byte("GET"), []byte("key"))
				s.runFor(time.Millisecond)
			}
		}
		s.runFor(answerTimeout)
		after := p.engine.GetStatus().WaitTimes
		require.Zero(t, before)
		require.EqualValues(t, writeCount, after.CommittedProposalCount)
		require.InEpsilon(t, writeTime.Microseconds(), after.WriteQueueWaitUs+after.WriteCommitWaitUs+after.WriteClockWaitUs+after.WriteReleaseWaitUs, 0.01)
		require.Positive(t, after.WriteCommitWaitUs)
		require.Positive(t, after.WriteClockWaitUs)
		require.InEpsilon(t, readTime.Microseconds(), after.ReadClockWaitUs+after.ReadWriteWaitUs+after.ReadPeerWaitUs+after.ReadQueueWaitUs, 0.05)
		require.Positive(t, after.ReadClockWaitUs)
	})
	require.Nil(t, result.Violation)
}
