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

// After an error, redis-py would return the connection to its pool without EXEC or UNWATCH.
func TestFailedWatchDoesNotFailLaterTransaction(t *testing.T) {
	c := startProxy(t, withoutHedging)
	client := c.connectClient("WATCH bar")
	require.NoError(t, c.nodes[0].expectCommands("WATCH bar").connection.Close())
	client.expectReplies("+OK")
	client.sendCommands("MULTI", "INCR bar", "EXEC", "MULTI", "INCR foo", "EXEC")
	c.nodes[1].expectCommands("MULTI", "INCR foo", "EXEC").sendReplies("+OK", "+QUEUED", "*1", ":1")
	client.expectReplies("+OK", "+QUEUED", "*-1", "+OK", "+QUEUED", "*1 :1")
}
