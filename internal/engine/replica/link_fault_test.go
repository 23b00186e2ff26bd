package replica

import (
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// testLink keeps the order of its messages in every linkState.
type testLink struct {
	from, to topology.NodeID
	channel  transport.Channel
}

type linkState uint8

const (
	linkOpen linkState = iota
	linkDelayed
	linkDropping
)

// newFiveVoterCluster has one other holder, and steps that are short enough to script an election.
func newFiveVoterCluster(t testing.TB) *testCluster {
	c := bootstrapTestCluster(t, 5, 1, 5*time.Millisecond)
	for _, n := range c.nodes {
		n.engine.options.CheckpointInterval = time.Minute // The holder needs no snapshot.
	}
	c.runFor(10 * time.Second)
	return c
}

func listNodes(nodes ...*testNode) []*testNode { return nodes }

func (c *testCluster) setLinks(state linkState, channel transport.Channel, from, to []*testNode) {
	for _, sender := range from {
		for _, receiver := range to {
			c.links[testLink{sender.id, receiver.id, channel}] = state
		}
	}
}

func (c *testCluster) getLinkState(m testMessage) linkState {
	return c.links[testLink{m.from, m.to, m.channel}]
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now.Add(duration); c.now < end; {
		c.runStep()
	}
}

// submitSet returns the reply, which is empty until the command ends.
func (n *testNode) submitSet(value []byte) *string {
	return n.submitCommand([]byte("SET"), []byte("card"), value)
}
