package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// A scan of the waiting reads at each submission or change would make this test take minutes.
func TestWaitingReadsCostAConstantEach(t *testing.T) {
	const readCount = 200_000
	c := newTestCluster(t)
	holder := c.nodes[testVoterCount]
	e, r := holder.engine, holder.getReplica()
	c.runUntil("the holder has a lease", r.hasCurrentLease)
	e.options.MemoryBytes = 1 << 30
	read, err := command.Parse(2, [][]byte{[]byte("GET"), []byte("waiting")})
	require.NoError(t, err)
	position := storage.Position{Term: r.state.Log.GetLast().Term, Index: r.state.Log.GetLastIndex() + 100}
	pending, err := rangelog.DecodeEntry(position, rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, nil, []storage.Write{{Key: read.Keys[0]}}))
	require.NoError(t, err)
	r.state.InsertIntent(rangelog.Intent{Position: position, Keys: pending.Keys, SeenAt: c.now})
	r.markChanged()

	startTime, timeoutCount := time.Now(), 0
	for range readCount {
		e.Submit(read, func(reply []byte, _ bool) { timeoutCount += bytes.Count(reply, []byte("timeout")) })
		r.markChanged()
	}
	require.Len(t, r.waiters, readCount)
	c.runUntil("the reads time out", func() bool { return timeoutCount == readCount })
	require.Zero(t, e.origin.operationBytes)
	require.Less(t, time.Since(startTime), 20*time.Second)
}
