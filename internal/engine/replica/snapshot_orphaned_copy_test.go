package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/storage"
)

// coordinatedNodes implements forcedrecovery.Nodes.
type coordinatedNodes struct{ *testCluster }

func (c coordinatedNodes) ListCopies() map[topology.NodeID][]forcedrecovery.Copy {
	copies := map[topology.NodeID][]forcedrecovery.Copy{}
	for _, n := range c.nodes {
		copies[n.id] = n.engine.ListCopies()
	}
	return copies
}

func (c coordinatedNodes) StopVoters(fences []forcedrecovery.Fence) map[topology.NodeID][]forcedrecovery.Copy {
	for _, n := range c.nodes {
		n.engine.StopVoters(fences, func() {})
	}
	c.runFor(4 * stepDuration)
	return c.ListCopies()
}

func (c coordinatedNodes) ResumeRanges(id topology.NodeID, resumptions []forcedrecovery.Resumption) error {
	c.nodes[id-1].engine.ResumeRanges(resumptions)
	return nil
}

func (c coordinatedNodes) Sleep(duration time.Duration) error {
	c.runFor(duration)
	return nil
}

func (c coordinatedNodes) ReadClock() time.Time { return time.Unix(0, int64(c.now)) }

func (c *testCluster) recoverIfLossless() error {
	_, err := (&forcedrecovery.Coordinator{
		Nodes: coordinatedNodes{c}, Cluster: c.configuration, LeasePeriod: 2 * time.Second, Mode: forcedrecovery.ResumeIfLossless,
		DrawNonce: c.nodes[0].engine.options.Random.Uint64, ReportProgress: func(forcedrecovery.Progress) {}, ReportPlans: func([]forcedrecovery.Plan) {},
	}).Run()
	return err
}

func TestRangeWithInvalidMetadataAtEveryVoterIsResumed(t *testing.T) {
	for _, test := range []struct{ voterCount, nodeCount, damagedCount int }{{3, 4, 4}, {3, 4, 3}, {1, 1, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := bootstrapTestCluster(t, test.voterCount, test.nodeCount-test.voterCount, stepDuration)
			for index, expected := range []string{":1\r\n", ":2\r\n"} {
				c.runFor(10 * time.Second)
				for _, n := range c.nodes[:index*test.nodeCount] { // The second write is only in the Raft logs.
					n.blockQueue(StateQueue)
				}
				var actual string
				c.nodes[0].submitWrite(func(reply []byte, _ bool) { actual = string(reply) })
				c.runUntil("the write", func() bool { return actual == expected })
			}
			for _, n := range c.nodes[:test.damagedCount] {
				n.restartWithInvalidMetadata()
			}
			for _, n := range c.nodes[test.damagedCount:] {
				require.NoError(t, n.startEngine())
			}
			c.runFor(30 * time.Second)
			for _, n := range c.nodes {
				require.EqualValues(t, 1, n.store.CountKeys(0))
			}
			require.NotEmpty(t, c.nodes[0].engine.listBlockages())
			require.NoError(t, c.recoverIfLossless())
			c.nodes[0].submitWrite(func([]byte, bool) {})
			c.runFor(5 * time.Second)
			for _, n := range c.nodes {
				stored, _, err := n.store.Get(0, []byte("counter"), nil)
				require.NoError(t, err)
				require.Equal(t, "3", string(stored.Value))
			}
		})
	}
}

func TestOrphanedCopyWithPartOfSnapshotIsNotResumed(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second)
	for index, n := range c.nodes {
		later := storage.Update{TombstoneFloor: 1000}
		if index%2 == 0 {
			later = storage.Update{Writes: []storage.Write{{Key: []byte("counter"), Record: storage.Record{Version: 1000}}}}
		}
		require.NoError(t, n.store.Apply([]storage.Update{later}))
		n.restartWithInvalidMetadata()
	}
	c.runFor(10 * time.Second)
	require.ErrorIs(t, c.recoverIfLossless(), forcedrecovery.ErrNoData)
}

func TestOrphanedCopyIsNotReplacedByOlderOne(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second)
	c.nodes[2].isStopped, c.nodes[3].isStopped = true, true
	c.runFor(10 * time.Second)
	reply := c.nodes[0].submitSet([]byte("frozen"))
	c.runFor(10 * time.Second)
	require.Equal(t, "+OK\r\n", *reply)
	for index := range 2 {
		c.nodes[index].restartWithInvalidMetadata()
		require.NoError(t, c.nodes[2+index].startEngine())
	}
	c.runFor(10 * time.Second)
	require.NoError(t, c.recoverIfLossless())
	c.requireConvergence()
	for _, n := range c.nodes {
		require.EqualValues(t, 2, n.store.CountKeys(0))
	}
}
