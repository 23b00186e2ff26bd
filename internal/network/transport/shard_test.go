package transport

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func getThreeShards() int { return 3 }

func TestJoiningNodeAdoptsShardCountAndReceivesTaggedMessages(t *testing.T) {
	t.Parallel()
	var receiver *testNode
	var adoptedCount atomic.Int64
	sender := newTestNode(t, Options{NodeID: 1, GetShardCount: getThreeShards}, testClusterID)
	receiver = newTestNode(t, Options{
		NodeID: 2, GetShardCount: func() int { return max(int(adoptedCount.Load()), 1) },
		JoinCluster: func(clusterID uint64, shardCount int) error {
			adoptedCount.Store(int64(shardCount))
			receiver.clusterID.Store(clusterID)
			return nil
		},
	}, 0)
	linkNodes(sender, receiver)
	receiver.Start(func(from topology.NodeID, channel Channel, payload []byte) {
		if index, message, isTagged := RemoveShardTag(payload, int(adoptedCount.Load())); isTagged && index != 1 {
			receiver.recordMessage(from, channel, message)
		}
	})
	sender.Send(2, RaftChannel, buildPayload(1, 1))
	sender.Send(2, RaftChannel, nil)
	for sequence, index := range []int{0, 1, 3, 2} {
		sender.GetShardNetwork(topology.Shard{Index: index, Count: 3}).Send(2, RaftChannel, buildPayload(uint64(sequence+2), 1))
	}
	receiver.requireSequences(t, 2, 5)
}

func TestMemberWithAnotherShardCountIsRefused(t *testing.T) {
	t.Parallel()
	sender := newTestNode(t, Options{NodeID: 1, GetShardCount: getThreeShards}, testClusterID)
	receiver := newTestNode(t, Options{NodeID: 2}, testClusterID)
	linkNodes(sender, receiver)
	receiver.Start(receiver.recordMessage)
	sender.Send(2, RaftChannel, buildPayload(1, 1))
	sender.waitForFailedHandshakes(t)
	require.Empty(t, receiver.getSequences())
	require.Equal(t, 1, receiver.countLogLines("shard_count is 3, expected 1"))
}
