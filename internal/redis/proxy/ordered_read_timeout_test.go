package proxy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

// TestReadsBehindASlowTransferOfLargeRepliesWaitForIt is the control, without the writes.
func TestRequestsBehindAWriteDoNotTimeOutDuringLargeTransfer(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		c.nodes[0].hasDeadlines.Store(true)
		const readCount = 20
		reads := slices.Repeat([]string{"GET {bar}large"}, readCount)
		commands := slices.Concat([]string{"SET bar 1"}, reads, []string{"SET bar 2"})
		client := c.connectClient(commands...)
		received := c.nodes[0].expectCommands(commands...)
		received.sendReplies("+OK")
		client.expectReplies("+OK")
		for index, text := range reads {
			time.Sleep(withShortTimeout.AnswerTimeout / (readCount - 4))
			reply := encodeLargeReply(text)
			if index == readCount-1 {
				reply = append(reply, encodeLines("+OK")...)
			}
			_, err := received.connection.Write(reply)
			require.NoError(t, err)
		}
		client.expectReplies(append(slices.Repeat([]string{"$"}, readCount), "+OK")...)
	})
}

func TestWriteDoesNotWaitBehindTheRepliesOfExpiredReads(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		c.nodes[0].hasDeadlines.Store(true)
		client := c.connectClient("SET bar 1", "GET bar", "GET bar")
		slow := c.nodes[0].expectCommands("SET bar 1", "GET bar", "GET bar")
		slow.sendReplies("+OK")
		time.Sleep(withShortTimeout.AnswerTimeout / 2)
		slow.sendReplies("+1") // This progress keeps the link open beyond the timeout of the last read.
		client.expectReplies("+OK", "+1", "-TRYAGAIN")
		client.sendCommands("SET bar 2")
		next := c.nodes[0].expectCommands("SET bar 2")
		require.NotSame(t, slow.connection, next.connection)
		next.sendReplies("+OK")
		client.expectReplies("+OK")
		slow.sendReplies("+1")
	})
}
