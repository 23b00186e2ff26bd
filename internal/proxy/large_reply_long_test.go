//go:build long

package proxy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasekv/internal/command"
	"leasekv/internal/knownissue"
)

func TestPipelinedReadsOfLargeValuesSucceed(t *testing.T) {
	c := startProxy(t, withoutHedging)
	commands, value := slices.Repeat([]string{"GET bar"}, 2*maxSessionMemory/command.MaxValueSize+2), strings.Repeat("v", command.MaxValueSize)
	client := c.connectClient(commands...)
	last := c.nodes[0].expectCommands(commands...)
	c.proxy.budget.debt.Store(1 << 40) // No other node gets the refused reads.
	for range commands {
		last.sendReplies(fmt.Sprint("$", len(value)), value)
	}
	errorCount := 0
	for range commands {
		reply, err := readReply(client.reader)
		if require.NoError(t, err); isErrorReply(reply) {
			errorCount++
		}
	}
	assert.Zero(knownissue.ExpectFailure(t, "proxy-discards-large-replies"), errorCount)
}
