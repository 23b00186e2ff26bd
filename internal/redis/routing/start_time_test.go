package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

func TestStartIsReportedBeforeTheWriteHasWaited(t *testing.T) {
	var clock DeadlineClock
	clock.RecordReply(&protocol.Reply{Elements: []protocol.Reply{{Integer: 1000}, {Integer: 1}}}, time.Now(), time.Now())
	var reporter StartReporter
	appendStart := func(startedAt time.Time) string {
		encoded, isAppended := reporter.AppendStart(nil, &clock, startedAt)
		require.Equal(t, len(encoded) > 0, isAppended)
		return string(encoded)
	}
	recentStart, earlyStart := time.Now().Add(time.Hour), time.Now().Add(-time.Minute)
	require.Empty(t, appendStart(time.Time{}))
	require.Regexp(t, `START\r\n\$7\r\n3\d+\r\n$`, appendStart(recentStart))
	require.Regexp(t, `\r\n-59\d{3}\r\n$`, appendStart(earlyStart), "the write has started before the node")
	require.Empty(t, appendStart(earlyStart))
	require.Regexp(t, `\r\n0\r\n$`, appendStart(time.Time{}))
}
