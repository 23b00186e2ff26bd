package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
)

func TestLosingCandidateDoesNotChooseRejectedLeader(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second) // The preferred voter leads.
	leader, candidate := c.findNode(consensus.Leader), c.findNode(consensus.Follower)
	successor := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader && n != candidate })]
	v, e := candidate.getVoter(), candidate.engine
	v.campaign(false)
	e.getPeer(leader.id).silentVoters = message.SilentVoters{successor.id}
	v.election.candidacy.rejecters = []*peer{e.getPeer(leader.id), e.getPeer(successor.id)}
	v.abandonCandidacyIfLost()
	abandonedTerm := v.getTerm()
	c.runUntil("a leader of a later term", func() bool { return v.getTerm() > abandonedTerm && v.leaderPeer != nil })
	require.Equal(t, successor.id, v.leaderPeer.id)
}

func TestLeavingLeaderRanksRejectedLeaderLast(t *testing.T) {
	for name, isOtherEligible := range map[string]bool{"another voter is eligible": true, "no other voter is eligible": false} {
		t.Run(name, func(t *testing.T) {
			c := bootstrapTestCluster(t, 5, 0, stepDuration)
			c.runFor(10 * time.Second) // The preferred voter leads. The nodes are in the order of their ranks.
			leader, rejected, others, silent := c.nodes[0], c.nodes[1], c.nodes[2:4], c.nodes[4]
			silent.isStopped = true
			expected := others[0]
			if !isOtherEligible {
				expected = rejected
				for _, n := range others {
					n.engine.Drain()
				}
			}
			c.cutLinks(listNodes(rejected), others[1:])
			c.runFor(2 * time.Second)
			v, e := leader.getVoter(), leader.engine
			require.Equal(t, consensus.Leader, v.role)
			require.True(t, v.hasUnstableMajority(e.getPeer(rejected.id)))

			leadership := v.leader
			e.Drain()
			c.runUntil("a transfer", func() bool { return leadership.transferTarget != nil })
			require.Equal(t, expected.id, leadership.transferTarget.id)
		})
	}
}

// Without the leader, the voter of the next rank reaches only one other. The remaining three reach each other.
func TestLeavingLeaderChoosesVoterThatKeepsMajority(t *testing.T) {
	c := bootstrapTestCluster(t, 5, 0, stepDuration)
	c.runFor(10 * time.Second) // The preferred voter leads. The nodes are in the order of their ranks.
	c.cutLinks(c.nodes[1:2], c.nodes[2:4])
	c.cutLinks(c.nodes[:1], c.nodes[4:])
	c.runFor(20 * time.Second)
	leadership := c.nodes[0].getVoter().leader
	require.NotNil(t, leadership)

	c.nodes[0].engine.Drain()
	c.runUntil("a transfer", func() bool { return leadership.transferTarget != nil })
	assert.NotEqual(t, c.nodes[1].id, leadership.transferTarget.id)
}

// The leader reaches two voters, and one of them stops. The other reaches all.
func TestLeaderHandsOverBeforeNeededVoterStops(t *testing.T) {
	c := bootstrapTestCluster(t, 5, 0, stepDuration)
	c.runFor(10 * time.Second)
	c.cutLinks(c.nodes[:1], c.nodes[3:])
	c.runFor(20 * time.Second)
	require.NotNil(t, c.nodes[0].getVoter().leader)

	c.runUntil("the end of the drain", c.nodes[1].engine.Drain)
	assert.NotNil(t, c.nodes[2].getVoter().leader)
}

func (c *testCluster) cutLinks(first, second []*testNode) {
	for channel := range transport.ChannelCount {
		c.setLinks(linkDropping, channel, first, second)
		c.setLinks(linkDropping, channel, second, first)
	}
}
