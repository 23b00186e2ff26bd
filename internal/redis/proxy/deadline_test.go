package proxy

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/redis/routing"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

var withShortTimeout = newOptions(3*time.Second, testTimeout)

func TestUncertainFollowsTheDeadlineOfTheWrite(t *testing.T) {
	for name, closesConnection := range map[string]bool{"silence": false, "lost connection": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stalltest.Run(t, func(t testing.TB) {
				c := startProxy(t, withShortTimeout)
				c.nodes[0].hasDeadlines.Store(true)
				startTime := time.Now()
				client := c.connectClient("SET bar 1")
				write := c.nodes[0].expectCommands("SET bar 1")
				if closesConnection {
					require.NoError(t, write.connection.Close())
				}
				client.expectReplies("-UNCERTAIN")
				require.WithinRange(t, write.deadline, startTime, time.Now())
			})
		})
	}
}

func TestWaitBehindAWriteCountsTowardsTheTimeout(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		client := c.connectClient("INCR bar", "WATCH bar", "MULTI", "GET bar", "EXEC")
		c.nodes[0].expectCommands("INCR bar")
		client.expectReplies("-UNCERTAIN", "+OK", "+OK", "+QUEUED", "*-1")
		c.nodes[0].expectCommands("UNWATCH")
	})
}

func TestTLSRecordsBehindAnUncertainWriteDoNotOvertakeIt(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	clientConfig := issuer.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName = "127.0.0.1"
	options := withoutHedging
	options.ListenerTLSConfig = issuer.TLS
	c := startProxy(t, options)
	client := c.connectClient()
	client.connection = tls.Client(client.connection, clientConfig)
	client.reader = newReplyReader(client.connection)
	client.sendCommands("SET bar 1")
	lost := c.nodes[0].expectCommands("SET bar 1")
	c.nodes[0].routes.Store(new(`{"site":"a"}`))
	c.waitUntilSelected(1)
	for range 4 {
		client.sendCommands("SET bar 2")
	}
	c.expectNoCommand()
	lost.sendReplies("-UNCERTAIN timeout")
	client.expectReplies("-UNCERTAIN", "-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN")
}

func TestBulkLoadIsLimitedToAWindow(t *testing.T) {
	c := startProxy(t, withoutHedging)
	write := "SET bar " + strings.Repeat("v", resp.MinBulkWindowSize/2)
	client := c.connectBulkUser(write, write, "SET bar 3")
	held := c.nodes[0].expectCommands(write, write)
	c.expectNoCommand()
	held.sendReplies("+OK")
	c.nodes[0].expectCommands("SET bar 3").sendReplies("+OK", "+OK")
	client.expectReplies("+OK", "+OK", "+OK")
}

func TestOldReadingOfTheNodeClockIsRenewedBeforeAWrite(t *testing.T) {
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	client := c.connectClient("SET bar 0")
	c.nodes[0].expectCommands("SET bar 0").sendReplies("+OK")
	client.expectReplies("+OK")
	pool := c.proxy.getLinkPool(c.proxy.router.SelectOrderedNode(0, nil))
	var oldClock routing.DeadlineClock // The fake node's clock was zero an hour ago.
	oldClock.RecordReply(&protocol.Reply{Elements: make([]protocol.Reply, 2)}, time.Now().Add(-time.Hour), time.Now().Add(-time.Hour))
	pool.mutex.Lock()
	pool.idle[0].nodeClock = oldClock
	pool.mutex.Unlock()
	startTime := time.Now()
	client.sendCommands("SET bar 1")
	write := c.nodes[0].expectCommands("SET bar 1")
	write.sendReplies("+OK")
	client.expectReplies("+OK")
	require.Greater(t, write.deadline.Sub(startTime), withoutHedging.AnswerTimeout*5/6)
}

func TestOnlyBulkModeHasALongerDeadlineAndNoWriteIsResubmitted(t *testing.T) {
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	writes := append([]string{"PERSIST c"}, slices.Repeat([]string{"SET bar " + strings.Repeat("v", 8<<10)}, 80)...) // All keys belong to node 0.
	for isBulkMode, connect := range map[bool]func(...string) *testClient{false: c.connectClient, true: c.connectBulkUser} {
		client := connect(writes...)
		last := c.nodes[0].expectCommands(writes...)
		require.Equal(t, isBulkMode, time.Until(last.deadline) > withoutHedging.AnswerTimeout)
		refusals := slices.Repeat([]string{"-TRYAGAIN overloaded"}, len(writes))
		last.sendReplies(refusals...)
		client.expectReplies(refusals...)
	}
}

func TestClientDeadlineReachesTheNode(t *testing.T) {
	const lifetime = testTimeout / 2
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	startedAt := time.Now()
	client := c.connectClient("CLIENT DEADLINE -1", "CLIENT DEADLINE", "CLIENT DEADLINE 0")
	client.expectReplies("-ERR deadline is '-1'", "-ERR wrong number")
	var reply protocol.Reply
	require.NoError(t, client.reader.ReadReply(&reply))
	repliedAt := time.Now()
	client.sendCommands(fmt.Sprint("CLIENT DEADLINE ", reply.Elements[0].Integer+lifetime.Milliseconds()), "SET bar 1")
	write := c.nodes[0].expectCommands("SET bar 1")
	require.WithinRange(t, write.deadline, startedAt.Add(lifetime/2), repliedAt.Add(lifetime))
	write.sendReplies("+OK")
	client.expectReplies("*2", "+OK")

	time.Sleep(time.Millisecond)
	client.sendCommands("CLIENT DEADLINE 1", "SET bar 2", "RESET", "SET bar 3")
	c.nodes[0].expectCommands("SET bar 3").sendReplies("+OK")
	client.expectReplies("*2", "-TRYAGAIN", "+RESET", "+OK")
}

func TestUnreadPipelineIsRefusedWholeOnceItIsLate(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		const writeCount = 1000
		c := startProxy(t, withShortTimeout)
		client := c.connectClient(append([]string{"DBSIZE"}, slices.Repeat([]string{"SET bar " + strings.Repeat("v", 1000)}, writeCount)...)...)
		c.nodes[1].expectCommands("DBSIZE")
		client.expectReplies("-TRYAGAIN no node answered")
		client.expectReplies(slices.Repeat([]string{"-TRYAGAIN timeout before the write could start; for a bulk load"}, writeCount)...)
	})
}

func TestKeyspaceCommandBehindAWriteDoesNotRestartTheTimeout(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		client := c.connectClient("INCR bar", "DBSIZE", "INCR foo")
		c.nodes[0].expectCommands("INCR bar")
		client.expectReplies("-UNCERTAIN", "-TRYAGAIN no node answered", "-TRYAGAIN timeout before")
		c.nodes[1].discardCommands("DBSIZE")
	})
}

func TestAnswerToAnEarlierWriteLetsNoWriteOvertakeAnAbandonedOne(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		c.nodes[0].hasDeadlines.Store(true)
		client := c.connectClient("SET bar first")
		c.nodes[0].expectCommands("SET bar first")
		time.Sleep(withShortTimeout.AnswerTimeout / 2)
		client.sendCommands("SET bar active")
		require.NoError(t, c.nodes[0].expectCommands("SET bar active").connection.Close())
		client.expectReplies("-UNCERTAIN")
		client.sendCommands("SET bar frozen")
		client.expectReplies("-UNCERTAIN", "-TRYAGAIN the write could overtake")
	})
}

// A node runs every watched transaction as a write.
func TestWatchedReadTransactionHasADeadline(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	startTime := time.Now()
	client := c.connectClient("WATCH bar", "MULTI", "GET bar", "EXEC")
	last := c.nodes[0].expectCommands("WATCH bar", "MULTI", "GET bar", "EXEC")
	last.sendReplies("+OK", "+OK", "+QUEUED", "*0")
	client.expectReplies("+OK", "+OK", "+QUEUED", "*0")
	c.nodes[0].expectCommands("UNWATCH").sendReplies("+OK")
	require.Greater(t, last.deadline, startTime)
}

func TestLinkWaitsForABulkWriteWhileItsNodeIsHealthy(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		c.nodes[0].hasDeadlines.Store(true)
		client := c.connectBulkUser("SET bar 1", "SET bar 2")
		last := c.nodes[0].expectCommands("SET bar 1", "SET bar 2")
		last.sendReplies("+OK")
		time.Sleep(withShortTimeout.AnswerTimeout * 5 / 4)
		last.sendReplies("+OK")
		client.expectReplies("+OK", "+OK")
	})
}

func TestLongWaitForAReadCountsTowardTheTimeoutOfALaterWrite(t *testing.T) {
	t.Parallel()
	for read, nodeIndex := range map[string]int{"EXISTS bar": 0, "DBSIZE": 1} {
		t.Run(read, func(t *testing.T) {
			t.Parallel()
			stalltest.Run(t, func(t testing.TB) {
				c := startProxy(t, withShortTimeout)
				client := c.connectClient(read, "SET bar 1")
				received := c.nodes[nodeIndex].expectCommands(read)
				time.Sleep(withShortTimeout.AnswerTimeout * 3 / 4)
				received.sendReplies(":0")
				client.expectReplies(":0", "-TRYAGAIN timeout before")
				client.sendCommands("SET bar 2")
				c.nodes[0].expectCommands("SET bar 2").sendReplies("+OK")
				client.expectReplies("+OK")
			})
		})
	}
}

func TestWriteThatHasWaitedStatesItsStart(t *testing.T) {
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	client := c.connectClient("GET bar", "PERSIST bar")
	read := c.nodes[0].expectCommands("GET bar")
	time.Sleep(2 * protocol.MinReportedWait)
	answeredAt := time.Now()
	read.sendReplies("$-1")
	renewal := c.nodes[0].expectCommands("PERSIST bar")
	renewal.sendReplies(":1")
	client.expectReplies("$-1", ":1")
	require.WithinRange(t, renewal.start, answeredAt.Add(-testTimeout), answeredAt)
	client.sendCommands("CLIENT START 1")
	client.expectReplies("-ERR CLIENT START is not available")
}
