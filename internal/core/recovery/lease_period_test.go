package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestRoundWaitsForLongestCandidacy(t *testing.T) {
	const startedAt = clock.Instant(time.Hour)
	machine := NewMachine(1, Unproven, startedAt, time.Second)
	machine.SetTimeouts(time.Second, 4*time.Second)
	require.False(t, machine.IsRoundDue(clock.Reading{Elapsed: startedAt.Add(4 * time.Second)}))
	require.True(t, machine.IsRoundDue(clock.Reading{Elapsed: startedAt.Add(5 * time.Second)}))
}
