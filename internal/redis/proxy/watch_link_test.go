package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// redis-py sends no UNWATCH after a failed WATCH.
func TestWatchReplacesAFailedLinkAndKeepsTheTransactionFailed(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("WATCH bar", "GET bar")
	watch := c.nodes[0].expectCommands("WATCH bar", "GET bar")
	watch.sendReplies("+OK")
	require.NoError(t, watch.connection.Close())
	c.nodes[1].expectCommands("GET bar").sendReplies("+value")
	client.expectReplies("+OK", "+value")
	client.sendCommands("WATCH foo")
	c.nodes[1].expectCommands("WATCH foo").sendReplies("+OK")
	client.expectReplies("+OK")
	client.sendCommands("MULTI", "INCR foo", "EXEC")
	client.expectReplies("+OK", "+QUEUED", "*-1")
	c.nodes[1].expectCommands("UNWATCH").sendReplies("+OK")
}
