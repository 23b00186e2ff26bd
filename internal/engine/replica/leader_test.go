package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/network/transport"
)

func TestBurstOfHeartbeatResponsesResendsAProbeOnce(t *testing.T) {
	const valueBytes = 100 << 10
	c := newTestCluster(t)
	for _, n := range c.nodes {
		n.engine.options.CheckpointInterval = time.Minute // The follower needs no snapshot.
	}
	c.runFor(10 * time.Second)
	leader, follower := c.findNode(consensus.Leader), c.findNode(consensus.Follower)
	link := testLink{leader.id, follower.id, transport.RaftChannel}
	countQueuedCopies := func() (copyCount int) {
		for _, m := range c.messages {
			if (testLink{m.from, m.to, m.channel}) == link {
				copyCount += len(m.payload) / valueBytes
			}
		}
		return copyCount
	}
	c.links[link] = linkDropping
	leader.submitSet(make([]byte, valueBytes))
	c.runFor(time.Second)
	c.links[link] = linkOpen
	c.runUntil("the probe", func() bool { return countQueuedCopies() > 0 })
	c.links[link] = linkDelayed
	c.runFor(3 * time.Second)
	c.links[link] = linkOpen
	resendCount := 0
	for range 20 {
		c.runStep()
		resendCount += countQueuedCopies()
	}
	require.LessOrEqual(t, resendCount, 1)
	require.Equal(t, leader.getVoter().log.GetLast(), follower.getVoter().log.GetLast())
}

func TestLargeAppendDelaysNoEarlierRecord(t *testing.T) {
	c := newTestCluster(t)
	leader, follower := c.findNode(consensus.Leader), c.findNode(consensus.Follower)
	c.messages = nil
	for _, data := range [][]byte{nil, make([]byte, 2*maxBatchBytes)} {
		leader.getVoter().sendDirectMessage(leader.engine.getPeer(follower.id), &consensus.Message{Type: consensus.Append, Entries: []*rangelog.Entry{{Data: data}}})
	}
	require.Len(t, c.messages, 1)
	require.Less(t, len(c.messages[0].payload), maxBatchBytes)
}
