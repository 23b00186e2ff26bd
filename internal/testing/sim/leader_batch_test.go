package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// The values of a batch share their compression tasks, and still do not miss the batch.
func TestBatchSharesCompressionTasks(t *testing.T) {
	t.Parallel()
	const writeCount = 3000
	network, err := wan.LoadTopology("world8")
	require.NoError(t, err)
	measureWrites := func(isCompressed bool) (taskCount int, meanLatency time.Duration) {
		chosen := getTimingSettings(network)
		chosen.rangeCount, chosen.hasDocuments, chosen.diskLatency = 1, isCompressed, 100*time.Microsecond
		result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
			s.isHistoryIgnored = true
			s.waitUntilServing()
			submitSets(s, 3*writeCount) // The leader adopts a dictionary, and the lead settles.
			for _, p := range s.listProcesses() {
				p.taskCounts[replica.CompressionQueue] = 0
			}
			for _, latency := range submitSets(s, writeCount) {
				meanLatency += latency / writeCount
			}
			for _, p := range s.listProcesses() {
				taskCount += p.taskCounts[replica.CompressionQueue]
			}
		})
		require.Nil(t, result.Violation)
		return taskCount, meanLatency
	}
	_, plainLatency := measureWrites(false)
	taskCount, latency := measureWrites(true)
	t.Logf("%d tasks; the mean write takes %v, and %v without compression", taskCount, latency, plainLatency)
	require.Positive(t, taskCount)
	require.Less(t, taskCount, writeCount*3/4)
	require.Less(t, latency, plainLatency+5*time.Millisecond)
}

// submitSets sends one compressible value each millisecond, and returns the latencies.
func submitSets(s *simulation, writeCount int) (latencies []time.Duration) {
	for index := range writeCount {
		value := fmt.Appendf(bytes.Clone(compressibleValue), "%d", s.random.Uint32())
		request, err := command.Parse(2, [][]byte{[]byte("SET"), fmt.Appendf(nil, "key-%d", index), value})
		s.requireNoError(err)
		p, startedAt := s.nodes[index%len(s.nodes)].process, s.now
		p.callEngine(localSource, func() {
			p.engine.Submit(request, func([]byte, bool) { latencies = append(latencies, s.now-startedAt) })
		})
		s.runFor(time.Millisecond)
	}
	s.runUntil(func() bool { return len(latencies) == writeCount })
	return latencies
}

var compressibleValue = []byte(`{"card":"visa","status":"active","limit_cents":500000,"currency":"EUR","issuer":"example bank","holder":"example holder","country":"DE","serial":`)
