package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

// newTestRelay returns a holder whose log has the stored position base, and then an entry of the next term.
func newTestRelay(t *testing.T) (r *replica, follower *voterStream, base storage.Position) {
	c := newTestCluster(t)
	for range 10 {
		c.runStep()
	}
	r = c.nodes[testVoterCount].getReplica()
	base = r.state.Log.GetLast()
	require.Equal(t, base, r.state.Log.Base)
	r.appendCommitted(&rangelog.Entry{Position: storage.Position{Term: base.Term + 1, Index: base.Index + 1}})
	follower = &voterStream{peer: r.engine.getPeer(testVoterCount + 2)}
	r.engine.resumeFeeds(follower, 0)
	return r, follower, base
}

func TestRelayReplacesUncommittedEntriesOfEarlierTerm(t *testing.T) {
	r, follower, base := newTestRelay(t)
	require.True(t, r.pushRelayedEntries(&relayCursor{stream: follower, sent: storage.Position{Term: base.Term, Index: base.Index + 3}}))
	d := message.NewDecoder(follower.peer.outbox[transport.FeedChannel], 1)
	require.True(t, d.ReadNext() && d.Kind == message.FeedHeaderKind)
	require.True(t, d.ReadNext() && d.Kind == message.FeedEntryKind)
	next := d.ReadFeedEntry()
	require.Equal(t, r.state.Log.GetLast(), next.Entry.Position)
	require.Equal(t, base.Term, next.PrecedingTerm)
	require.False(t, d.ReadNext())
}

func TestRelayRefusesPositionOutsideItsLog(t *testing.T) {
	r, follower, base := newTestRelay(t)
	for _, sent := range []storage.Position{{}, {Term: base.Term, Index: base.Index - 1}, {Term: base.Term - 1, Index: base.Index}, {Term: base.Term + 1, Index: base.Index}} {
		require.False(t, r.pushRelayedEntries(&relayCursor{stream: follower, sent: sent}), "position %v", sent)
	}
	require.Empty(t, follower.peer.outbox[transport.FeedChannel])
}

// After a rollback of the voters, a relay that they have not verified may have another history.
func TestRelayWithoutLeaseForwardsNoCommittedEntry(t *testing.T) {
	r, follower, base := newTestRelay(t)
	r.engine.clock.now = r.engine.clock.now.Add(r.engine.timing.Period)
	require.False(t, r.pushRelayedEntries(&relayCursor{stream: follower, sent: base}))
	require.Empty(t, follower.peer.outbox[transport.FeedChannel])
}
