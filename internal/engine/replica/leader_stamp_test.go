package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestTimestampsOfALeader(t *testing.T) {
	const start, millisecond, day = int64(1.9e18), int64(time.Millisecond), int64(24 * time.Hour)
	leader := newTestCluster(t).findNode(consensus.Leader)
	e, outcome := leader.engine, command.Outcome{Writes: []storage.Write{{Key: []byte("key")}}}
	encodeEntry := func(when rangelog.Schedule) []byte {
		return leader.getVoter().encodeEntry(&proposal{request: &command.Request{User: "app"}}, when, outcome)
	}
	e.clock.reading.SystemTime = start + 9*day
	for _, step := range []struct {
		description  string
		now          clock.Interval
		expectedTime int64
	}{
		{"follows the latest time", clock.Interval{Earliest: start, Latest: start + 8*millisecond}, start + 9*millisecond},
		{"does not fall when the interval narrows", clock.Interval{Earliest: start, Latest: start + millisecond}, start + 9*millisecond},
		{"ignores an unchecked system time", clock.Unbounded, start + 9*millisecond},
		{"is past if the interval is wide", clock.Interval{Earliest: start + day, Latest: start + 2*day}, start + day},
		{"does not inherit a wrong time", clock.Interval{Earliest: start, Latest: start}, start + millisecond},
	} {
		e.clock.expiryTime = step.now
		entry, err := rangelog.DecodeEntry(storage.Position{}, encodeEntry(rangelog.Schedule{}))
		require.NoError(t, err)
		require.Equal(t, step.expectedTime, entry.GetTime(), "the timestamp "+step.description)
	}
	// A write that follows a seal is scheduled at its key's deadline, which may have passed.
	e.clock.expiryTime = clock.Interval{Earliest: start + day, Latest: start + day}
	entry, err := rangelog.DecodeEntry(storage.Position{}, encodeEntry(rangelog.Schedule{VisibleAt: start}))
	require.NoError(t, err)
	require.Equal(t, start+day+millisecond, entry.GetTime())
}

func TestEvaluationTimeFollowsLastTimestamp(t *testing.T) {
	const now = int64(1.9e18)
	leader := newTestCluster(t).findNode(consensus.Leader)
	leader.engine.clock.expiryTime = clock.Interval{Earliest: now, Latest: now}
	for lead, expectedLead := range map[time.Duration]time.Duration{-time.Second: 0, time.Second / 4: time.Second / 4, time.Hour: 0} {
		leader.getVoter().leader.lastEntryTime = now + int64(lead)
		evaluatedAt, _ := leader.getVoter().applySeals(&proposal{}, nil, rangelog.Schedule{})
		require.Equal(t, clock.Interval{Earliest: now, Latest: now + int64(expectedLead)}, evaluatedAt)
	}
}
