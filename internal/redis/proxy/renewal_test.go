package proxy

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/testing/knownissue"
)

// A node counts a second attempt from its own arrival, so that attempt can find the key expired.
func TestRenewalThatTheProxyResubmitsFindsItsKeyOrIsRefused(t *testing.T) {
	t.Parallel()
	c := startProxy(t, withoutHedging)
	c.nodes[0].hasDeadlines.Store(true)
	s := newSession(c.proxy, nil, 0)
	defer func() { c.proxy.memorySize.Add(-int64(s.memorySize)) }()
	writes := []string{"PERSIST c", "SET bar " + strings.Repeat("v", minBurstSize), "SET bar 3"} // All keys belong to node 0.
	s.mutex.Lock()
	s.receivedAt = time.Now()
	s.executeCommands(new(protocol.Parser), protocol.EncodePipeline(writes...))
	s.mutex.Unlock()
	c.nodes[0].expectCommands(writes...).sendReplies("-TRYAGAIN the leader did not accept the command", "+OK", "+OK")
	c.nodes[0].expectCommands(writes[0]).sendReplies(":0")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitUntil(func() bool { return len(s.calls) == 0 })
	assert.NotEqual(knownissue.ExpectFailure(t, "renewal-waits-in-pipeline"), string(encodeLines(":0", "+OK", "+OK")), string(s.output.buffer))
}
