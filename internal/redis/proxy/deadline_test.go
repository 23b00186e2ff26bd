package proxy

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/respclient"
)

var withShortTimeout = Options{AnswerTimeout: 3 * time.Second, HedgeDelay: testTimeout}

func TestUncertainFollowsTheDeadlineOfTheWrite(t *testing.T) {
	for name, closesConnection := range map[string]bool{"silence": false, "lost connection": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
	}
}

func TestWaitBehindAWriteCountsTowardsTheTimeout(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withShortTimeout)
	client := c.connectClient("INCR bar", "WATCH bar", "MULTI", "GET bar", "EXEC")
	c.nodes[0].expectCommands("INCR bar")
	client.expectReplies("-UNCERTAIN", "-TRYAGAIN timeout before", "+OK", "+QUEUED", "*-1")
	c.nodes[0].expectCommands("UNWATCH")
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
	write := "SET bar " + strings.Repeat("v", minWriteWindow/2)
	client := c.connectClient(write, write, "SET bar 3")
	held := c.nodes[0].expectCommands(write, write)
	c.expectNoCommand()
	held.sendReplies("+OK")
	c.nodes[0].expectCommands("SET bar 3").sendReplies("+OK", "+OK")
	client.expectReplies("+OK", "+OK", "+OK")
}

func TestOldReadingOfTheNodeClockIsRenewedBeforeAWrite(t *testing.T) {
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	client := c.connectClient("GET bar")
	c.nodes[0].expectCommands("GET bar").sendReplies("+0")
	client.expectReplies("+0")
	target, _ := c.proxy.router.selectNode(0, nil, false)
	var oldClock respclient.NodeClock // The fake node's clock was zero an hour ago.
	oldClock.RecordReply(&protocol.Reply{Elements: make([]protocol.Reply, 2)}, time.Now().Add(-time.Hour))
	target.pool.mutex.Lock()
	target.pool.idle[0].nodeClock = oldClock
	target.pool.mutex.Unlock()
	startTime := time.Now()
	client.sendCommands("SET bar 1")
	write := c.nodes[0].expectCommands("SET bar 1")
	write.sendReplies("+OK")
	client.expectReplies("+OK")
	require.Greater(t, write.deadline.Sub(startTime), withoutHedging.AnswerTimeout*5/6)
}

func TestBulkLoadHasALongerDeadline(t *testing.T) {
	var writes writeWindow
	write, now := request{payload: make([]byte, 2<<10)}, time.Now()
	for range 1000 {
		now = now.Add(time.Millisecond)
		writes.addWrite(write, now)
	}
	require.False(t, writes.isBulk, "a client that multiplexes single writes")
	for range 2 * minBurstSize / len(write.payload) {
		writes.addWrite(write, now)
	}
	require.True(t, writes.isBulk)

	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	largeWrite := "SET bar " + strings.Repeat("v", minBurstSize)
	client := c.connectClient(largeWrite, "SET bar 2")
	last := c.nodes[0].expectCommands(largeWrite, "SET bar 2")
	require.Greater(t, time.Until(last.deadline), 2*withoutHedging.AnswerTimeout)
	last.sendReplies("+OK", "+OK")
	client.expectReplies("+OK", "+OK")
}

func TestKeyspaceCommandBehindAWriteDoesNotRestartTheTimeout(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withShortTimeout)
	client := c.connectClient("INCR bar", "DBSIZE", "INCR foo")
	c.nodes[0].expectCommands("INCR bar")
	c.nodes[1].expectCommands("DBSIZE")
	client.expectReplies("-UNCERTAIN", "-TRYAGAIN no node answered", "-TRYAGAIN timeout before")
}

func TestAnswerToAnEarlierWriteLetsNoWriteOvertakeAnAbandonedOne(t *testing.T) {
	t.Parallel()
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

func TestBulkLoadEndsWithTheAnswersToItsWrites(t *testing.T) {
	var writes writeWindow
	write, now := request{payload: make([]byte, 2<<10)}, time.Now()
	replaceWrites := func() {
		for range 1000 {
			now = now.Add(time.Millisecond)
			writes.removeWrite(write, true)
			writes.addWrite(write, now)
		}
	}
	for !writes.isBulk {
		writes.addWrite(write, now)
	}
	replaceWrites()
	require.False(t, writes.isBulk, "a connection that is never idle")
	for writes.hasRoom() {
		writes.addWrite(write, now)
	}
	replaceWrites()
	require.True(t, writes.isBulk, "a load that the window paces")
}

func TestLinkWaitsForABulkWriteWhileItsNodeIsHealthy(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withShortTimeout)
	c.nodes[0].hasDeadlines.Store(true)
	write := "SET bar " + strings.Repeat("v", minBurstSize)
	client := c.connectClient(write, "SET bar 2")
	last := c.nodes[0].expectCommands(write, "SET bar 2")
	last.sendReplies("+OK")
	time.Sleep(withShortTimeout.AnswerTimeout * 5 / 4)
	last.sendReplies("+OK")
	client.expectReplies("+OK", "+OK")
}

// Beside other loads, a session gets the CPU for one read at a time.
func TestSlowlyReadBurstIsABulkLoad(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	const writeCount = 16
	write := "SET bar " + strings.Repeat("v", 4*minBurstSize/writeCount)
	encoded := string(protocol.EncodePipeline(write))
	for _, isContinuous := range []bool{false, true} {
		client, input := c.connectClient(), strings.Repeat(encoded, writeCount)
		var last receivedCommand
		for range writeCount {
			size := len(encoded)
			if isContinuous { // The input ends within the next command.
				size = min(size+1, len(input))
			}
			_, err := client.connection.Write([]byte(input[:size]))
			require.NoError(t, err)
			input, last = input[size:], c.nodes[0].expectCommands(write)
			time.Sleep(burstPeriod * 5 / 4)
		}
		require.Equal(t, isContinuous, time.Until(last.deadline) > withoutHedging.AnswerTimeout)
		for range writeCount {
			last.sendReplies("+OK")
			client.expectReplies("+OK")
		}
	}
}

func TestOnlyTheFirstWritesOfABurstAreResubmitted(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	s := newSession(c.proxy, nil, 0)
	defer func() { c.proxy.memorySize.Add(-int64(s.memorySize)) }()
	// All keys belong to node 0. Only the second write is in the burst, precedes its detection, and has no successor.
	writes := []string{"SET b urgent", "SET c 1", "SET bar 1", "SET bar " + strings.Repeat("v", minBurstSize), "SET bar 3"}
	s.mutex.Lock()
	for index, input := range [][]string{writes[:1], writes[1:]} {
		s.receivedAt = time.Now().Add(time.Duration(index-1) * 2 * burstPeriod)
		s.executeCommands(new(protocol.Parser), protocol.EncodePipeline(input...))
	}
	s.mutex.Unlock()
	c.nodes[0].expectCommands(writes...).sendReplies("-TRYAGAIN 1", "-TRYAGAIN 2", "-TRYAGAIN 3", "+OK", "-TRYAGAIN 5")
	repeated := c.nodes[0].expectCommands("SET c 1")
	require.Greater(t, time.Until(repeated.deadline), 2*withoutHedging.AnswerTimeout)
	repeated.sendReplies("-TRYAGAIN 6")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitUntil(func() bool { return len(s.calls) == 0 })
	require.Equal(t, string(encodeLines("-TRYAGAIN 1", "-TRYAGAIN 6", "-TRYAGAIN 3", "+OK", "-TRYAGAIN 5")), string(s.output.buffer))
}

func TestExpiryRefusalInABurstIsNotResubmitted(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	s := newSession(c.proxy, nil, 0)
	defer func() { c.proxy.memorySize.Add(-int64(s.memorySize)) }()
	writes := []string{"PERSIST c", "SET bar " + strings.Repeat("v", minBurstSize), "SET bar 3"} // All keys belong to node 0.
	replies := []string{strings.TrimSpace(command.ExpiryRefusal), "+OK", "+OK"}
	s.mutex.Lock()
	s.receivedAt = time.Now()
	s.executeCommands(new(protocol.Parser), protocol.EncodePipeline(writes...))
	s.mutex.Unlock()
	c.nodes[0].expectCommands(writes...).sendReplies(replies...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitUntil(func() bool { return len(s.calls) == 0 })
	require.Equal(t, string(encodeLines(replies...)), string(s.output.buffer))
}
