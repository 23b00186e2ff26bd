package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

const testAppendBytes = 4096

// testGroup has three voters whose writes are durable at once. Node 1 leads.
type testGroup struct {
	t     *testing.T
	nodes [3]*Node
}

func newTestGroup(t *testing.T) *testGroup {
	g := &testGroup{t: t}
	for index := range g.nodes {
		log := NewRaftLog(storage.LogBase{Position: storage.Position{Term: 1, Index: 1}, Voters: []topology.NodeID{1, 2, 3}})
		log.HardState = storage.HardState{Term: 1, Commit: 1}
		var err error
		g.nodes[index], err = NewNode(topology.NodeID(index+1), &log, testAppendBytes)
		require.NoError(t, err)
	}
	g.nodes[0].StartCampaign(2)
	g.deliverMessages()
	g.nodes[0].StepDeferredInput()
	g.deliverMessages()
	g.requireApplied(2)
	return g
}

func takeMessages(n *Node) (messages []Message) {
	for ready, hasOutput := n.TakeReady(nil); hasOutput; ready, hasOutput = n.TakeReady(nil) {
		messages, _ = n.CompleteWrite(ready.Responses, append(messages, ready.Messages...))
	}
	return messages
}

// deliverMessages runs the group until it is idle, and returns the number of messages between different nodes.
func (g *testGroup) deliverMessages() (count int) {
	for pending := takeMessages(g.nodes[0]); len(pending) > 0; pending = pending[1:] {
		m, err := DecodeMessage(pending[0].AppendTo(nil))
		require.NoError(g.t, err)
		if m.From != m.To {
			count++
		}
		if n := g.nodes[m.To-1]; m.Type != AppendResponse || !n.DeferAck(&m) {
			n.StepMessage(&m)
			pending = append(pending, takeMessages(n)...)
		}
	}
	return count
}

func (g *testGroup) proposeData(data ...[]byte) (entries []*rangelog.Entry) {
	for index := range data {
		proposed, err := rangelog.DecodeEntry(storage.Position{Term: 2, Index: g.nodes[0].log.GetLastIndex() + 1 + uint64(index)}, data[index])
		require.NoError(g.t, err)
		entries = append(entries, proposed)
	}
	g.nodes[0].ProposeEntries(entries)
	return entries
}

func buildData(size int) []byte {
	return append([]byte{byte(rangelog.DigestEntry)}, make([]byte, size)...)
}

func (g *testGroup) requireApplied(index uint64) {
	for _, n := range g.nodes {
		require.Equal(g.t, index, n.appliedIndex, "applied index of node %d", n.id)
	}
}

func TestCommitIndexTravelsWithNextProposal(t *testing.T) {
	g := newTestGroup(t)
	for index := uint64(3); index < 10; index++ {
		g.proposeData(buildData(int(index)))
		require.Equal(t, 4, g.deliverMessages(), "one append and one response for each follower")
		require.Equal(t, buildData(int(index)), g.nodes[2].log.GetEntry(index).Data)
		g.requireApplied(index - 1)
	}
	require.True(t, g.nodes[0].HasDeferredAcks())
	g.nodes[0].StepDeferredInput()
	g.deliverMessages()
	g.requireApplied(9)
}

func TestAckThatReleasesEntriesIsNotDeferred(t *testing.T) {
	g := newTestGroup(t)
	entries := g.proposeData(buildData(testAppendBytes), buildData(testAppendBytes), buildData(testAppendBytes))
	require.GreaterOrEqual(t, g.deliverMessages(), 4*len(entries), "each entry needs its own append")
	g.requireApplied(5)
	require.Same(t, entries[2], g.nodes[0].log.GetEntry(5))
}

func TestDeferredAckPrecedesLaterInput(t *testing.T) {
	g := newTestGroup(t)
	g.proposeData(buildData(1))
	g.deliverMessages()
	g.nodes[0].RaiseTerm(3)
	takeMessages(g.nodes[0])
	require.Equal(t, storage.HardState{Term: 3, Commit: 3}, g.nodes[0].log.HardState)
	require.False(t, g.nodes[0].DeferAck(&Message{Type: AppendResponse, From: 2, Term: 3}))
}

func TestAppendOfReplacedEntryIsNotSent(t *testing.T) {
	g := newTestGroup(t)
	g.proposeData(buildData(1))
	replacement := &rangelog.Entry{Position: storage.Position{Term: 3, Index: 3}}
	g.nodes[0].StepMessage(&Message{Type: Append, From: 2, To: 1, Term: 3, Position: g.nodes[0].log.GetLast(), Entries: []*rangelog.Entry{replacement}})
	for _, m := range takeMessages(g.nodes[0]) {
		require.Equal(t, AppendResponse, m.Type)
	}
	require.Same(t, replacement, g.nodes[0].log.GetEntry(3))
}

func TestDeclinedVoterChangeBecomesEmptyEntry(t *testing.T) {
	g := newTestGroup(t)
	g.proposeData(rangelog.EncodeVoterChange(3, []topology.NodeID{1, 2}), rangelog.EncodeVoterChange(2, []topology.NodeID{1}))
	g.deliverMessages()
	for _, n := range g.nodes {
		require.Equal(t, rangelog.VoterEntry, n.log.GetEntry(3).Kind)
		require.Equal(t, rangelog.EmptyEntry, n.log.GetEntry(4).Kind)
	}
}
