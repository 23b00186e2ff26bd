package status

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeShards(t *testing.T) {
	first := Protocol{
		IsReady: true, RangeCount: 3, WriteRateLimit: 100, LeadMs: 7, ClockBoundMs: -1, ClockOffsetMs: 1,
		Blockages: []Blockage{{"lost", 1}, {"stopped", 2}}, Counters: Counters{WriteCount: 5, ClockPauseCount: 1},
		Peers: []Peer{{Name: "a", Site: "x", IsLive: true, BlockingMs: 9}},
	}
	second := Protocol{
		IsCongested: true, RangeCount: 4, WriteRateLimit: 50, LeadMs: 5, ClockBoundMs: 2, ClockOffsetMs: -3,
		Blockages: []Blockage{{"stopped", 1}}, Counters: Counters{WriteCount: 6, ClockPauseCount: 1},
		Peers: []Peer{{Name: "b", Site: "y"}, {Name: "a", Site: "x", IsVoter: true, BlockingMs: 4}},
	}
	require.Equal(t, Protocol{
		IsCongested: true, RangeCount: 7, WriteRateLimit: 150, LeadMs: 7, ClockBoundMs: 2, ClockOffsetMs: -3,
		Blockages: []Blockage{{"stopped", 3}, {"lost", 1}}, Counters: Counters{WriteCount: 11, ClockPauseCount: 1},
		Peers: []Peer{{Name: "a", Site: "x", IsLive: true, IsVoter: true, BlockingMs: 9}, {Name: "b", Site: "y"}},
	}, MergeShards([]Protocol{first, second}))
	require.Zero(t, MergeShards(nil), "a stopped node has no shard that answers")
}
