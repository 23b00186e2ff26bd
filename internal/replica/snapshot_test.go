package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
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
				n.engine.nextDigestAt = c.now.Add(time.Hour)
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
			c.runUntil("closed cursors", func() bool { return len(n.engine.openTransfers)+n.engine.digestCount == 0 })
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
