package proxy

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With this FallbackDelay, only a timer that is set to the rest of AnswerTimeout can answer DBSIZE.
func TestKeyspaceCommandBehindAnUncertainWriteMeetsAnswerTimeout(t *testing.T) {
	t.Parallel()
	options := withShortTimeout
	options.FallbackDelay = time.Hour
	c := startProxy(t, options)
	client := c.connectClient("INCR bar", "DBSIZE")
	c.nodes[0].expectCommands("INCR bar")
	client.expectReplies("-UNCERTAIN") // At most 1/80 of AnswerTimeout remains.
	uncertainAt := time.Now()
	client.expectReplies("-TRYAGAIN")
	require.Less(t, time.Since(uncertainAt), options.AnswerTimeout/2, "DBSIZE got a timeout of its own")
	c.nodes[1].expectCommands("DBSIZE")
}

func TestKeyspaceCommandBehindABulkLoadHasItsOwnTimeout(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withShortTimeout)
	largeWrite := "SET bar " + strings.Repeat("v", minBurstSize)
	client := c.connectClient(largeWrite, "SET bar 1", "SET bar 2", "DBSIZE")
	last := c.nodes[0].expectCommands(largeWrite, "SET bar 1", "SET bar 2")
	for range 3 {
		time.Sleep(withShortTimeout.AnswerTimeout / 3)
		last.sendReplies("+OK")
	}
	c.nodes[1].expectCommands("DBSIZE").sendReplies(":1")
	client.expectReplies("+OK", "+OK", "+OK", ":1")
}
