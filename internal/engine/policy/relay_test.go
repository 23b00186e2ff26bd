package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
)

func TestRelaySuspensionDoublesOnlyAfterARecurrence(t *testing.T) {
	timing, now := Timing{Period: 2 * time.Second}, clock.Instant(time.Hour)
	var suspension RelaySuspension
	requireSuspension := func(expected time.Duration) {
		t.Helper()
		suspension.SuspendRelay(now, timing)
		now = now.Add(expected)
		require.True(t, suspension.IsSuspended(now-1))
		require.False(t, suspension.IsSuspended(now))
	}
	for _, milliseconds := range []time.Duration{500, 1000, 2000, 4000, 8000, 16000, 16000} {
		requireSuspension(milliseconds * time.Millisecond)
	}
	now = now.Add(65 * time.Second)
	requireSuspension(500 * time.Millisecond)
}

func TestRelayDeadlineLeavesTimeForAVoter(t *testing.T) {
	convert := func(milliseconds time.Duration) clock.Instant { return clock.Instant(milliseconds * time.Millisecond) }
	timing := RelayTiming{MaxHolderRoundTrip: 300 * time.Millisecond, VoterRoundTrip: 40 * time.Millisecond, FlushInterval: 10 * time.Millisecond}
	require.Equal(t, convert(380), timing.GetScheduledDeadline(0, convert(100), convert(450)))
	require.Equal(t, convert(620), timing.GetScheduledDeadline(0, convert(400), convert(450)), "the intent is late")
	timing.VoterRoundTrip = 110 * time.Millisecond
	require.Equal(t, convert(330), timing.GetScheduledDeadline(0, convert(100), convert(450)), "a feed may take this long")
	timing.VoterRoundTrip = 200 * time.Millisecond
	require.Equal(t, convert(270), timing.GetScheduledDeadline(0, convert(100), convert(450)), "no voter is near")
}
