package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/redis/command"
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

func TestScriptWithoutKeysWaitsWithoutALargeBuffer(t *testing.T) {
	server := startSite(t, Options{AnswerTimeout: time.Millisecond}).servers[0]
	require.NoError(t, server.longScripts.Acquire(t.Context(), 1))
	c := &connection{server: server, workspace: &workspace{output: make([]byte, 0, 3<<20)}, session: session{protocol: 2}}
	c.socket.Socket = new(eventloop.Socket)
	err := c.handleKeylessScript([][]byte{[]byte("eval_ro"), []byte("return string.rep('x', 3000000)"), []byte("0")})
	require.ErrorIs(t, err, command.ErrTooManyLongScripts)
	require.LessOrEqual(t, cap(c.output), maxRetainedSize)
}
