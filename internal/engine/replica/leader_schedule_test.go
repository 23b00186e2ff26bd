package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestRequestWithoutWritesKeepsItsScheduleIfTheTimeMatters(t *testing.T) {
	now := clock.Interval{Earliest: 999_998e6, Latest: 1_000_000e6}
	when := rangelog.Schedule{VisibleAt: 1_000_400e6, MaxWait: 403 * time.Millisecond}
	// The key expires 5,000 ms after the scheduled time.
	records := []storage.Record{{Exists: true, Value: []byte("value"), ExpiresAt: 1_005_400}}
	for lines, expected := range map[string]rangelog.Schedule{
		"GETEX key PX 5000":          when,
		"SET key other NX; PTTL key": when,
		"SET key other NX":           {},
	} {
		var commands [][][]byte
		for line := range bytes.SplitSeq([]byte(lines), []byte(";")) {
			commands = append(commands, bytes.Fields(line))
		}
		request, err := command.ParseTransaction(2, nil, commands)
		require.NoError(t, err)
		outcome, actual := new(Engine).evaluateScheduled(request, records, now, when, 1)
		require.Empty(t, outcome.Writes, lines)
		require.Equal(t, expected, actual, lines)
	}
}

// An earlier time would make reads wait until the entry of the previous leader is visible.
func TestNewLeaderSchedulesAfterPendingEntries(t *testing.T) {
	v := newTestCluster(t).findNode(consensus.Leader).getVoter()
	when := rangelog.Schedule{VisibleAt: int64(time.Hour), MaxWait: time.Second}
	position := storage.Position{Term: v.getTerm(), Index: v.log.GetLastIndex() + 1}
	entry, err := rangelog.DecodeEntry(position, rangelog.EncodeCommand(rangelog.RequestID{}, when, nil, nil))
	require.NoError(t, err)
	v.proposeEntries(entry)
	v.stopLeading()
	v.startLeading()
	require.Equal(t, when.VisibleAt, v.leader.lastVisibleAt)
}
