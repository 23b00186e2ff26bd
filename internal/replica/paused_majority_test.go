package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/knownissue"
)

func TestReadsOfOtherKeysContinueWhileVotersArePaused(t *testing.T) {
	c := newTestCluster(t)
	runCommand := func(n *testNode, name, key string) string {
		reply := n.submitCommand([]byte(name), []byte(key))
		c.runUntil("a reply to "+name, func() bool { return *reply != "" })
		return *reply
	}
	assertReads := func(reporter assert.TestingT) {
		for _, n := range c.nodes {
			assert.Equal(reporter, "$6\r\nactive\r\n", runCommand(n, "GET", "card"), "node %d", n.id)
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
	assertReads(t)

	c.runFor(30 * time.Second) // Exceeds maxIntentAge.
	assertReads(knownissue.ExpectFailure(t, "paused-majority-fails-reads"))

	setStoragePaused(false)
	c.requireConvergence()
	assertReads(t)
}
