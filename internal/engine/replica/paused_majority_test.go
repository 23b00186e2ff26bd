package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestReadsOfOtherKeysContinueWhileVotersArePaused(t *testing.T) {
	c := newTestCluster(t)
	runCommand := func(n *testNode, name, key string) string {
		reply := n.submitCommand([]byte(name), []byte(key))
		c.runUntil("a reply to "+name, func() bool { return *reply != "" })
		return *reply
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
	setStoragePaused(true)
	require.Contains(t, runCommand(holder, "DEL", "counter"), "-UNCERTAIN")
	assertReads()

	c.runFor(30 * time.Second) // Exceeds maxIntentAge.
	assertReads()
	assert.Equal(knownissue.ExpectFailure(t, "paused-majority-fails-reads"), "$-1\r\n", runCommand(holder, "GET", "counter"))

	setStoragePaused(false)
	c.requireConvergence()
	assertReads()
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
	position := r.state.Intents[0].Position
	c.runFor(maxIntentAge + time.Second)
	assert.Nil(t, r.lease)
	assert.Empty(t, r.state.Intents)
	assert.False(t, r.state.MinLeasePosition.IsBefore(position), "log %v, MinLeasePosition %v, intent %v", r.state.Log.GetLast(), r.state.MinLeasePosition, position)
}
