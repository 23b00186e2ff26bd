package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"leasekv/internal/core/lineage"
)

func TestRaftMessageNeedsASubscriptionOfTheSameEpoch(t *testing.T) {
	c := newTestCluster(t)
	from, to := c.findNode(raft.StateLeader).id, c.findNode(raft.StateFollower)
	r, v := to.getReplica(), to.getVoter()
	acceptsHeartbeat := func() bool {
		term := v.getTerm() + 1
		to.receiveRaftMessage(from, &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: &term})
		v.processReady()
		return v.getTerm() == term
	}
	r.ancestry, r.findSubscriber(from).report.Ancestry = lineage.Ancestry{1}, lineage.Ancestry{1}
	require.True(t, acceptsHeartbeat())
	r.findSubscriber(from).report.Ancestry = lineage.Ancestry{2}
	require.False(t, acceptsHeartbeat())
	r.removeSubscriber(from)
	require.False(t, acceptsHeartbeat())
}
