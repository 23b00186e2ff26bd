package proxy

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestLateReadsAreAnsweredTogetherByTheOtherCopy(t *testing.T) {
	c := startProxy(t, withHedging)
	client := c.connectClient("GET bar", "GET bar")
	c.nodes[0].expectCommands("GET bar", "GET bar").sendReplies("+new")
	c.nodes[1].expectCommands("GET bar", "GET bar").sendReplies("+old", "+old")
	client.expectReplies("+old", "+old")
}

func TestWriteWaitsForAHedgedReadAndIsNotHedged(t *testing.T) {
	c := startProxy(t, withHedging)
	client := c.connectClient("GET bar", "INCR bar", "GET bar", "INCR bar")
	c.nodes[0].expectCommands("GET bar")
	hedge := c.nodes[1].expectCommands("GET bar")
	c.expectNoCommand()
	hedge.sendReplies("+0")
	ordered := c.nodes[0].expectCommands("INCR bar", "GET bar", "INCR bar")
	c.expectNoCommand()
	ordered.sendReplies(":1", "+1", "-TRYAGAIN")
	client.expectReplies("+0", ":1", "+1", "-TRYAGAIN")
}

func TestReadWaitsForAnEarlierReadOfItsSlot(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("GET bar")
	first := c.nodes[0].expectCommands("GET bar")
	client.sendCommands("GET foo", "GET bar")
	c.nodes[1].expectCommands("GET foo").sendReplies("+other")
	c.expectNoCommand()
	first.sendReplies("+1")
	c.nodes[0].expectCommands("GET bar").sendReplies("+2")
	client.expectReplies("+1", "+other", "+2")
}

func TestUncertainWriteIsNeitherResentNorOvertaken(t *testing.T) {
	t.Run("lost connection", func(t *testing.T) {
		checkUncertainWrite(t, func(write receivedCommand) { require.NoError(t, write.connection.Close()) })
	})
	t.Run("reply of the node", func(t *testing.T) {
		checkUncertainWrite(t, func(write receivedCommand) { write.sendReplies("-UNCERTAIN timeout") })
	})
}

func checkUncertainWrite(t *testing.T, endWrite func(receivedCommand)) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("INCR foo", "SET bar 1")
	earlier := c.nodes[1].expectCommands("INCR foo")
	lost := c.nodes[0].expectCommands("SET bar 1")
	c.nodes[0].routes.Store(new(`{"site":"a"}`))
	c.waitUntilSelected(1)
	client.sendCommands("SET bar 2", "INCR foo")
	c.expectNoCommand()
	endWrite(lost)
	c.nodes[1].expectCommands("INCR foo")
	earlier.sendReplies(":1", ":2")
	client.expectReplies(":1", "-UNCERTAIN", "-TRYAGAIN the write could overtake", ":2")

	client.sendCommands("GET bar")
	c.nodes[1].expectCommands("GET bar").sendReplies("+0")
	client.expectReplies("+0")
	client.sendCommands("SET bar 3")
	c.nodes[1].expectCommands("SET bar 3").sendReplies("+OK")
	client.expectReplies("+OK")
}

// waitUntilSelected waits until writes of slot 0 go to the node with nodeIndex.
func (c *testCluster) waitUntilSelected(nodeIndex int) {
	require.Eventually(c.t, func() bool {
		return c.proxy.router.SelectOrderedNode(0, nil).GetAddress() == c.nodes[nodeIndex].listener.Addr().String()
	}, testTimeout, time.Millisecond)
}

func TestSilentNodesCauseTimeouts(t *testing.T) {
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, newOptions(time.Second, time.Second))
		client := c.connectClient("INCR bar", "GET bar")
		c.nodes[0].expectCommands("INCR bar", "GET bar")
		client.expectReplies("-UNCERTAIN", "-TRYAGAIN")
	})
}

func TestUnsentWritesGoToTheNextNodeInOrder(t *testing.T) {
	c := startProxy(t, withoutHedging)
	require.NoError(t, c.nodes[0].listener.Close())
	require.NoError(t, c.nodes[1].listener.Close())
	client := c.connectClient("SET bar 1", "SET bar 2", "GET bar")
	for _, text := range []string{"SET bar 1", "SET bar 2", "GET bar"} {
		c.nodes[2].expectCommands(text).sendReplies("+" + text)
		client.expectReplies("+" + text)
	}
}

func TestRefusedReadFallsBackToTheNextSite(t *testing.T) {
	for _, reply := range []string{"+value", "-CLUSTERDOWN last"} {
		c := startProxy(t, withoutHedging)
		client := c.connectClient("GET bar")
		c.nodes[0].expectCommands("GET bar").sendReplies("-CLUSTERDOWN first")
		require.NoError(t, c.nodes[1].expectCommands("GET bar").connection.Close())
		c.nodes[2].expectCommands("GET bar").sendReplies(reply)
		client.expectReplies(reply)
	}
}

func TestProxyFollowsRoutesAndHealth(t *testing.T) {
	c := startProxy(t, withoutHedging)
	for _, step := range []struct {
		canServe      bool
		expectedIndex int
	}{{true, 1}, {false, 2}, {true, 1}} {
		routes := fmt.Sprintf(`{"site":"a","can_serve":%t,"intervals":[{"addresses":[%q]}]}`, step.canServe, c.nodes[1].listener.Addr())
		c.nodes[0].routes.Store(&routes)
		c.nodes[1].routes.Store(&routes)
		c.waitUntilSelected(step.expectedIndex)
		client := c.connectClient("INCR bar")
		c.nodes[step.expectedIndex].expectCommands("INCR bar").sendReplies(":1")
		client.expectReplies(":1")
	}
}

func TestRequestsThatWaitToDialTakeAnIdleLink(t *testing.T) {
	c := startProxy(t, withoutHedging)
	first := c.connectClient("SET bar 0")
	established := c.nodes[0].expectCommands("SET bar 0")
	exhaustDialSlots(c.proxy.router.SelectOrderedNode(0, nil))
	for _, commands := range [][]string{{"SET bar 1", "SET bar 2"}, {"SET bar 3", "GET bar"}} {
		second := c.connectClient(commands...)
		c.expectNoCommand()
		established.sendReplies("+last")
		first.expectReplies("+last")
		require.Same(t, established.connection, c.nodes[0].expectCommands(commands...).connection)
		established.sendReplies("+last")
		first = second
	}
	established.sendReplies("+last")
	first.expectReplies("+last", "+last")
}

func TestCommandIsSplitBySlot(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("MGET foo bar {foo}2", "DEL foo bar")
	c.nodes[0].expectCommands("MGET bar").sendReplies("*1", "$-1")
	c.nodes[1].expectCommands("MGET foo {foo}2").sendReplies("*2", "$1", "x", "$1", "y")
	c.nodes[0].expectCommands("DEL bar").sendReplies("-TRYAGAIN")
	c.nodes[1].expectCommands("DEL foo").sendReplies(":1")
	client.expectReplies("*3 $1 x $-1 $1 y", "-UNCERTAIN")
}

func TestTransactionUsesTheConnectionOfItsWatch(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("WATCH bar")
	watch := c.nodes[0].expectCommands("WATCH bar")
	watch.sendReplies("+OK")
	client.expectReplies("+OK")
	other := c.connectClient("MULTI", "INCR bar", "EXEC")
	unwatched := c.nodes[0].expectCommands("MULTI", "INCR bar", "EXEC")
	require.NotSame(t, watch.connection, unwatched.connection)
	client.sendCommands("MULTI", "GET bar", "EXEC")
	require.Same(t, watch.connection, c.nodes[0].expectCommands("MULTI", "GET bar", "EXEC", "UNWATCH").connection)
	watch.sendReplies("+OK", "+QUEUED", "*-1", "+OK")
	client.expectReplies("+OK", "+QUEUED", "*-1")
	unwatched.sendReplies("+OK", "-NOPERM key", "-EXECABORT")
	other.expectReplies("+OK", "+QUEUED", "-EXECABORT Transaction discarded because of: NOPERM key")
}

func TestLostOrInvalidWatchFailsTheTransaction(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("WATCH bar", "GET bar")
	watch := c.nodes[0].expectCommands("WATCH bar", "GET bar")
	watch.sendReplies("+OK")
	require.NoError(t, watch.connection.Close())
	c.nodes[1].expectCommands("GET bar").sendReplies("+value")
	client.expectReplies("+OK", "+value")
	client.sendCommands("MULTI", "INCR bar", "EXEC", "WATCH", "MULTI", "INCR bar", "EXEC", "MULTI", "INCR bar", "SCAN 0", "EXEC")
	client.expectReplies("+OK", "+QUEUED", "*-1", "-ERR wrong number", "+OK", "+QUEUED", "*-1", "+OK", "+QUEUED", "-ERR", "-EXECABORT")
}

func TestCommandsThatTheProxyAnswers(t *testing.T) {
	client := startProxy(t, withoutHedging).connectClient("CLUSTER SLOTS", "LPUSH", "EXEC", "CLIENT CACHING YES", "GET bar",
		"CLIENT CACHING YES", "MULTI", "GET bar", "EXEC", "MULTI", "RESET", "DISCARD", "CLIENT GETNAME", "QUIT", "INCR bar")
	client.expectReplies("-ERR This instance", "-ERR unknown command", "-ERR EXEC without", "-ERR client-side", "-ERR client-side",
		"-ERR client-side", "+OK", "+QUEUED", "-EXECABORT", "+OK", "+RESET", "-ERR DISCARD without", "$-1", "+OK")
}

func TestEveryReadFollowsAClockBound(t *testing.T) {
	c := startProxy(t, withoutHedging)
	for _, commands := range [][]string{{"GET bar"}, {"SET bar 1", "GET {bar}2"}, {"WATCH bar"}} {
		client := c.connectClient(commands...)
		last := c.nodes[0].expectCommands(commands...)
		require.True(t, last.followsClockBound, commands)
		for range commands {
			last.sendReplies("+OK")
			client.expectReplies("+OK")
		}
		client.sendCommands("UNWATCH")
	}
	c.nodes[0].expectCommands("UNWATCH").sendReplies("+OK")
}

func TestWaitingReadDelaysNoReadOfAnotherConnection(t *testing.T) {
	c := startProxy(t, withoutHedging)
	waitingClient := c.connectClient("GET bar")
	waiting := c.nodes[0].expectCommands("GET bar")
	other := c.connectClient("GET {bar}2")
	c.nodes[0].expectCommands("GET {bar}2").sendReplies("+2")
	other.expectReplies("+2")
	waiting.sendReplies("+1")
	waitingClient.expectReplies("+1")
}

func TestLowPriorityStaysWithItsClient(t *testing.T) {
	c := startProxy(t, withoutHedging)
	bulk := c.connectClient("CLIENT PRIORITY LOW")
	lowLink := c.nodes[1].expectCommands("CLIENT PRIORITY LOW")
	require.Equal(t, "LOW", lowLink.priority, "the command changed a shared link")
	lowLink.sendReplies("+OK")
	bulk.expectReplies("+OK")
	for _, client := range []*testClient{c.connectClient(), bulk} {
		client.sendCommands("SET foo 1")
		write := c.nodes[1].expectCommands("SET foo 1")
		require.Equal(t, client == bulk, write.priority == "LOW")
		write.sendReplies("+OK")
		client.expectReplies("+OK")
	}
}

func TestHighPriorityClientUsesNodesOfBothReleases(t *testing.T) {
	c := startProxy(t, withoutHedging)
	c.nodes[0].lacksHighPriority.Store(true)
	client := c.connectClient("CLIENT PRIORITY HIGH")
	c.nodes[1].expectCommands("CLIENT PRIORITY HIGH").sendReplies("+OK")
	client.expectReplies("+OK")
	for index, text := range []string{"SET bar 1", "SET foo 1"} {
		client.sendCommands(text)
		write := c.nodes[index].expectCommands(text)
		require.Equal(t, index == 1, write.priority == "HIGH")
		write.sendReplies("+OK")
		client.expectReplies("+OK")
	}
}

func TestReadBehindAWriteOfAnotherKeyGoesToTheNextNode(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("SET bar 1", "GET bar", "GET {bar}2")
	require.NoError(t, c.nodes[0].expectCommands("SET bar 1", "GET bar", "GET {bar}2").connection.Close())
	c.nodes[1].expectCommands("GET {bar}2").sendReplies("+value")
	client.expectReplies("-UNCERTAIN", "-TRYAGAIN", "+value")
}

func TestStoppingProxyAnswersTheCommandsThatItHasRead(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("GET bar", "INCR bar", "INCR bar")
	read := c.nodes[0].expectCommands("GET bar")
	c.stop()
	c.expectNoCommand()
	read.sendReplies("+0")
	c.nodes[0].expectCommands("INCR bar", "INCR bar").sendReplies(":1", ":2")
	client.expectReplies("+0", ":1", ":2")
}

func TestClientCommandsAffectNeitherAWatchNorOtherConnections(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("CLIENT KILL ID 1", "WATCH bar", "CLIENT PRIORITY LOW", "MULTI", "INCR bar", "EXEC")
	c.nodes[0].expectCommands("WATCH bar").sendReplies("+OK")
	c.nodes[1].expectCommands("CLIENT PRIORITY LOW").sendReplies("+OK")
	c.nodes[0].expectCommands("MULTI", "INCR bar", "EXEC", "UNWATCH").sendReplies("+OK", "+QUEUED", "*1", ":1", "+OK")
	client.expectReplies("-ERR CLIENT KILL", "+OK", "+OK", "+OK", "+QUEUED", "*1 :1")
}

func TestHealthChecksOutliveTheirUser(t *testing.T) {
	c := startProxy(t, withoutHedging)
	// Only one query belongs to the survey of the sites, so the probe has connected without a user.
	require.Eventually(t, func() bool { return c.nodes[0].routesQueryCount.Load() > 1 }, testTimeout, time.Millisecond)
	for _, userName := range []string{"app", "support"} {
		text := "AUTH " + userName + " secret"
		client := c.connectClient(text)
		c.nodes[1].expectCommands(text).sendReplies("+OK")
		client.expectReplies("+OK")
		c.proxy.reader.OpenConnections(t.Context(), routing.Identity{UserName: userName, Password: "secret"}) // No later login has this user.
	}
	c.nodes[0].removedUser.Store(new("support"))
	c.nodes[0].waitForRejectedProbe()
	c.nodes[0].routes.Store(new(`{"site":"a"}`))
	c.waitUntilSelected(1)

	// A node that does not know the user stays unavailable.
	c.nodes[0].removedUser.Store(new("app"))
	c.nodes[0].waitForRejectedProbe()
	time.Sleep(30 * time.Millisecond)
	require.Equal(t, c.nodes[1].listener.Addr().String(), c.proxy.router.SelectOrderedNode(0, nil).GetAddress())
}

func TestTransactionsAndPartialBatchesCountTowardsTheMemoryLimit(t *testing.T) {
	c := startProxy(t, withoutHedging)
	value := strings.Repeat("v", 2*minSessionMemory/3)
	writer := c.connectClient("MULTI", "SET bar "+value)
	writer.expectReplies("+OK", "+QUEUED")
	c.proxy.memorySize.Add(maxTotalMemory)
	writer.sendCommands("SET bar "+value, "EXEC")
	writer.expectReplies("-TRYAGAIN", "-EXECABORT")
	c.proxy.memorySize.Add(-maxTotalMemory)
	require.Eventually(t, func() bool { return c.proxy.memorySize.Load() == 0 }, testTimeout, time.Millisecond)

	reader := c.connectClient("GET bar", "GET bar")
	batch := c.nodes[0].expectCommands("GET bar", "GET bar")
	batch.sendReplies(fmt.Sprint("$", len(value)), value)
	require.Eventually(t, func() bool { return c.proxy.memorySize.Load() > int64(len(value)) }, testTimeout, time.Millisecond)
	batch.sendReplies("+last")
	reader.expectReplies("$", "+last")
}

func TestRefusedTransactionWithWatchIsAborted(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("SET bar 1", "WATCH bar", "MULTI", "INCR bar", "EXEC")
	c.nodes[0].expectCommands("SET bar 1").sendReplies("-UNCERTAIN timeout")
	c.nodes[0].expectCommands("WATCH bar", "UNWATCH").sendReplies("+OK", "+OK")
	client.expectReplies("-UNCERTAIN", "+OK", "+OK", "+QUEUED", "-EXECABORT Transaction discarded because of: TRYAGAIN")
}

func TestOnlyALibraryThatPipelinesWritesGetsPipelinedRefusals(t *testing.T) {
	c := startProxy(t, withoutHedging)
	library := c.connectClient("CLIENT SETINFO LIB-NAME go-redis", "SET bar 1")
	c.nodes[0].expectCommands("SET bar 1").sendReplies("-TRYAGAIN x")
	library.expectReplies("+OK", "-TRYAGAIN x")
	for client, expected := range map[*testClient]string{library: "-TRYAGAIN_PIPELINED x", c.connectClient(): "-TRYAGAIN x"} {
		client.sendCommands("SET bar 1", "SET bar 2")
		c.nodes[0].expectCommands("SET bar 1", "SET bar 2").sendReplies("-TRYAGAIN x", "+OK")
		client.expectReplies(expected, "+OK")
	}
}

func TestRefusalForbidsAResendOfAnyInputBehindIt(t *testing.T) {
	c := startProxy(t, withoutHedging)
	incomplete := []byte("*3\r\n$3\r\nSET\r\n")
	for _, testCase := range []struct {
		refused    string
		laterInput []byte
	}{
		{"SET bar 1", incomplete},
		{"SET bar 1", protocol.EncodePipeline("DBSIZE")},
		{"GET bar", incomplete},
	} {
		library := c.connectClient("CLIENT SETINFO LIB-NAME go-redis")
		library.expectReplies("+OK")
		_, err := library.connection.Write(append(protocol.EncodePipeline(testCase.refused), testCase.laterInput...))
		require.NoError(t, err)
		for _, n := range c.nodes {
			if n.expectCommands(testCase.refused).sendReplies("-TRYAGAIN x"); testCase.refused != "GET bar" {
				break
			}
		}
		library.expectReplies("-TRYAGAIN_PIPELINED x")
		if !bytes.Equal(testCase.laterInput, incomplete) {
			c.nodes[1].expectCommands("DBSIZE").sendReplies(":0")
			library.expectReplies(":0")
		}
	}
}

func TestKeyspaceCommandsFollowTheWritesOfTheirPipeline(t *testing.T) {
	c := startProxy(t, withoutHedging)
	for _, text := range []string{"SCAN 0", "DBSIZE"} {
		client := c.connectClient("SET bar 1", text)
		write := c.nodes[0].expectCommands("SET bar 1")
		c.expectNoCommand()
		write.sendReplies("+OK")
		c.nodes[1].expectCommands(text).sendReplies(":1")
		client.expectReplies("+OK", ":1")
	}
}

func TestExecWithArgumentsEndsTheTransaction(t *testing.T) {
	startProxy(t, withoutHedging).connectClient("MULTI", "EXEC x", "DISCARD").expectReplies("+OK", "-EXECABORT", "-ERR DISCARD without")
}

func TestReplyThatWaitsForAnEarlierOneOutlastsTheBufferOfItsLink(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("GET foo", "GET bar", "GET c")
	blocker := c.nodes[1].expectCommands("GET foo")
	later := c.nodes[0].expectCommands("GET bar", "GET c")
	for _, value := range []string{"1", "2"} {
		later.sendReplies("+" + strings.Repeat(value, 100))
		c.expectNoCommand()
	}
	blocker.sendReplies("+foo")
	client.expectReplies("+foo", "+"+strings.Repeat("1", 100), "+"+strings.Repeat("2", 100))
}

func TestStoppingProxyAnswersAWholeSegment(t *testing.T) {
	c := startProxy(t, withoutHedging)
	write := "SET bar " + strings.Repeat("v", readBufferSize/2)
	client := c.connectClient("GET bar", write)
	read := c.nodes[0].expectCommands("GET bar")
	c.stop()
	c.expectNoCommand()
	read.sendReplies("+0")
	client.expectReplies("+0")
	c.nodes[0].expectCommands(write).sendReplies("+OK")
	client.expectReplies("+OK")
}

func TestRefusalOfKeylessCommandBeforeAWriteForbidsAResend(t *testing.T) {
	c := startProxy(t, withoutHedging)
	library := c.connectClient("CLIENT SETINFO LIB-NAME go-redis", "PING", "INCR foo")
	for remainingCount := len(c.nodes) + 1; remainingCount > 0; remainingCount-- {
		var received receivedCommand
		select {
		case received = <-c.nodes[0].commands:
		case received = <-c.nodes[1].commands:
		case received = <-c.nodes[2].commands:
		}
		received.sendReplies(map[string]string{"PING": "-LOADING x", "INCR foo": ":1"}[received.text])
	}
	library.expectReplies("+OK", "-LOADING_PIPELINED x", ":1")
}
