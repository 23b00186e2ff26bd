package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

func TestRaftMessageNeedsASubscriptionOfTheSameEpoch(t *testing.T) {
	c := newTestCluster(t)
	from, to := c.findNode(consensus.Leader).id, c.findNode(consensus.Follower)
	r, v := to.getReplica(), to.getVoter()
	acceptsHeartbeat := func() bool {
		term := v.getTerm() + 1
		to.receiveRaftMessage(from, &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: &term})
		v.processReady()
		return v.getTerm() == term
	}
	r.epochs.ancestry, r.findSubscriber(from).report.Ancestry = lineage.Ancestry{1}, lineage.Ancestry{1}
	require.True(t, acceptsHeartbeat())
	r.findSubscriber(from).report.Ancestry = lineage.Ancestry{2}
	require.False(t, acceptsHeartbeat())
	r.removeSubscriber(from)
	require.False(t, acceptsHeartbeat())
}

func TestHolderIgnoresTheCoverOfADivergentEpoch(t *testing.T) {
	for ballot, isCovering := range map[lineage.Ballot]bool{1: true, 2: false} {
		c := newTestCluster(t)
		source, holder := c.findNode(consensus.Follower), c.nodes[testVoterCount]
		r, p := holder.getReplica(), holder.engine.getPeer(source.id)
		r.epochs.ancestry, source.getReplica().epochs.ancestry = lineage.Ancestry{1}, lineage.Ancestry{ballot}
		r.setCover(p, false, 0)
		source.getVoter().coverSubscribers()
		for range 20 {
			c.runStep()
		}
		require.Equal(t, isCovering, r.isCoveredBy(p))
	}
}

func TestEntryAtTheRaftBaseNeedsNoPromise(t *testing.T) {
	n := newTestCluster(t).findNode(consensus.Follower)
	r, last := n.getReplica(), n.getReplica().state.Log.GetLast()
	next, err := rangelog.DecodeEntry(storage.Position{Term: last.Term, Index: last.Index + 1}, rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{VisibleAt: 1e9}, nil, nil))
	require.NoError(t, err)
	r.appendCommitted(next)
	r.raiseReleasedIndex(next.Index)
	r.advanceVisibility()
	require.Equal(t, last, r.state.Visible)
	n.getVoter().resetLog(next.Position, r.getVoters())
	r.advanceVisibility()
	require.Equal(t, next.Position, r.state.Visible)
	r.compactLog(next.Index)
	require.NotPanics(t, r.sampleLead)
}

// A voter that counted such answers would give its own epoch a majority again, which would then replace the later one.
func TestRecoveryIgnoresAnswersOfADivergentEpoch(t *testing.T) {
	for ballot, isRecovered := range map[lineage.Ballot]bool{1: true, 2: false} {
		c := newTestCluster(t)
		n := c.findNode(consensus.Follower)
		c.setLinks(linkDropping, transport.LeaseChannel, c.nodes, listNodes(n))
		c.setLinks(linkDropping, transport.LeaseChannel, listNodes(n), c.nodes)
		n.log.Reopen(false)
		c.requireNoError(n.startEngine())
		for _, other := range c.nodes {
			other.getReplica().epochs.ancestry = lineage.Ancestry{ballot}
		}
		n.getReplica().epochs.ancestry = lineage.Ancestry{1}
		require.False(t, n.getReplica().isVoting())
		c.runFor(10 * time.Second)
		require.Equal(t, isRecovered, n.getReplica().isVoting(), "ballot %d", ballot)
	}
}
