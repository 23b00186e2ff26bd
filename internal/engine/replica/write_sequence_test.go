package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestRefusedWriteOfASequenceDoesNotReachTheNextLeader(t *testing.T) {
	c := newTestCluster(t)
	leader, origin := c.findNode(consensus.Leader), c.nodes[testVoterCount]
	v := leader.getVoter()
	v.leader.pausedUntil = c.now.Add(time.Second) // The entry of the refusal waits, as in a leadership transfer.
	submitIncrement := func(position command.SequencePosition) (reply *string) {
		request, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("total")})
		require.NoError(t, err)
		request.Position, reply = position, new(string)
		origin.engine.Submit(request, func(encoded []byte, _ bool) { *reply = string(encoded) })
		return reply
	}
	refusal := submitIncrement(command.SequencePosition{ID: 1, Index: 1})
	c.runUntil("the proposal", func() bool { return len(v.proposals) == 1 })
	refused := v.proposals[0]
	v.proposals = nil
	v.discardWaitingProposal(refused)
	require.Equal(t, string(replyLeaderOverloaded), c.awaitReply(refusal))

	v.sendDirectMessage(leader.engine.getPeer(c.findNode(consensus.Follower).id), &consensus.Message{Type: consensus.TimeoutNow})
	c.runUntil("the end of the former leader's queue", func() bool { return v.leader == nil && len(v.proposals) == 0 })
	c.runFor(time.Second)
	require.Equal(t, ":1\r\n", c.awaitReply(submitIncrement(command.SequencePosition{})))
}
