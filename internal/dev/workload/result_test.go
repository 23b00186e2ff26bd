package workload

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResultFileKeepsItsBucketsAndMerges(t *testing.T) {
	result, path := Result{Format: resultFormat, Sites: make([]siteResult, 1)}, filepath.Join(t.TempDir(), "node.result")
	original := &result.Sites[0].Statistics
	for _, latency := range []time.Duration{0, time.Millisecond, time.Millisecond, time.Millisecond, time.Hour} {
		original.Latencies[writeLatency].addLatency(latency, true, finePrecision)
		original.getBucket(0).Checks.addLatency(latency, true, coarsePrecision)
	}
	require.NoError(t, result.WriteFile(path))
	decoded, err := ReadResult(path)
	require.NoError(t, err)
	// In resultFormat, bucket 317 covers 1,000 to 1,007 microseconds.
	require.EqualValues(t, 3, decoded.Sites[0].Statistics.Latencies[writeLatency].Counts[317])

	var total siteStatistics
	total.merge(&decoded.Sites[0].Statistics)
	total.merge(original)
	hour := toMilliseconds(time.Hour)
	expected := Latency{Count: 10, P50: 1.008, P99: hour, P999: hour, Max: hour, MaxSuccess: hour}
	require.Equal(t, expected, total.Latencies[writeLatency].summarizeLatency())
	expected.P50 = 1.024
	require.Equal(t, expected, total.Timeline[0].Checks.summarizeLatency())
}
