package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

func TestNodeClockKeepsItsHighestBoundUntilAResume(t *testing.T) {
	var clock NodeClock
	for _, step := range []struct {
		name                                                  string
		incarnation, elapsed, resumedAt, receivedAt, expected int64 // Times are in seconds.
	}{
		{"first sample", 7, 100, 0, 10, 100},
		{"undetected pause", 7, 101, 0, 20, 110},
		{"resume", 7, 103, 102, 22, 103},
		{"late reply from before the resume", 7, 101, 0, 22, 103},
		{"second undetected pause", 7, 104, 102, 32, 113},
		{"restart", 8, 1, 0, 33, 1},
		{"late reply of the ended process", 7, 114, 102, 34, 2},
	} {
		now := time.Duration(step.receivedAt) * time.Second
		reply := protocol.Reply{Elements: []protocol.Reply{{Integer: step.incarnation}, {Integer: step.elapsed * 1e6}, {Integer: step.resumedAt * 1e6}}}
		require.True(t, clock.RecordReply(&reply, now))
		require.InDelta(t, float64(step.expected)-0.05, clock.sample.getBound(now).Seconds(), 0.05, step.name)
	}
}
