package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

// outdatedCursorStore fails as many cursors as failureCount says, after their first record.
type outdatedCursorStore struct {
	storage.Store
	failureCount *int
}

type outdatedCursor struct {
	storage.Cursor
	isStarted bool
}

func (s outdatedCursorStore) OpenCursor(rangeID topology.RangeID, afterVersion uint64) (storage.Cursor, error) {
	cursor, err := s.Store.OpenCursor(rangeID, afterVersion)
	if *s.failureCount == 0 {
		return cursor, err
	}
	*s.failureCount--
	return &outdatedCursor{Cursor: cursor}, err
}

func (c *outdatedCursor) Next() (storage.Write, bool, error) {
	if c.isStarted {
		return storage.Write{}, false, storage.ErrCursorOutdated
	}
	c.isStarted = true
	return c.Cursor.Next()
}

func TestOutdatedCursorStopsNoNode(t *testing.T) {
	for _, isSnapshot := range []bool{true, false} {
		c, failureCount := newTestCluster(t), 4
		holder := c.nodes[testVoterCount]
		holder.submitSet(make([]byte, snapshotChunkBytes))
		c.runFor(10 * time.Second)
		for _, n := range c.nodes[:testVoterCount] {
			n.engine.options.Store = outdatedCursorStore{n.engine.options.Store, &failureCount}
			if isSnapshot {
				n.engine.maintenance.nextDigestAt = c.now.Add(time.Hour)
			}
		}
		if isSnapshot {
			holder.restartWithInvalidMetadata()
		}
		c.runUntil("the failures", func() bool { return failureCount == 0 })
		c.requireConvergence()
		c.runFor(time.Second)
		for _, n := range c.nodes {
			require.EqualValues(t, 2, n.store.CountKeys(0))
			require.Zero(t, n.engine.counters.DivergenceCount)
			c.runUntil("closed cursors", func() bool { return len(n.engine.openTransfers)+n.engine.maintenance.digestCount == 0 })
		}
	}
}

func TestKeysOfInterruptedSnapshotAreClearedAtStart(t *testing.T) {
	c := newTestCluster(t)
	holder := c.nodes[testVoterCount]
	writes := []storage.Write{{Key: []byte("deleted later"), Record: storage.Record{Version: 2, Exists: true}}}
	require.NoError(t, holder.store.Apply([]storage.Update{{Clear: true, Writes: writes}}))
	c.setLinks(linkDelayed, transport.SnapshotChannel, c.nodes, listNodes(holder)) // As after a move of the range, none arrives.
	require.NoError(t, holder.startEngine())
	c.runFor(time.Second)
	require.Zero(t, holder.store.CountKeys(0))
	clear(c.links)
	c.requireConvergence()
}

// startBlockedSnapshot returns once a holder whose store takes no updates has received a part of a large snapshot.
func startBlockedSnapshot(t *testing.T) (c *testCluster, holder *testNode, unblockQueue func()) {
	c = newTestCluster(t)
	holder = c.nodes[testVoterCount]
	c.runFor(10 * time.Second)
	var writes []storage.Write
	for index := range 32 {
		writes = append(writes, storage.Write{Key: []byte{byte(index)}, Record: storage.Record{Version: 2, Value: make([]byte, snapshotChunkBytes), Exists: true}})
	}
	holder.restartWithInvalidMetadata()
	for _, n := range c.nodes[:testVoterCount] {
		n.engine.maintenance.nextDigestAt = c.now.Add(time.Hour)
		require.NoError(t, n.store.Apply([]storage.Update{{Writes: writes}}))
	}
	unblockQueue = holder.blockQueue(StateQueue)
	c.runFor(2 * time.Second)
	require.Equal(t, 1, c.countOpenTransfers())
	return c, holder, unblockQueue
}

func (c *testCluster) countOpenTransfers() (transferCount int) {
	for _, n := range c.nodes {
		transferCount += len(n.engine.openTransfers)
	}
	return transferCount
}

func TestBlockedReceiverKeepsNoCursorOpen(t *testing.T) {
	c, holder, unblockQueue := startBlockedSnapshot(t)
	c.runFor(20 * time.Second)
	batchNumber := holder.engine.stateWriter.batchNumber
	for range 60 {
		c.runFor(time.Second)
		require.Zero(t, c.countOpenTransfers())
	}
	require.Equal(t, batchNumber, holder.engine.stateWriter.batchNumber, "the holder queues further chunks")
	unblockQueue()
	c.requireConvergence()
	require.Equal(t, c.nodes[0].store.CountKeys(0), holder.store.CountKeys(0))
}

func TestSnapshotEndsBeforeItPausesItsSource(t *testing.T) {
	c, _, unblockQueue := startBlockedSnapshot(t)
	for _, step := range []struct {
		availableBytes int64
		expectedCount  int
	}{{100 << 20, 1}, {80 << 20, 1}, {70 << 20, 0}} {
		for _, n := range c.nodes[:testVoterCount] {
			n.engine.SetCapacity(capacity.Disk|capacity.NearPauseFlag, step.availableBytes)
		}
		isOpen := true
		for range time.Second / stepDuration {
			c.runStep()
			isOpen = isOpen && c.countOpenTransfers() > 0
		}
		require.Equal(t, step.expectedCount > 0, isOpen, "%d available bytes", step.availableBytes)
	}
	unblockQueue()
	c.requireConvergence()
}

func TestShardsShareInitialSnapshotWindow(t *testing.T) {
	e, s := newTestCluster(t).nodes[0].engine, &voterStream{}
	s.snapshots.window.SentBytes = policy.MinFlowWindow / 8
	require.Equal(t, maxStepChunkCount, e.countSendableChunks(s))
	e.options.Shard.Count = 4
	require.Equal(t, 2, e.countSendableChunks(s))
	e.options.Shard.Count = 8
	require.Zero(t, e.countSendableChunks(s))
}
