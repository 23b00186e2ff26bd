package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

// preemptingClock calls preempt in the middle of each local read, between its two loads of the view.
type preemptingClock struct {
	clock.Source
	preempt func()
}

func (c preemptingClock) ReadFast() clock.Reading {
	c.preempt()
	return c.Source.ReadFast()
}

// The lease group of the first view is still valid, but says nothing about the second view.
func TestLocalReadNeedsTheLeaseOfItsOwnView(t *testing.T) {
	holder := newTestCluster(t).nodes[testVoterCount]
	keys, records := [][]byte{[]byte("counter")}, make([]storage.Record, 1)
	_, isServed := holder.engine.ReadLocal(0, keys, records, new([]byte))
	require.True(t, isServed && records[0].Exists)

	holder.engine.options.Clock = preemptingClock{holder, func() {
		holder.getReplica().discardState()
		require.NoError(t, holder.store.Apply([]storage.Update{{Clear: true}}))
	}}
	_, isServed = holder.engine.ReadLocal(0, keys, records, new([]byte))
	require.False(t, isServed, "the read of a discarded copy returned %+v", records[0])
}

// After a rollback of the voters, two histories of one epoch can have different entries at the same index.
func TestFeedEntryExtendsOnlyTheLogOfItsPredecessor(t *testing.T) {
	c := newTestCluster(t)
	holder := c.nodes[testVoterCount]
	r := holder.getReplica()
	last := r.state.Log.GetLast()
	next := &rangelog.Entry{Position: storage.Position{Term: last.Term + 1, Index: last.Index + 1}}
	feedEntry := func(precedingTerm uint64) storage.Position {
		payload := message.FeedEntry{Entry: next, PrecedingTerm: precedingTerm}.AppendTo(message.FeedHeader{}.AppendTo(nil), 0)
		c.deliverMessage(testMessage{r.follower.source.id, holder.id, transport.FeedChannel, payload})
		return r.state.Log.GetLast()
	}
	require.Equal(t, last, feedEntry(next.Term))
	require.Equal(t, next.Position, feedEntry(last.Term))
}

// A holder drops the entries of an epoch that it does not know, and truncates its log when it learns of the epoch, so
// the position in its earlier request is void.
func TestFeedStartsOnlyAfterHolderKnowsTheEpoch(t *testing.T) {
	c := newTestCluster(t)
	holder := c.nodes[testVoterCount]
	r := holder.getReplica()
	source := c.nodes[r.follower.source.id-1].getReplica()
	requestFeed := func() feedState {
		r.follower.source = holder.engine.getPeer(source.engine.self.id)
		r.followSource()
		holder.engine.sendLeaseRequest(r.follower.source)
		messages := c.messages
		c.messages = nil
		for _, m := range messages {
			if m.from == holder.id {
				c.deliverMessage(m)
			}
		}
		return source.findSubscriber(holder.id).feed.state
	}
	source.observeEpoch(r.state.Epoch+1, nil)
	require.Equal(t, feedStopped, requestFeed())
	r.observeEpoch(source.state.Epoch, nil)
	require.Equal(t, feedRequested, requestFeed())
}

// A grant age holds only for the entries that the voter had when it measured the age (rule R3).
func TestEachLogBatchReportsItsOwnGrantAges(t *testing.T) {
	c := newTestCluster(t)
	follower, holder := c.findNode(consensus.Follower), c.nodes[testVoterCount]
	e, v := follower.engine, follower.getVoter()
	outbox := e.getOutbox(e.getPeer(c.findNode(consensus.Leader).id), transport.RaftChannel)
	*outbox = message.Leaderless{}.AppendTo(nil, 0) // Other records normally precede the acknowledgement.
	expectedAges := []time.Duration{time.Second, 0}
	for _, age := range expectedAges {
		e.getPeer(holder.id).voterStream.state.AnswerRequest(holder.engine.clock.now, true, e.clock.now.Add(-age))
		e.logWriter.FinishBatch(e.clock.now)
		v.broadcastDurableAck(v.log.GetLast())
	}

	var ages []time.Duration
	var currentAge time.Duration
	for d := message.NewDecoder(*outbox, 1); d.ReadNext(); {
		switch d.Kind {
		case message.GrantAgesKind:
			reported := d.ReadGrantAges()
			currentAge = 0
			if index := slices.IndexFunc(reported, func(age lease.GrantAge) bool { return age.Process == holder.engine.processID }); index >= 0 {
				currentAge = reported[index].Age
			}
		case message.DurableKind:
			ages = append(ages, currentAge)
		default:
		}
	}
	require.Equal(t, expectedAges, ages)
}

func TestLocalReadDoesNotAllocate(t *testing.T) {
	holder := newTestCluster(t).nodes[testVoterCount]
	keys, records, buffer := [][]byte{[]byte("counter")}, make([]storage.Record, 1), make([]byte, 0, 1024)
	var isServed bool
	require.Zero(t, testing.AllocsPerRun(10, func() { _, isServed = holder.engine.ReadLocal(0, keys, records, &buffer) }))
	require.True(t, isServed)
}

// Readers see a grant at once, and so before the engine publishes the other changes of the call.
func TestReplyPublishesItsIntents(t *testing.T) {
	c := newTestCluster(t)
	source, holder := c.findNode(consensus.Leader), c.nodes[testVoterCount]
	r, p := holder.getReplica(), source.engine.getPeer(holder.id)
	position := r.state.Log.GetLast()
	position.Index++
	entry, err := rangelog.DecodeEntry(position, rangelog.EncodeCommand(rangelog.RequestID{}, rangelog.Schedule{}, nil, []storage.Write{{Key: []byte("counter")}}))
	require.NoError(t, err)
	source.getVoter().announceEntries([]*rangelog.Entry{entry})
	source.engine.sendLeaseReply(p)
	for _, m := range c.messages {
		if m.to == holder.id && m.channel == transport.LeaseChannel {
			holder.engine.receiveLeaseMessage(holder.engine.getPeer(m.from), new(message.NewDecoder(m.payload, 1)))
		}
	}
	require.Len(t, r.view.Load().Intents.GetLastRun(), 1)
}
