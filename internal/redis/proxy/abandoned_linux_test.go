package proxy

import (
	"strings"
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func TestWriteThatWaitedForTheWindowIsNotSentAfterItsClientHasClosed(t *testing.T) {
	for name, isClosed := range map[string]bool{"closed": true, "open": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stalltest.Run(t, func(t testing.TB) {
				c := startProxy(t, withShortTimeout)
				c.nodes[0].hasDeadlines.Store(true)
				// The second write fills the window.
				first, second := "SET bar 1", "MSET"+strings.Repeat(" bar "+strings.Repeat("v", resp.MinBulkWindowSize/2), 3)
				client := c.connectBulkUser(first, second, "SET foo active")
				held := c.nodes[0].expectCommands(first, second)
				held.sendReplies("+OK")
				client.expectReplies("+OK")
				time.Sleep(withShortTimeout.AnswerTimeout * 9 / 8)
				if isClosed {
					_ = client.connection.Close()
				}
				if held.sendReplies("+OK"); isClosed {
					time.Sleep(time.Second)
					c.expectNoCommand()
					return
				}
				c.nodes[1].expectCommands("SET foo active").sendReplies("+OK")
				client.expectReplies("+OK", "+OK")
			})
		})
	}
}

func TestWriteThatWaitedForItsSlotIsNotSentAfterItsClientHasClosed(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		c.nodes[0].hasDeadlines.Store(true)
		first, other := "SET bar 1", "SET c 1"
		// WATCH waits, because it needs a link of its own.
		client := c.connectBulkUser(first, first, other, "WATCH bar", "SET foo active")
		held := c.nodes[0].expectCommands(first, first, other)
		held.sendReplies("+OK")
		client.expectReplies("+OK")
		time.Sleep(withShortTimeout.AnswerTimeout * 5 / 4)
		_ = client.connection.Close()
		held.sendReplies("+OK")
		c.nodes[0].expectCommands("WATCH bar", "UNWATCH").sendReplies("+OK", "+OK") // The session has ended its input.
		c.expectNoCommand()
		held.sendReplies("+OK")
	})
}
