package forcedrecovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// The nodes 3 to 7 answer, of which node 3 is a voter.
func TestSuspectClocks(t *testing.T) {
	hourAhead := ClockOffset{time.Hour, time.Hour}
	for name, test := range map[string]struct {
		offset        ClockOffset
		ids, expected nodeIDs
	}{
		"two sites":              {hourAhead, nodeIDs{4, 5}, nodeIDs{4, 5}},
		"two sites behind":       {ClockOffset{-7 * time.Second, -6 * time.Second}, nodeIDs{4, 5}, nodeIDs{4, 5}},
		"the voter and one site": {hourAhead, nodeIDs{3, 4}, nodeIDs{3, 4}},
		"every non-voter site":   {hourAhead, nodeIDs{4, 5, 6, 7}, nodeIDs{3, 4, 5, 6, 7}},
		"the command's machine":  {hourAhead, nodeIDs{3, 4, 5, 6, 7}, nil},
		"slow answers":           {ClockOffset{-time.Minute, time.Minute}, nodeIDs{4, 5}, nil},
	} {
		offsets := map[topology.NodeID]ClockOffset{3: {}, 4: {}, 5: {}, 6: {}, 7: {}}
		for _, id := range test.ids {
			offsets[id] = test.offset
		}
		require.Equal(t, test.expected, ListSuspectClocks(newNineSites(t), offsets), name)
	}
}

func TestOnlyANewVoterWithASuspectClockIsRefused(t *testing.T) {
	cluster := newNineSites(t)
	next, err := cluster.RemoveDestroyedNodes(nodeIDs{1}, nil)
	require.NoError(t, err)
	require.NoError(t, CheckNewVoters(cluster, next, nodeIDs{2, 4}))
	require.ErrorContains(t, CheckNewVoters(cluster, next, nodeIDs{8}), "node s8-0 would become a voter")
}
