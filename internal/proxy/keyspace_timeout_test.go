package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/knownissue"
)

// sendOpenBatches sets the first timer of DBSIZE to FallbackDelay, even if less of AnswerTimeout remains.
func TestKeyspaceCommandBehindAnUncertainWriteMeetsAnswerTimeout(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withShortTimeout)
	client := c.connectClient("INCR bar", "DBSIZE")
	c.nodes[0].expectCommands("INCR bar")
	client.expectReplies("-UNCERTAIN") // At most 1/80 of AnswerTimeout remains.
	query := c.nodes[1].expectCommands("DBSIZE")

	require.NoError(t, client.connection.SetReadDeadline(time.Now().Add(withShortTimeout.AnswerTimeout/20)))
	_, err := client.reader.Peek(1)
	assert.NoError(knownissue.ExpectFailure(t, "proxy-keyspace-command-exceeds-answer-timeout"), err, "DBSIZE has no reply after AnswerTimeout")

	require.NoError(t, client.connection.SetReadDeadline(time.Now().Add(testTimeout)))
	query.sendReplies(":0")
	_, err = readReply(client.reader)
	require.NoError(t, err)
}
