package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/core/consensus"
)

func TestLosingCandidateDoesNotChooseRejectedLeader(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second) // The preferred voter leads.
	leader, candidate := c.findNode(consensus.Leader), c.findNode(consensus.Follower)
	successor := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader && n != candidate })]
	v, e := candidate.getVoter(), candidate.engine
	v.campaign(false)
	v.rejectedLeader, v.leaderRejectedAt = e.getPeer(leader.id), e.now
	e.self.isLive = false // Of three voters, only this one can stand for the silent voter.
	v.rejecters = []*peer{e.getPeer(leader.id), e.getPeer(successor.id)}
	v.abandonCandidacyIfLost()
	e.self.isLive = true
	abandonedTerm := v.getTerm()
	c.runUntil("a leader of a later term", func() bool { return v.getTerm() > abandonedTerm && v.leaderPeer != nil })
	require.Equal(t, successor.id, v.leaderPeer.id)
}
