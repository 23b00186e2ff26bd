package proxy

import (
	"testing"

	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

// The node answers the CLIENT DEADLINE ahead of the first write, and closes the connection.
func TestWritesOfARemovedUserGetNoAuth(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		for _, commands := range [][]string{{"SET bar 2", "SET bar 3"}, {"MULTI", "SET bar 2", "EXEC"}} {
			c := startProxy(t, withShortTimeout)
			c.nodes[0].hasDeadlines.Store(true)
			client := c.connectClient("HELLO 2 AUTH app secret", "SET bar 1")
			c.nodes[0].expectCommands("SET bar 1").sendReplies("+OK")
			client.expectReplies("*0", "+OK")
			c.nodes[0].removedUser.Store(new("app"))
			if client.sendCommands(commands...); commands[0] == "MULTI" {
				client.expectReplies("+OK", "+QUEUED", "-NOAUTH")
			} else {
				client.expectReplies("-NOAUTH", "-NOAUTH")
			}
		}
	})
}

func TestLoginThatTheSiteCannotCheckUsesAFallbackSite(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	for _, n := range c.nodes[:2] {
		n.isLoginRefused.Store(true)
	}
	client := c.connectClient("HELLO 2 AUTH app secret", "SET bar 1")
	c.nodes[2].expectCommands("SET bar 1").sendReplies("+OK")
	client.sendCommands("GET foo")
	c.nodes[2].expectCommands("GET foo").sendReplies("+1")
	client.expectReplies("*0", "+OK", "+1")
}
