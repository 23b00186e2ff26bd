package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

// newTestProposal returns a write that loads the key card.
func (n *testNode) newTestProposal(id rangelog.RequestID, previous uint64, lifetime time.Duration) *proposal {
	request, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("card")})
	n.cluster.requireNoError(err)
	return &proposal{request: request, receivedAt: n.engine.clock.now, acceptDeadline: n.engine.clock.now.Add(lifetime), Proposal: message.Proposal{
		RequestID: id, Previous: previous, AfterIndex: n.getReplica().state.Log.GetLastIndex(), IsResent: true, Payload: request.Append(nil),
	}}
}

// awaitAppendedRequests returns the requests that enter the node's log within a second.
func (n *testNode) awaitAppendedRequests() (ids []rangelog.RequestID) {
	lastIndex := n.getVoter().log.GetLastIndex()
	for range time.Second / stepDuration {
		n.cluster.runStep()
		for _, appended := range n.getVoter().log.GetEntriesAfter(lastIndex) {
			if lastIndex = appended.Index; appended.Kind == rangelog.CommandEntry {
				ids = append(ids, appended.Request)
			}
		}
	}
	return ids
}

func TestProposalThatIsQueuedBeyondItsDeadlineIsNotOvertaken(t *testing.T) {
	c := newTestCluster(t)
	leader, abandoned, successor := c.findNode(consensus.Leader), rangelog.RequestID{Origin: 2, Sequence: 1}, rangelog.RequestID{Origin: 4, Sequence: 1}
	leader.getReplica().receiveProposal(leader.newTestProposal(abandoned, 0, stepDuration))
	slowLoads := leader.engine.origin.pendingLoads
	leader.engine.origin.pendingLoads = nil
	c.runFor(4 * stepDuration)
	leader.getReplica().receiveProposal(leader.newTestProposal(successor, 0, time.Second))
	require.Empty(t, leader.awaitAppendedRequests())
	leader.engine.origin.pendingLoads = slowLoads
	require.Equal(t, []rangelog.RequestID{abandoned, successor}, leader.awaitAppendedRequests())
}

func TestNewLeaderUsesTheDeadlineOfARenewedCopy(t *testing.T) {
	leader := newTestCluster(t).findNode(consensus.Leader)
	renewed, next := rangelog.RequestID{Origin: 2, Sequence: 1}, rangelog.RequestID{Origin: 2, Sequence: 2}
	leader.getVoter().stopLeading()
	leader.getReplica().receiveProposal(leader.newTestProposal(renewed, 0, 0))
	leader.getReplica().receiveProposal(leader.newTestProposal(next, 1, time.Second))
	leader.getReplica().receiveProposal(leader.newTestProposal(renewed, 0, time.Second))
	leader.getVoter().startLeading()
	require.Equal(t, []rangelog.RequestID{renewed, next}, leader.awaitAppendedRequests())
}

func TestWriteWithoutDeadlineOrdersForwardsUntilAfterItsLatestReply(t *testing.T) {
	c := newTestCluster(t)
	e := c.nodes[testVoterCount].engine
	newWrite := func(priority command.Priority) *operation {
		request := c.nodes[0].newTestProposal(rangelog.RequestID{}, 0, 0).request
		request.Priority = priority
		return e.newOperation(request, message.FromClient, clientTimeout, nil)
	}
	abandoned := newWrite(command.BulkPriority)
	abandoned.path = e.getPeer(1)
	abandoned.recordUncertainWrite()
	c.runFor(2*clientTimeout - time.Second)
	require.EqualValues(t, command.PipelinedPriority, newWrite(command.UnpipelinedPriority).encodeForwardPriority())
	require.True(t, newWrite(command.UnpipelinedPriority).getForwardedSubmission().FollowsLowerPriorities)
	earlier := abandoned.listUncertainPredecessors()[0]
	require.False(t, newWrite(command.PipelinedPriority).mayOvertake(earlier, abandoned.path))
	cluster := e.cluster
	e.cluster = cluster.WithClusterVersion(topology.ClusterVersion9)
	require.True(t, newWrite(command.PipelinedPriority).mayOvertake(earlier, abandoned.path))
	require.False(t, newWrite(command.BulkPriority).mayOvertake(earlier, abandoned.path))
	e.cluster = cluster
	c.runFor(2 * time.Second)
	require.EqualValues(t, command.UnpipelinedPriority, newWrite(command.UnpipelinedPriority).encodeForwardPriority())
}

func TestWriteAtAnEmptiedNodeHasADeadline(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[0].engine.SetSettings(&settings.Settings{Timestamp: 10, ClusterVersion: topology.ClusterVersion8})
	c.runFor(time.Second)
	emptied := c.nodes[testVoterCount]
	c.configuration, emptied.store = c.configuration.WithClusterVersion(0), memory.NewStore()
	require.NoError(t, emptied.startEngine())
	c.setLinks(linkDelayed, transport.RequestChannel, listNodes(emptied), c.nodes)
	require.Contains(t, c.awaitReply(emptied.submitSet([]byte("active"))), "UNCERTAIN")
	require.Equal(t, command.ReplyOK, c.awaitReply(c.nodes[0].submitSet([]byte("frozen"))))
	c.setLinks(linkOpen, transport.RequestChannel, listNodes(emptied), c.nodes)
	c.runFor(time.Second)
	require.Contains(t, c.awaitReply(c.nodes[0].submitCommand([]byte("GET"), []byte("card"))), "frozen")
}
