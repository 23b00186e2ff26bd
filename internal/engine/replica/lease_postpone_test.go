package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// Without a lease the view may lack intents, so an empty result of rule R4 proves nothing.
func TestWaitingReadIsRepeatedOnlyWithLease(t *testing.T) {
	r := newTestCluster(t).nodes[testVoterCount].getReplica()
	key, position := []byte("counter"), r.state.Log.GetLast()
	announceWrite := func() storage.Position {
		position.Index++
		entry, err := rangelog.DecodeEntry(position, rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, nil, []storage.Write{{Key: key}}))
		require.NoError(t, err)
		r.recordIntent(r.follower.source, rangelog.Intent{Position: position, Keys: entry.Keys})
		r.engine.publishChanges()
		return position
	}
	target := announceWrite()
	op := &operation{request: &command.Request{Keys: [][]byte{key}}, target: target}
	r.waiters.addOperation(op)

	announceWrite()
	r.repeatWaitingReads()
	require.Equal(t, target, op.target, "after a later intent")

	r.discardIntents()
	r.engine.publishChanges()
	r.repeatWaitingReads()
	require.Equal(t, target, op.target, "after the intents were discarded")
}

func TestPromisesBelongToOneEpoch(t *testing.T) {
	r := newTestCluster(t).nodes[testVoterCount].getReplica()
	getShowableIndex := func() uint64 {
		r.evaluatePromises()
		return r.promises.ShowableIndex
	}
	lastIndex := r.state.Log.GetLastIndex()
	require.Equal(t, lastIndex, getShowableIndex())
	r.observeEpoch(r.state.Epoch+1, nil)
	require.Zero(t, getShowableIndex())

	// The promises of the new epoch precede its snapshot, and a new stream voids those beyond the log.
	for index := range r.voterSubscriptions {
		r.recordPromise(&r.voterSubscriptions[index], lastIndex+5)
	}
	r.resetState(storage.Position{Term: r.state.Epoch.GetFirstTerm(), Index: lastIndex}, rangelog.Metadata{Membership: r.state.GetCommittedMembership()})
	require.Equal(t, lastIndex+5, getShowableIndex())
	r.resubscribe(r.voterSubscriptions[0].peer)
	require.Equal(t, lastIndex, getShowableIndex())
}

func TestStallLastsUntilHolderExpires(t *testing.T) {
	c := newFiveVoterCluster(t)
	voters, holder := c.nodes[:5], c.nodes[5]
	holder.submitSet(nil)
	c.runFor(time.Second)
	requireStall := func(expected bool, description string) {
		for _, n := range voters {
			r := n.getReplica()
			last := r.state.Log.GetLast()
			require.False(t, r.awaitsStalledHolder(last, c.now), "an acknowledged entry at voter %d %s", n.id, description)
			require.Equal(t, expected, r.awaitsStalledHolder(storage.Position{Term: last.Term, Index: last.Index + 1}, c.now), "voter %d %s", n.id, description)
		}
	}
	requireStall(false, "before the silence")
	c.setLinks(linkDelayed, transport.LeaseChannel, listNodes(holder), voters)
	c.runFor(160 * time.Millisecond)
	requireStall(true, "during the silence")
	c.runFor(holder.engine.leases.grantDuration)
	requireStall(false, "after the expiry")
	c.setLinks(linkOpen, transport.LeaseChannel, listNodes(holder), voters)
	c.runFor(100 * time.Millisecond)
	requireStall(false, "after the return")
}
