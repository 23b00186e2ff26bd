package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/script"
)

// flushingHost empties the engine's script cache after each task, as a flood of other scripts does.
type flushingHost struct {
	*testNode
	test *testing.T
	sha  script.SHA
	// compilationCount counts the tasks that have compiled the script.
	compilationCount int
}

func (h *flushingHost) Run(queue Queue, work, done func()) {
	cache := &h.engine.scripts.cache
	h.testNode.Run(queue, func() {
		require.True(h.test, cache.GetScript(h.sha) == nil, "the engine has compiled the script")
		if work(); cache.GetScript(h.sha) != nil {
			h.compilationCount++
		}
		cache.FlushScripts()
	}, done)
}

func TestLeaderCompilesLargeScriptOnceOutsideEngine(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(time.Second)
	leader, source := c.findNode(consensus.Leader), []byte("local sum = 0 "+strings.Repeat("sum = sum + 1 ", 100)+"return redis.call('INCRBY', KEYS[1], sum)")
	host := &flushingHost{testNode: leader, test: t, sha: script.ComputeSHA(source)}
	leader.engine.options.Host = host
	origin := c.nodes[testVoterCount]
	reply := origin.submitCommand([]byte("EVAL"), source, []byte("1"), []byte("total"))
	laterReply := origin.submitCommand([]byte("INCR"), []byte("total"))
	require.Equal(t, ":100\r\n", c.awaitReply(reply))
	require.Equal(t, ":101\r\n", c.awaitReply(laterReply))
	require.Equal(t, 1, host.compilationCount)
	require.Contains(t, c.awaitReply(origin.submitCommand([]byte("EVAL"), append(source, '('), []byte("1"), []byte("total"))), "Error compiling script")
}

func TestLeaderReportsDeniedWriteOnce(t *testing.T) {
	c := newTestCluster(t)
	var reportedOrigins []topology.NodeID
	for _, n := range c.nodes {
		n.engine.options.ReportDeniedWrite = func(_ *command.Request, origin topology.NodeID) { reportedOrigins = append(reportedOrigins, origin) }
	}
	origin := c.nodes[testVoterCount]
	for _, isWritable := range []bool{true, false} {
		request, err := command.Parse(2, [][]byte{[]byte("EVAL"), []byte("redis.pcall('DEL', KEYS[1]) redis.pcall('DEL', KEYS[1]) return 1"), []byte("1"), []byte("key")})
		require.NoError(t, err)
		request.RestrictScriptWrites(func([]byte) bool { return isWritable })
		require.Equal(t, ":1\r\n", c.awaitReply(origin.submitRequest(request)))
	}
	require.Equal(t, []topology.NodeID{origin.id}, reportedOrigins)
}
