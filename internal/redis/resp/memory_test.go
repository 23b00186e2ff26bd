package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallCommandsSucceedWhileOthersHoldAllMemory(t *testing.T) {
	site := startSite(t, Options{})
	memory, value := site.servers[0].memory, strings.Repeat("v", 2<<10)
	memory.addUsage(2 * memory.limit)
	defer memory.addUsage(-2 * memory.limit)
	site.dialServer(t, 0).runScript(`WATCH card => +OK
		MULTI => +OK
		SET card ` + value + ` => +QUEUED
		MGET card card card => +QUEUED
		EXEC => [+OK [v...`)
}

func TestConnectionKeepsNoLargeBufferAboveHalfTheMemoryLimit(t *testing.T) {
	c := &connection{server: startSite(t, Options{}).servers[0], workspace: &workspace{values: make([]byte, 1<<20)}}
	c.yieldProcessor()
	require.NotNil(t, c.values)
	require.Zero(t, c.server.memory.used.Load())
	c.server.memory.addUsage(c.server.memory.limit)
	defer c.server.memory.addUsage(-c.server.memory.limit)
	c.yieldProcessor()
	require.Nil(t, c.values)
}
