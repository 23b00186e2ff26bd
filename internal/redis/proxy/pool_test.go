package proxy

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/routing"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestReleasedLinkIsReservedForTheOldestWaitingSession(t *testing.T) {
	c := startProxy(t, withoutHedging)
	first := c.connectClient("SET bar 0")
	established := c.nodes[0].expectCommands("SET bar 0")
	target := c.proxy.router.SelectOrderedNode(0, nil)
	exhaustDialSlots(target)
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
	target := c.proxy.router.SelectOrderedNode(0, nil)
	pool := c.proxy.getLinkPool(target)
	exhaustDialSlots(target)
	watcher := c.connectClient("WATCH bar")
	waitUntilQueued(t, pool)
	c.serveCommands(func(string) []byte { return encodeLines("+OK") })
	established.sendReplies("+OK")
	first.expectReplies("+OK")
	watcher.expectReplies("+OK")
	watcher.sendCommands("MULTI", "INCR bar", "EXEC")
	watcher.expectReplies("+OK", "+QUEUED")
	reply, err := watcher.reader.ReadEncodedReply()
	require.NoError(t, err)
	require.Equal(t, "+OK\r\n", string(reply))
}

// exhaustDialSlots makes every later dial to target wait.
func exhaustDialSlots(target *routing.Node) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for err := error(nil); err == nil; {
		_, err = target.AcquireDialSlot(ctx)
	}
}

func TestWriteThatWaitsToDialLeavesANodeThatIsDown(t *testing.T) {
	stalltest.Run(t, func(t testing.TB) {
		options := withoutHedging
		options.DialTimeout = time.Second
		c := startProxy(t, options)
		target := c.proxy.router.SelectOrderedNode(0, nil)
		exhaustDialSlots(target)
		client := c.connectClient("INCR bar")
		waitUntilQueued(t, c.proxy.getLinkPool(target))
		c.nodes[0].routes.Store(new(`{"site":"a"}`))
		c.nodes[1].expectCommands("INCR bar").sendReplies(":1")
		client.expectReplies(":1")
	})
}

func waitUntilQueued(t testing.TB, pool *linkPool) {
	require.Eventually(t, func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return len(pool.queued) > 0
	}, testTimeout, time.Millisecond)
}
