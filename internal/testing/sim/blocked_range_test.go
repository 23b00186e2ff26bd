package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// Node 1 is a voter of every range. The crash of nodes 2 and 4 leaves half of the ranges without a majority, with entries in flight.
func TestRangesWithoutAMajorityGetNoOtherWriteRefused(t *testing.T) {
	chosen := getScenarioSettings(3, 0)
	chosen.siteNodeCounts, chosen.copiesPerSite, chosen.rangeCount, chosen.visibility.Mode = []int{1, 2, 2}, 1, 16, replica.ScheduleAll
	var replies []*string
	result := runScript(1, getTraceOutput(), chosen, func(s *simulation) {
		s.isHistoryIgnored = true
		s.waitUntilServing()
		s.runFor(4 * s.leasePeriod)
		s.crashNodes(2, 4)
		for index := range 600 {
			request := s.parseCommand("SET", fmt.Sprint("other-", index), "1")
			reply := s.submitRequest(1, request, command.UnpipelinedPriority)
			voters := s.cluster.GetVoters(request.Slot.GetRange(s.rangeCount))
			if !slices.ContainsFunc(voters, func(id topology.NodeID) bool { return id == 2 || id == 4 }) {
				replies = append(replies, reply)
			}
			s.runFor(time.Duration(index) * 30 * time.Microsecond)
		}
		s.runFor(answerTimeout)
	})
	require.Nil(t, result.Violation)
	require.NotEmpty(t, replies)
	for index, reply := range replies {
		require.Equal(t, command.ReplyOK, *reply, "write %d", index)
	}
}
