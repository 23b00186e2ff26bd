package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

// A link stays in session.links after its requests have timed out, so it can outlast an AUTH.
func TestLinkOfPreviousIdentityTakesNoRequest(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	s := newSession(c.proxy, c.openSocket(), 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.selectOrderedNode(0, nil)
	defer s.getLink(target).close()
	s.identity.UserName = "app"
	next := s.getLink(target)
	defer next.close()
	require.Equal(t, s.identity, next.identity)
}

// The link of the new identity is another connection, whose node does not order it behind the first.
func TestChangeOfIdentityKeepsTheOrderOfWrites(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	client := c.connectClient("SET bar 1", "HELLO 3", "SET bar 2")
	first := c.nodes[0].expectCommands("SET bar 1")
	c.expectNoCommand()
	first.sendReplies("+OK")
	second := c.nodes[0].expectCommands("SET bar 2")
	require.NotSame(t, first.connection, second.connection)
	second.sendReplies("+OK")
	client.expectReplies("+OK", "*0", "+OK")
}

func TestWriteOnReplacedLinkIsPastItsDeadline(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		c := startProxy(t, withShortTimeout)
		c.nodes[0].hasDeadlines.Store(true)
		client := c.connectClient("SET bar 0", "SET bar 1")
		expired := c.nodes[0].expectCommands("SET bar 0", "SET bar 1")
		time.Sleep(withShortTimeout.AnswerTimeout / 2)
		expired.sendReplies("+OK") // This progress keeps the link open beyond the timeout of the second write.
		client.expectReplies("+OK", "-UNCERTAIN")
		require.Less(t, expired.deadline, time.Now())
		client.sendCommands("HELLO 3", "SET bar 2")
		next := c.nodes[0].expectCommands("SET bar 2")
		require.NotSame(t, expired.connection, next.connection)
		next.sendReplies("+OK")
		client.expectReplies("*0", "+OK")
		expired.sendReplies("-TRYAGAIN the deadline has passed")
	})
}
