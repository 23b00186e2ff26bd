package replica

import (
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/core/consensus"

	"github.com/stretchr/testify/require"
)

// blockingHost defers the work of one queue.
type blockingHost struct {
	*testNode
	blockedQueue Queue
	deferred     []func()
}

func (h *blockingHost) Run(queue Queue, work, done func()) {
	if queue == h.blockedQueue {
		h.deferred = append(h.deferred, work, done)
	} else {
		h.testNode.Run(queue, work, done)
	}
}

func (n *testNode) blockQueue(queue Queue) (unblockQueue func()) {
	host := &blockingHost{testNode: n, blockedQueue: queue}
	n.engine.options.Host = host
	return func() { n.engine.options.Host, n.tasks = n, append(n.tasks, host.deferred...) }
}

func TestBlockedLogBoundsQueuedUpdates(t *testing.T) {
	const memoryBytes, valueBytes = 2 << 20, 16 << 10
	for _, role := range []consensus.Role{consensus.Follower, consensus.Leader} {
		c := newTestCluster(t)
		blocked := c.findNode(role)
		blocked.engine.options.MemoryBytes = memoryBytes
		unblockQueue := blocked.blockQueue(LogQueue)
		var lastReply *string
		for range 8 * time.Second / stepDuration {
			lastReply = c.nodes[testVoterCount].submitSet(make([]byte, valueBytes))
			c.runStep()
		}
		c.runFor(2 * time.Second)
		require.Equal(t, "+OK\r\n", *lastReply, "blocked %v", role)
		writerCopy, queuedBytes := blocked.engine.logWriter, 0
		writerCopy.FinishBatch(blocked.engine.clock.now)
		queued, _ := writerCopy.StartBatch(blocked.engine.clock.now)
		for _, update := range queued.Updates {
			for _, logged := range update.Entries {
				queuedBytes += len(logged.Data)
			}
		}
		require.Less(t, queuedBytes, memoryBytes/8+4*valueBytes, "blocked %v", role)
		unblockQueue()
		committedIndex := c.nodes[testVoterCount].getReplica().state.Log.GetLastIndex()
		c.runUntil("the dropped appends", func() bool { return blocked.getVoter().log.GetLastIndex() >= committedIndex })
		c.requireConvergence()
	}
}
