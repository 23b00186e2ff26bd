package replica

import (
	"slices"
	"testing"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/network/transport"
)

func TestIdleVotersKeepTheRaftChannelConnected(t *testing.T) {
	c := newTestCluster(t)
	leaderID := c.findNode(consensus.Leader).id
	c.runUntil("a message between two followers", func() bool {
		return slices.ContainsFunc(c.messages, func(m testMessage) bool {
			return m.channel == transport.RaftChannel && len(m.payload) == 0 && m.from != leaderID && m.to != leaderID
		})
	})
}
