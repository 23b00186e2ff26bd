package proxy

import (
	"slices"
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

func TestWaitsOfSuccessfulKeyspaceCommandsDoNotAddUp(t *testing.T) {
	t.Parallel()
	const pairCount = 8
	c := startProxy(t, withShortTimeout)
	client := c.connectClient(slices.Repeat([]string{"INCR bar", "DBSIZE"}, pairCount)...)
	for range pairCount {
		write := c.nodes[0].expectCommands("INCR bar")
		time.Sleep(withShortTimeout.AnswerTimeout / pairCount)
		write.sendReplies(":1")
		c.nodes[1].expectCommands("DBSIZE").sendReplies(":1")
		client.expectReplies(":1", ":1")
	}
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
