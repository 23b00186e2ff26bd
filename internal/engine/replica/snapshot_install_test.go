package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

func TestVoterKeepsCopyThatItsLogContinues(t *testing.T) {
	c := newTestCluster(t)
	voter, origin := c.findNode(consensus.Follower), c.nodes[testVoterCount]
	c.runFor(10 * time.Second)
	voter.blockQueue(StateQueue)
	for _, n := range c.nodes {
		n.engine.maintenance.nextDigestAt = c.now.Add(time.Hour)
	}
	reply := origin.submitSet([]byte("frozen"))
	c.runUntil("the reply", func() bool { return *reply != "" })
	c.runFor(10 * time.Second) // The other voters compact their logs.
	for _, n := range c.nodes {
		if n != voter { // As after a purge, they can send no delta.
			require.NoError(t, n.store.Apply([]storage.Update{{TombstoneFloor: n.getReplica().state.Visible.Index}}))
		}
	}
	c.setLinks(linkDelayed, transport.RaftChannel, c.nodes, c.nodes) // Rule R6 does not end, and no entry commits.
	require.NoError(t, voter.startEngine())
	c.runUntil("the write at the restarted voter", func() bool { return voter.store.CountKeys(0) == 2 })
	require.Zero(t, voter.engine.counters.SnapshotCount)
	clear(c.links)
	c.requireConvergence()
}

// restartWithInvalidMetadata leaves a voter without a copy, once its Raft log has been compacted.
func (n *testNode) restartWithInvalidMetadata() {
	n.cluster.requireNoError(n.store.Apply([]storage.Update{{Metadata: []byte("damaged")}}))
	n.cluster.requireNoError(n.startEngine())
}

func TestRangeWithInvalidMetadataIsFetchedAgain(t *testing.T) {
	c := newTestCluster(t)
	c.runFor(10 * time.Second)
	c.nodes[0].restartWithInvalidMetadata()
	c.requireConvergence()
}

// A voter whose log lacks a committed entry may clear its copy, so each voter that has acknowledged it needs one.
func TestVoterThatClearedItsCopyAcknowledgesNoEntry(t *testing.T) { requireNoAppendsWithoutCopy(t, 0) }

func requireNoAppendsWithoutCopy(t *testing.T, restartCount int) {
	c := newTestCluster(t)
	voter := c.findNode(consensus.Follower)
	c.setLinks(linkDelayed, transport.SnapshotChannel, c.nodes, listNodes(voter))
	c.runFor(10 * time.Second)
	voter.getReplica().discardState()
	voter.getReplica().followSource()
	for range restartCount {
		c.runFor(time.Second)
		require.NoError(t, voter.startEngine())
	}
	last := voter.getVoter().log.GetLast()
	reply := c.nodes[testVoterCount].submitSet([]byte("frozen"))
	c.runFor(8 * time.Second)
	require.Equal(t, "+OK\r\n", *reply)
	require.Equal(t, last, voter.getVoter().log.GetLast())
	clear(c.links)
	c.requireConvergence()
}

func TestBlockedStoreBoundsRaftLog(t *testing.T) {
	const memoryBytes, valueBytes = 2 << 20, 16 << 10
	for _, role := range []consensus.Role{consensus.Follower, consensus.Leader} {
		c := newTestCluster(t)
		blocked := c.findNode(role)
		blocked.engine.options.MemoryBytes = memoryBytes
		unblockQueue := blocked.blockQueue(StateQueue)
		var lastReply *string
		for range 20 * time.Second / stepDuration {
			lastReply = c.nodes[testVoterCount].submitSet(make([]byte, valueBytes))
			c.runStep()
		}
		c.runFor(2 * time.Second)
		require.Equal(t, "+OK\r\n", *lastReply, "blocked %v", role)
		require.Less(t, blocked.getVoter().log.GetLength()*valueBytes, memoryBytes/2, "blocked %v", role)
		unblockQueue()
		c.requireConvergence()
	}
}

func TestVoterThatLostItsStoreTakesBoundedAppends(t *testing.T) {
	const memoryBytes, valueBytes = 2 << 20, 16 << 10
	c := newTestCluster(t)
	c.runFor(10 * time.Second)
	voter := c.findNode(consensus.Follower)
	c.setLinks(linkDelayed, transport.SnapshotChannel, c.nodes, listNodes(voter))
	voter.restartWithInvalidMetadata()
	voter.engine.options.MemoryBytes = memoryBytes
	for range 10 * time.Second / stepDuration {
		c.nodes[testVoterCount].submitSet(make([]byte, valueBytes))
		c.runStep()
	}
	require.False(t, voter.getReplica().state.IsLoaded)
	require.InEpsilon(t, memoryBytes/8, voter.getVoter().log.GetLength()*valueBytes, 0.5)
	clear(c.links)
	c.requireConvergence()
	require.Zero(t, voter.engine.stateWriter.uncopiedLogBytes)
}

func TestVoterThatRestartsDuringSnapshotAcknowledgesNoEntry(t *testing.T) {
	requireNoAppendsWithoutCopy(t, 2)
}

// The store overwrites the keys once it has the last chunk. An installation that is then cancelled must not leave them as the previous copy.
func TestLastStagedChunkInvalidatesCopy(t *testing.T) {
	for _, isDelta := range []bool{false, true} {
		r := newTestCluster(t).nodes[testVoterCount].getReplica()
		source, previous := r.follower.source, r.state.Visible
		position := storage.Position{Term: previous.Term, Index: previous.Index + 10}
		install := &snapshotInstall{replica: r, position: position, metadata: r.buildMetadata(), isDelta: isDelta, isStaged: true}
		r.follower.install, source.holderStream.install = install, install
		for _, isLast := range []bool{false, true} {
			chunk := &message.SnapshotChunk{Token: source.holderStream.state.GetToken(), Sequence: source.holderStream.snapshotSequence + 1, IsLast: isLast}
			r.engine.Receive(source.id, transport.SnapshotChannel, chunk.AppendTo(nil, r.id))
			require.Equal(t, isLast, install.isComplete)
			hasExactCopy := r.state.IsLoaded && !previous.IsBefore(r.state.ConsistentFrom)
			require.Equal(t, !isLast, hasExactCopy, "isDelta %v, isLast %v", isDelta, isLast)
		}
	}
}

// The log holds only the entries after its base, so the voter is no usable copy until the store has the earlier ones durably.
func TestVoterWithStoreBehindItsLogIsUnreadyUntilItHasSynced(t *testing.T) {
	for _, isStoreEmpty := range []bool{false, true} {
		c := newTestCluster(t)
		c.requireConvergence()
		c.runFor(10 * time.Second)
		voter := c.findNode(consensus.Follower)
		earlierStore := voter.store.Clone()
		if isStoreEmpty {
			earlierStore = memory.NewStore()
		}
		c.requireConvergence()
		c.runFor(10 * time.Second)
		baseIndex := voter.getVoter().log.Base.Index
		voter.store = earlierStore
		require.NoError(t, voter.startEngine())
		require.Less(t, voter.getReplica().state.StoredIndex, baseIndex)
		voter.engine.options.CheckpointInterval = time.Hour

		c.runUntil("readiness", func() bool { return voter.engine.GetStatus().IsReady })
		voter.store.Crash(0)
		states, err := voter.store.LoadRanges()
		require.NoError(t, err)
		require.GreaterOrEqual(t, states[0].Applied.Index, baseIndex, "isStoreEmpty %v", isStoreEmpty)
	}
}
