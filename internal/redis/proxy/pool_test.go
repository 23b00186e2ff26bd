package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

func TestReleasedLinkIsReservedForTheOldestWaitingSession(t *testing.T) {
	c := startProxy(t, withoutHedging)
	first := c.connectClient("SET bar 0")
	established := c.nodes[0].expectCommands("SET bar 0")
	target := c.proxy.router.SelectOrderedNode(0, nil)
	for range maxDialCount {
		c.proxy.getLinkPool(target).dialTokens <- struct{}{}
	}
	var later *testClient
	func() {
		oldest := newSession(c.proxy, c.openSocket(), 0)
		oldest.mutex.Lock() // It cannot take the released link yet, as if its goroutine were not scheduled.
		defer oldest.mutex.Unlock()
		oldest.getLink(target)
		established.sendReplies("+OK")
		first.expectReplies("+OK")
		later = c.connectClient("SET bar 1")
		c.expectNoCommand()
	}()
	// The oldest session has no request, so the link goes to the next one.
	write := c.nodes[0].expectCommands("SET bar 1")
	require.Same(t, established.connection, write.connection)
	write.sendReplies("+OK")
	later.expectReplies("+OK")
}

func TestWatchThatWaitsToDialTakesAnIdleLink(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	first := c.connectClient("SET bar 0")
	established := c.nodes[0].expectCommands("SET bar 0")
	pool := c.proxy.getLinkPool(c.proxy.router.SelectOrderedNode(0, nil))
	for range maxDialCount {
		pool.dialTokens <- struct{}{}
	}
	sizeBeforeWatch := c.proxy.memorySize.Load()
	watcher := c.connectClient("WATCH bar")
	require.Eventually(t, func() bool { return c.proxy.memorySize.Load() > sizeBeforeWatch }, testTimeout, time.Millisecond)
	c.serveCommands(func(string) []byte { return encodeLines("+OK") })
	established.sendReplies("+OK")
	first.expectReplies("+OK")
	watcher.expectReplies("+OK")
	watcher.sendCommands("MULTI", "INCR bar", "EXEC")
	watcher.expectReplies("+OK", "+QUEUED")
	reply, err := watcher.reader.ReadEncodedReply()
	require.NoError(t, err)
	assert.Equal(knownissue.ExpectFailure(t, "proxy-watch-burst-fails"), "+OK\r\n", string(reply))
}
