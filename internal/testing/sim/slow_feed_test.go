//go:build long

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
)

// TestHolderLeavesSourceThatDeliversTooSlowly limits one feed path, as its congestion control does after heavy loss.
func TestHolderLeavesSourceThatDeliversTooSlowly(t *testing.T) {
	t.Parallel()
	runOnTopology(t, "world8", func(s *simulation) {
		holder := s.nodes[s.voterSiteCount]
		startOpenLoad(s, s.nodes[:s.voterSiteCount], 500, 16<<10)
		s.runFor(8 * time.Second)
		s.addLinkFault(time.Minute, linkFault{messageInterval: 150 * time.Millisecond, isAffected: func(from, to *node, channel transport.Channel) bool {
			return to == holder && channel == transport.FeedChannel && s.getLink(from, to).latency == getNearestVoterLatency(s, holder)
		}})
		for range 50 {
			s.runFor(100 * time.Millisecond)
			require.Less(t, holder.process.engine.GetStatus().FeedLagMs, 1700.0)
		}
	})
}
