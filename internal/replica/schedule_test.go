package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/clock"
	"leasekv/internal/command"
	"leasekv/internal/storage"
)

func TestRequestWithoutWritesKeepsItsScheduleIfTheTimeMatters(t *testing.T) {
	now := clock.Interval{Earliest: 999_998e6, Latest: 1_000_000e6}
	when := schedule{visibleAt: 1_000_400e6, maxWait: 403 * time.Millisecond}
	// The key expires 5,000 ms after the scheduled time.
	records := []storage.Record{{Exists: true, Value: []byte("value"), ExpiresAt: 1_005_400}}
	for line, expected := range map[string]schedule{"GETEX key PX 5000": when, "SET key other NX": {}} {
		request, err := command.Parse(2, bytes.Fields([]byte(line)))
		require.NoError(t, err)
		outcome, actual := evaluateScheduled(request, records, now, when)
		require.Empty(t, outcome.Writes, line)
		require.Equal(t, expected, actual, line)
	}
}
