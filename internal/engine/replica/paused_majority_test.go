package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/network/transport"
)

func TestReadsOfOtherKeysContinueWhileVotersArePaused(t *testing.T) {
	c := newTestCluster(t)
	runCommand := func(n *testNode, name, key string) string {
		return c.runCommandLine(n, name+" "+key)
	}
	assertReads := func() {
		for _, n := range c.nodes {
			assert.Equal(t, "$6\r\nactive\r\n", runCommand(n, "GET", "card"), "node %d", n.id)
		}
	}
	setStoragePaused := func(isPaused bool) {
		for _, n := range c.nodes {
			n.engine.SetStoragePaused(isPaused)
		}
	}
	holder := c.nodes[testVoterCount]
	holder.submitSet([]byte("active"))
	c.runFor(time.Second)
	require.Regexp(t, `^:\d`, runCommand(holder, "INCR", "counter"))
	leader := c.findNode(consensus.Leader)
	c.setLinks(linkDelayed, transport.RaftChannel, listNodes(leader), c.nodes)
	last, inFlightReply := leader.getVoter().log.GetLast(), holder.submitCommand([]byte("DEL"), []byte("counter"))
	c.runUntil("the proposal", func() bool { return last.IsBefore(leader.getVoter().log.GetLast()) })
	for _, n := range c.nodes {
		n.engine.SetStoragePaused(n != leader)
	}
	c.runFor(300 * time.Millisecond)
	setStoragePaused(true)
	clear(c.links)
	c.runFor(3 * time.Second)
	require.Equal(t, ":1\r\n", *inFlightReply)
	require.Contains(t, runCommand(holder, "DEL", "card"), "-OOM voter ")
	assertReads()

	c.runFor(30 * time.Second) // Exceeds maxIntentAge.
	assertReads()
	assert.Equal(t, "$-1\r\n", runCommand(holder, "GET", "counter"))

	setStoragePaused(false)
	c.runFor(time.Second) // The voters report it.
	c.requireConvergence()
	assertReads()
}

func TestWriteBeforeTheReportOfAPauseBlocksNoRead(t *testing.T) {
	for stepCount := range 6 {
		c := newTestCluster(t)
		holder := c.nodes[testVoterCount]
		reply := holder.submitSet([]byte("frozen"))
		c.runFor(time.Duration(stepCount) * stepDuration)
		for _, n := range c.nodes {
			n.engine.SetStoragePaused(true)
		}
		c.runUntil("a reply", func() bool { return *reply != "" })
		code := strings.Fields(*reply)[0]
		patterns := map[string]string{"+OK": `frozen`, "-OOM": `^\$-1`, "-TRYAGAIN": `^\$-1`, "-UNCERTAIN": `^\$`}
		require.Contains(t, patterns, code)
		require.Regexp(t, patterns[code], c.runCommandLine(holder, "GET card"), "stepCount %d, reply %q", stepCount, *reply)
	}
}

func TestStalledFeedDiscardsOldIntents(t *testing.T) {
	c := newTestCluster(t)
	voters, holders := c.nodes[:testVoterCount], c.nodes[testVoterCount:]
	c.setLinks(linkDropping, transport.FeedChannel, voters, holders)
	c.setLinks(linkDropping, transport.SnapshotChannel, voters, holders)
	voters[0].submitSet([]byte("active"))
	c.runFor(time.Second)
	r := holders[0].engine.replicas[0].Load()
	require.NotEmpty(t, r.state.Intents)
	position := r.state.Intents.GetFirst().Position
	c.runFor(maxIntentAge + time.Second)
	assert.Nil(t, r.lease)
	assert.Empty(t, r.state.Intents)
	assert.False(t, r.state.MinLeasePosition.IsBefore(position), "log %v, MinLeasePosition %v, intent %v", r.state.Log.GetLast(), r.state.MinLeasePosition, position)
}
