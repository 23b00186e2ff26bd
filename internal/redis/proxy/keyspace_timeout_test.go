package proxy

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestKeyspaceCommandBehindAnUncertainWriteMeetsAnswerTimeout(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		options := withShortTimeout
		c := startProxy(t, options)
		var clients [4]*testClient // They are staggered, so that one stall of the test does not delay all.
		for index := range clients {
			clients[index] = c.connectClient("INCR bar", "DBSIZE")
			c.nodes[0].expectCommands("INCR bar")
			time.Sleep(options.AnswerTimeout / 10)
		}
		var delays [len(clients)]time.Duration
		var group sync.WaitGroup
		for index, client := range clients {
			group.Go(func() {
				client.expectReplies("-UNCERTAIN") // At most 1/80 of AnswerTimeout remains.
				uncertainAt := time.Now()
				client.expectReplies("-TRYAGAIN")
				delays[index] = time.Since(uncertainAt)
			})
		}
		group.Wait()
		c.nodes[1].discardCommands("DBSIZE")
		require.Less(t, slices.Max(delays[:]), options.AnswerTimeout/2, "DBSIZE got a timeout of its own")
		require.Less(t, slices.Min(delays[:]), options.AnswerTimeout/20, "DBSIZE has no reply after AnswerTimeout")
	})
}

// With the FallbackDelay of startProxy, only a timer that is set to the rest of AnswerTimeout can answer DBSIZE.
func TestSentKeyspaceCommandHasOnlyTheRestOfAnswerTimeout(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c, timeout := startProxy(t, withShortTimeout), withShortTimeout.AnswerTimeout
		client := c.connectClient("INCR bar", "DBSIZE", "INCR foo")
		write, startedAt := c.nodes[0].expectCommands("INCR bar"), time.Now()
		time.Sleep(timeout / 2)
		write.sendReplies("-UNCERTAIN timeout")
		c.nodes[1].expectCommands("DBSIZE")
		client.expectReplies("-UNCERTAIN", "-TRYAGAIN no node answered", "-TRYAGAIN timeout before")
		require.Less(t, time.Since(startedAt), timeout*4/3)
	})
}

func TestWaitsOfSuccessfulKeyspaceCommandsAddUpOnlyForWrites(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		const readCount = 8
		c := startProxy(t, withShortTimeout)
		client := c.connectClient(append(slices.Repeat([]string{"DBSIZE"}, readCount), "INCR bar", "GET bar")...)
		for range readCount {
			read := c.nodes[1].expectCommands("DBSIZE")
			time.Sleep(withShortTimeout.AnswerTimeout / readCount)
			read.sendReplies(":1")
			client.expectReplies(":1")
		}
		c.nodes[0].expectCommands("GET bar").sendReplies("+1")
		client.expectReplies("-TRYAGAIN timeout before", "+1")
	})
}

func TestKeyspaceCommandBehindABulkLoadHasItsOwnTimeout(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		client := c.connectBulkUser("SET bar 0", "SET bar 1", "SET bar 2", "DBSIZE")
		last := c.nodes[0].expectCommands("SET bar 0", "SET bar 1", "SET bar 2")
		for range 3 {
			time.Sleep(withShortTimeout.AnswerTimeout / 3)
			last.sendReplies("+OK")
		}
		c.nodes[1].expectCommands("DBSIZE").sendReplies(":1")
		client.expectReplies("+OK", "+OK", "+OK", ":1")
	})
}

func TestSuccessfulKeyspaceCommandBehindALateWriteDoesNotRestartTheTimeout(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		client := c.connectClient("INCR bar", "DBSIZE", "INCR foo")
		write := c.nodes[0].expectCommands("INCR bar")
		time.Sleep(withShortTimeout.AnswerTimeout * 3 / 4)
		write.sendReplies("-UNCERTAIN timeout")
		c.nodes[1].expectCommands("DBSIZE").sendReplies(":0")
		client.expectReplies("-UNCERTAIN", ":0", "-TRYAGAIN timeout before")
	})
}
