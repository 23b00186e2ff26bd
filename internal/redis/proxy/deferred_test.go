package proxy

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

// serveCommands makes every node answer with the results of getReply until the test ends.
func (c *testCluster) serveCommands(getReply func(text string) []byte) {
	for _, n := range c.nodes {
		go func() {
			for {
				select {
				case received := <-n.commands:
					_, _ = received.connection.Write(getReply(received.text))
				case <-c.t.Context().Done():
					return
				}
			}
		}()
	}
}

// startProxyWithoutMemory limits each session to minSessionMemory.
func startProxyWithoutMemory(t *testing.T) *testCluster {
	c := startProxy(t, withoutHedging)
	c.proxy.memorySize.Add(maxTotalMemory + 1)
	t.Cleanup(func() { c.proxy.memorySize.Add(-maxTotalMemory - 1) })
	return c
}

func encodeLargeReply(prefix string) []byte {
	return command.AppendBulk(nil, prefix+strings.Repeat(" ", 100000-len(prefix)))
}

func TestDeferredReadsKeepTheirOrderAndTheMemoryLimit(t *testing.T) {
	t.Parallel()
	c := startProxyWithoutMemory(t)
	var version atomic.Int32
	c.serveCommands(func(text string) []byte {
		if text == "INCR bar" {
			return command.AppendInteger(nil, int64(version.Add(1)))
		}
		return encodeLargeReply(fmt.Sprint(text, "=", version.Load()))
	})
	var commands, expected []string
	for index := range 100 {
		commands = append(commands, fmt.Sprint("GET {bar}", index), fmt.Sprint("GET ", index))
		expected = append(expected, fmt.Sprintf("$100000 GET {bar}%d=0", index), fmt.Sprintf("$100000 GET %d=", index))
	}
	commands, expected = append(commands, "INCR bar"), append(expected, ":1")
	client := c.connectClient(commands...)
	time.Sleep(100 * time.Millisecond) // The replies fill the socket.
	for _, prefix := range expected {
		require.Less(t, c.proxy.memorySize.Load(), int64(maxTotalMemory+5*minSessionMemory))
		client.expectReplies(prefix)
	}
}

func TestOneFailureAnswersAllDeferredReads(t *testing.T) {
	t.Parallel()
	c := startProxyWithoutMemory(t)
	commands := []string{"GET {bar}1", "GET {bar}2", "GET {bar}3", "GET {bar}4"}
	client := c.connectClient(commands...)
	value := strings.Repeat("v", 2*minSessionMemory)
	last := c.nodes[0].expectCommands(commands...)
	for range commands {
		last.sendReplies(fmt.Sprint("$", len(value)), value)
	}
	client.expectReplies("$")
	for _, n := range c.nodes {
		n.expectCommands(commands[1]).sendReplies("-TRYAGAIN timeout")
	}
	client.expectReplies("-TRYAGAIN timeout", "-TRYAGAIN", "-TRYAGAIN")
	client.sendCommands("SET bar 1")
	c.nodes[0].expectCommands("SET bar 1").sendReplies("+OK")
	client.expectReplies("+OK")
}

func TestSplitReadAboveTheMemoryLimitIsRefused(t *testing.T) {
	t.Parallel()
	c := startProxyWithoutMemory(t)
	c.serveCommands(func(text string) []byte { return append([]byte("*1\r\n"), encodeLargeReply(text)...) })
	c.connectClient("MGET a b c d e f g h i j k l m n o p q r s t").expectReplies("-TRYAGAIN")
}

// exceedMemoryBehindAWrite returns a client whose next reply is that of GET {bar}2, which did not fit.
func (c *testCluster) exceedMemoryBehindAWrite(laterCommand string) *testClient {
	commands, value := []string{"SET bar 1", "GET {bar}1", "GET {bar}2", laterCommand}, strings.Repeat("v", 2*minSessionMemory)
	client := c.connectClient(append([]string{"GET foo"}, commands...)...)
	blocker := c.nodes[1].expectCommands("GET foo") // The later replies wait for it.
	c.nodes[0].expectCommands(commands...).sendReplies("+OK", fmt.Sprint("$", len(value)), value, fmt.Sprint("$", len(value)), value, "+OK")
	pool := c.proxy.getLinkPool(c.proxy.router.SelectOrderedNode(0, nil))
	require.Eventually(c.t, func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return len(pool.idle) > 0
	}, testTimeout, time.Millisecond)
	blocker.sendReplies("+foo")
	client.expectReplies("+foo", "+OK", "$")
	return client
}

func TestLargeReadsBehindAWriteOfTheirSlotSucceed(t *testing.T) {
	t.Parallel()
	c := startProxyWithoutMemory(t)
	client := c.exceedMemoryBehindAWrite("GET {bar}3")
	client.sendCommands("SET bar 2")
	for _, text := range []string{"GET {bar}2", "GET {bar}3", "SET bar 2"} {
		received := c.nodes[0].expectCommands(text)
		c.expectNoCommand()
		received.sendReplies("+" + text)
		client.expectReplies("+" + text)
	}
}

func TestLargeReadsBetweenWritesOfTheirSlotSucceed(t *testing.T) {
	t.Parallel()
	client := startProxyWithoutMemory(t).exceedMemoryBehindAWrite("SET {bar}2 new")
	reply, err := client.reader.ReadEncodedReply()
	require.NoError(t, err)
	client.expectReplies("+OK")
	if protocol.IsErrorReply(reply) {
		require.Equal(t, string(command.EncodeTryAgain(discardReason)), string(reply))
	}
	assert.False(knownissue.ExpectFailure(t, "proxy-discards-large-replies"), protocol.IsErrorReply(reply))
}

func TestReadsBehindASlowTransferOfLargeRepliesWaitForIt(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, newOptions(withShortTimeout.AnswerTimeout, withShortTimeout.AnswerTimeout))
		const readCount = 20
		commands := append(slices.Repeat([]string{"GET bar"}, readCount), "GET b")
		client := c.connectClient(commands...)
		slow := c.nodes[0].expectCommands(commands...)
		forwardedAt := time.Now()
		for _, text := range commands {
			_, err := slow.connection.Write(encodeLargeReply(text))
			require.NoError(t, err)
			time.Sleep(withShortTimeout.AnswerTimeout / (readCount - 3))
		}
		transferredAt := time.Now()
		c.expectNoCommand()
		client.expectReplies(append(slices.Repeat([]string{"$100000 GET bar "}, readCount), "$100000 GET b ")...)
		require.Less(t, time.Since(transferredAt), withShortTimeout.AnswerTimeout, "only the transfer may exceed the timeout")
		assert.Less(knownissue.ExpectFailure(t, "proxy-large-reads-exceed-answer-timeout"), time.Since(forwardedAt), withShortTimeout.AnswerTimeout)
	})
}
