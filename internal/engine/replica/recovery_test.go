package replica

import (
	"testing"
	"time"

	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
)

// TestRecoveryTakesCommitIndexOfAdoptedLog builds Figure 8 of the Raft paper while one rebooted voter collects answers.
func TestRecoveryTakesCommitIndexOfAdoptedLog(t *testing.T) {
	c := newFiveVoterCluster(t)
	first, second, lagging, rebooted, holder := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[4], c.nodes[5]
	reply := first.submitSet([]byte("active"))
	c.runUntil("the first write", func() bool { return *reply != "" })
	c.runFor(5 * time.Second)

	// Node 5 reboots with an undamaged disk. Only its feed reaches any node.
	c.setLinks(linkDropping, transport.FeedChannel, c.nodes[:4], c.nodes)
	c.setLinks(linkDropping, transport.SnapshotChannel, c.nodes[:4], c.nodes)
	rebooted.log.Reopen(false)
	c.requireNoError(rebooted.startEngine())
	c.setLinks(linkDelayed, transport.RaftChannel, listNodes(rebooted), c.nodes)
	c.runFor(900 * time.Millisecond)

	// Node 1 appends an entry that fills one append message, and replicates it to no voter.
	index := first.getVoter().log.GetLastIndex() + 1
	c.setLinks(linkDropping, transport.RaftChannel, listNodes(first), c.nodes)
	reply = first.submitSet(make([]byte, command.MaxValueSize))
	c.runUntil("node 1 has the large entry", func() bool { return first.getVoter().log.GetLastIndex() >= index })
	c.setLinks(linkDropping, transport.RequestChannel, listNodes(first), c.nodes)

	// Node 2 wins a term, and replicates its first entry to no voter.
	second.getVoter().campaign(false)
	c.runUntil("node 3 has voted for node 2", func() bool { return lagging.getVoter().log.HardState.Vote == second.id })
	c.setLinks(linkDropping, transport.RaftChannel, listNodes(second), c.nodes)
	c.runUntil("node 2 leads", func() bool { return second.getVoter().leader != nil })
	c.runFor(10 * time.Millisecond)

	// Node 1 campaigns. Nodes 1, 2 and 4 answer node 5 before node 1 wins.
	c.setLinks(linkOpen, transport.RaftChannel, listNodes(first), c.nodes)
	c.setLinks(linkDelayed, transport.RaftChannel, listNodes(lagging), listNodes(first))
	first.getVoter().campaign(true)
	c.runUntil("node 2 steps down", func() bool { return second.getVoter().leader == nil })
	c.runFor(10 * time.Millisecond)
	c.setLinks(linkOpen, transport.RaftChannel, listNodes(second), c.nodes)
	c.setLinks(linkOpen, transport.RaftChannel, listNodes(rebooted), listNodes(first, second, c.nodes[3]))
	c.runUntil("node 5 has three answers", func() bool { return rebooted.getVoter().recovery.GetAnswerCount() == 3 })

	// Node 1 commits the large entry. Node 3 receives it, but not the entry of the new term, and then answers.
	// The other voters and node 5 exchange no further reports of their committed positions.
	c.setLinks(linkDelayed, transport.LeaseChannel, c.nodes[:4], listNodes(rebooted))
	c.setLinks(linkDelayed, transport.LeaseChannel, listNodes(rebooted), c.nodes[:4])
	c.setLinks(linkDropping, transport.RaftChannel, listNodes(first), listNodes(lagging))
	c.setLinks(linkOpen, transport.RaftChannel, listNodes(lagging), listNodes(first))
	c.runUntil("node 1 has committed", func() bool { return first.getVoter().log.HardState.Commit > index })
	c.setLinks(linkOpen, transport.RaftChannel, listNodes(first), listNodes(lagging))
	c.runUntil("node 3 has the large entry", func() bool { return lagging.getVoter().log.HardState.Commit >= index })
	c.setLinks(linkDelayed, transport.RaftChannel, listNodes(first), listNodes(lagging))
	c.setLinks(linkOpen, transport.RaftChannel, listNodes(rebooted), listNodes(lagging))
	c.runUntil("node 5 has adopted a log", func() bool { return rebooted.engine.counters.RecoveryCount > 0 })
	c.runFor(20 * time.Millisecond)
	c.setLinks(linkOpen, transport.RaftChannel, c.nodes, c.nodes)
	c.runUntil("the large write is answered", func() bool { return *reply != "" })

	if expected, actual := first.getReplica().state.Log.GetPosition(index), rebooted.getReplica().state.Log; actual.GetLastIndex() >= index && actual.GetPosition(index) != expected {
		t.Errorf("node 5 has committed %+v, expected %+v", actual.GetPosition(index), expected)
	}
	var staleDuration time.Duration
	for range 1200 {
		records := make([]storage.Record, 1)
		_, isServed := holder.engine.ReadLocal(holder.engine.cluster.LocateKey([]byte("card")), [][]byte{[]byte("card")}, records, new([]byte))
		if isServed && *reply == "+OK\r\n" && string(records[0].Value) == "active" {
			staleDuration += c.stepDuration
		}
		c.runStep()
	}
	if staleDuration > 0 {
		t.Errorf("node 6 reads the previous value for %v after the write was acknowledged", staleDuration)
	}
	clear(c.links)
	c.runFor(30 * time.Second)
	for _, n := range c.nodes {
		if blockages := n.engine.GetStatus().Blockages; len(blockages) > 0 {
			t.Errorf("node %d reports %v 30 s after the last fault", n.id, blockages)
		}
	}
}
