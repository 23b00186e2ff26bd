package proxy

import (
	"strings"
	"testing"
	"time"
)

func TestWriteThatWaitedForTheWindowIsNotSentAfterItsClientHasClosed(t *testing.T) {
	for name, isClosed := range map[string]bool{"closed": true, "open": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startProxy(t, withShortTimeout)
			c.nodes[0].hasDeadlines.Store(true)
			// The first write starts a bulk load, and the second fills its window.
			first, second := "SET bar "+strings.Repeat("v", minBurstSize), "MSET"+strings.Repeat(" bar "+strings.Repeat("v", minWriteWindow/2), 3)
			client := c.connectClient(first, second, "SET foo active")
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
	}
}

func TestWriteThatWaitedForItsSlotIsNotSentAfterItsClientHasClosed(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withShortTimeout)
	c.nodes[0].hasDeadlines.Store(true)
	first, other := "SET bar "+strings.Repeat("v", minBurstSize), "SET c "+strings.Repeat("v", minBurstSize)
	// The write of c stays unanswered, so the bulk load continues. WATCH waits, because it needs a link of its own.
	client := c.connectClient(first, first, other, "WATCH bar", "SET foo active")
	held := c.nodes[0].expectCommands(first, first, other)
	held.sendReplies("+OK")
	client.expectReplies("+OK")
	time.Sleep(withShortTimeout.AnswerTimeout * 5 / 4)
	_ = client.connection.Close()
	held.sendReplies("+OK")
	c.nodes[0].expectCommands("WATCH bar", "UNWATCH").sendReplies("+OK", "+OK") // The session has ended its input.
	c.expectNoCommand()
	held.sendReplies("+OK")
}
