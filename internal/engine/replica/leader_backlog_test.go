package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestWritesWaitWhileTheRangeHasTooManyUncommittedEntries(t *testing.T) {
	const freeCount = 5
	c := newTestCluster(t)
	leader := c.findNode(consensus.Leader)
	v := leader.getVoter()
	c.setLinks(linkDelayed, transport.RaftChannel, c.nodes, c.nodes)
	var batch []*rangelog.Entry
	for len(batch) < v.getEntryCapacity()-freeCount {
		entry, err := rangelog.DecodeEntry(v.getNextPosition(batch), rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, nil, nil))
		require.NoError(t, err)
		batch = append(batch, entry)
	}
	v.proposeEntries(batch...)
	var replies []*string
	for range 2 * freeCount {
		replies = append(replies, leader.submitSet(nil))
	}
	for range 8 {
		c.runStep()
	}
	require.Len(t, v.proposals, freeCount)
	require.EqualValues(t, maxUncommittedCount, v.log.GetLastIndex()-v.replica.state.Log.GetLastIndex())
	c.setLinks(linkOpen, transport.RaftChannel, c.nodes, c.nodes)
	for _, reply := range replies {
		require.Equal(t, command.ReplyOK, c.awaitReply(reply))
	}
}
