//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestLateVoterGetsLeaseDuringCongestion starts a voter in a partition, where it measures only the round trip to itself.
func TestLateVoterGetsLeaseDuringCongestion(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		for _, n := range s.nodes {
			n.schedulingDelay = 50 * time.Millisecond
		}
		s.runFor(5 * time.Second)
		s.crashNodes(5)
		s.isolateNode(5)
		s.startNodes(5)
		s.runFor(3 * time.Second)
		s.healLinks()
		s.runFor(5 * time.Second)
		require.Equal(t, s.rangeCount, s.getNode(5).process.engine.GetStatus().LeasedRangeCount)
	})
}
