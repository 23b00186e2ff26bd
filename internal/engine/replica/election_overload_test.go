package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
)

// runOverloaded makes every node assume a general overload.
func (c *testCluster) runOverloaded(duration time.Duration) {
	for end := c.now.Add(duration); c.now < end; c.runStep() {
		for _, n := range c.nodes {
			n.engine.congestionMonitor.lastOverloadAt = n.engine.clock.now
		}
	}
}

func TestOverloadedVotersWaitForFirstAppendOfAnnouncedWinner(t *testing.T) {
	c := newFiveVoterCluster(t)
	c.runOverloaded(time.Second)
	winner := c.nodes[1].getVoter()
	winner.campaign(false)
	c.runUntil("the end of the election", func() bool { return winner.leader != nil })
	c.setLinks(linkDelayed, transport.RaftChannel, c.nodes[1:2], c.nodes)
	term := winner.getTerm()
	c.runOverloaded(3 * time.Second)
	require.NotNil(t, winner.leader)
	for _, n := range c.nodes[:5] {
		require.Equal(t, term, n.getVoter().getTerm())
	}
}

func TestOverloadedVoterThatReachesLeaderIgnoresBriefReports(t *testing.T) {
	c := newFiveVoterCluster(t)
	c.runOverloaded(time.Second)
	v, e := c.nodes[4].getVoter(), c.nodes[4].engine // The leader's successor.
	term := v.getTerm()
	for _, n := range c.nodes[1:4] {
		v.receiveLeaderlessReport(leaderlessReport{from: e.getPeer(n.id), term: term, last: v.log.GetLast(), health: n.engine.healthMonitor.level})
	}
	c.runOverloaded(3 * time.Second)
	require.Equal(t, term, v.getTerm())
}
