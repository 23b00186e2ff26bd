package proxy

import (
	"testing"
	"time"
)

func TestLongWaitForAReadCountsTowardTheTimeoutOfALaterWrite(t *testing.T) {
	t.Parallel()
	for read, nodeIndex := range map[string]int{"EXISTS bar": 0, "DBSIZE": 1} {
		t.Run(read, func(t *testing.T) {
			t.Parallel()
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
	}
}
