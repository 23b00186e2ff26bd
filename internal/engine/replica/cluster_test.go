package replica

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/changestream/changelog"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage"
	"github.com/leasekv/leasekv/internal/storage/memory"
)

const (
	testVoterCount = 3
	stepDuration   = 25 * time.Millisecond
)

// testCluster has one range. Unlike the simulator, it exposes the engines' state.
// Any Host.Fail fails the test, unless allowsFailure is set.
type testCluster struct {
	t             testing.TB
	configuration *topology.Cluster
	nodes         []*testNode
	now           clock.Instant
	messages      []testMessage // In flight.
	links         map[testLink]linkState
	stepDuration  time.Duration
	logOutput     bytes.Buffer
	allowsFailure bool
}

type testMessage struct {
	from, to topology.NodeID
	channel  transport.Channel
	payload  []byte
}

// testNode implements Host, transport.Network and clock.Source.
type testNode struct {
	cluster   *testCluster
	id        topology.NodeID
	engine    *Engine
	store     *memory.Store
	log       *memory.Log
	tasks     []func()
	isStopped bool
}

func (n *testNode) Run(_ Queue, work, done func())                      { n.tasks = append(n.tasks, work, done) }
func (*testNode) GetCPUTime() time.Duration                             { return 0 }
func (*testNode) SaveCluster(*topology.Cluster)                         {}
func (*testNode) SaveSettings(*settings.Settings)                       {}
func (*testNode) GetQueuedBytes(topology.NodeID, transport.Channel) int { return 0 }
func (n *testNode) ReadFast() clock.Reading                             { return n.Read() }
func (n *testNode) getReplica() *replica                                { return n.engine.getReplica(0) }
func (n *testNode) getVoter() *voter                                    { return n.getReplica().voter }

func (n *testNode) Read() clock.Reading {
	return clock.Reading{Elapsed: n.cluster.now, Wall: clock.Unbounded, SystemTime: 1e18 + int64(n.cluster.now)}
}

func (n *testNode) Send(to topology.NodeID, channel transport.Channel, payload []byte) {
	n.cluster.messages = append(n.cluster.messages, testMessage{n.id, to, channel, slices.Clone(payload)})
}

func (n *testNode) Fail(err error) {
	n.isStopped = true
	if !n.cluster.allowsFailure {
		n.cluster.t.Fatalf("node %d stops: %v", n.id, err)
	}
}

// newTestCluster returns a cluster that has a leader and has committed a write.
func newTestCluster(t testing.TB) *testCluster {
	c := bootstrapTestCluster(t, testVoterCount, 1, stepDuration)
	c.requireConvergence()
	return c
}

// bootstrapTestCluster numbers the voters first. holderCount is the number of other nodes.
func bootstrapTestCluster(t testing.TB, voterCount, holderCount int, stepDuration time.Duration) *testCluster {
	c := &testCluster{t: t, now: clock.Instant(time.Hour), stepDuration: stepDuration, links: map[testLink]linkState{}}
	var sites []topology.Site
	var nodes []topology.Node
	for index := range voterCount + holderCount {
		id, name := topology.NodeID(index+1), fmt.Sprint("site", index)
		sites = append(sites, topology.Site{Name: name, Region: name, IsVoter: index < voterCount})
		nodes = append(nodes, topology.Node{ID: id, Name: name, Site: name, PeerAddress: name + ":1", ClientAddress: name + ":2", AdminAddress: name + ":3"})
		c.nodes = append(c.nodes, &testNode{cluster: c, id: id, store: memory.NewStore(), log: memory.NewLog()})
	}
	var err error
	c.configuration, err = topology.NewCluster(1, 1, sites, nodes)
	c.requireNoError(err)
	for _, n := range c.nodes {
		c.requireNoError(n.startEngine())
		n.engine.Bootstrap(func() {})
	}
	return c
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (n *testNode) startEngine() error {
	c := n.cluster
	n.tasks = nil
	n.log.Reopen(true)
	engines, err := NewEngineSet(Options{
		NodeID: n.id, Cluster: c.configuration, LeasePeriod: 2 * time.Second, MemoryBytes: 1 << 30, CheckpointInterval: 2 * time.Second,
		DigestInterval: 5 * time.Second, Clock: n, Random: rand.New(rand.NewPCG(uint64(n.id), uint64(c.now))), Network: n,
		Store: n.store, Log: n.log, Changes: changelog.NewLog(c.configuration.RangeCount, make([]byte, 1<<12), nil), Host: n, Logger: slog.New(slog.NewTextHandler(&c.logOutput, nil)),
	}, 1, func(*Options) {})
	n.isStopped = err != nil
	if err == nil {
		n.engine = engines[0]
	}
	return err
}

// editStoredLog replaces the stored log by the result of edit. The caller then restarts the engine.
func (n *testNode) editStoredLog(edit func(*storage.RangeLog)) {
	logs, err := n.log.Clone().LoadRanges()
	n.cluster.requireNoError(err)
	stored := logs[0]
	if stored == nil {
		stored = &storage.RangeLog{}
	}
	edit(stored)
	for offset := range stored.Entries {
		stored.Entries[offset].Index = stored.Base.Index + 1 + uint64(offset) // Every storage.Log guarantees this.
	}
	n.cluster.requireNoError(n.log.Append([]storage.LogUpdate{
		{Clear: true, Base: &stored.Base, Entries: stored.Entries, HardState: stored.HardState, Metadata: stored.Metadata},
	}))
}

func (c *testCluster) deliverMessage(m testMessage) {
	if index := int(m.to) - 1; index >= 0 && index < len(c.nodes) && !c.nodes[index].isStopped {
		c.nodes[index].callEngine(func() { c.nodes[index].engine.Receive(m.from, m.channel, m.payload) })
	}
}

// runStep delivers the messages in flight, completes the queued disk work, and advances the time.
func (c *testCluster) runStep() {
	messages := c.messages
	c.messages, c.now = nil, c.now.Add(c.stepDuration)
	for _, m := range messages {
		if c.getLinkState(m) == linkDelayed {
			c.messages = append(c.messages, m)
		}
	}
	for _, m := range messages {
		if c.getLinkState(m) == linkOpen {
			c.deliverMessage(m)
		}
	}
	for _, n := range c.nodes {
		tasks := slices.Concat(n.tasks, []func(){func() { n.engine.Advance() }})
		n.tasks = nil
		for _, task := range tasks {
			if !n.isStopped {
				n.callEngine(task)
			}
		}
	}
}

func (c *testCluster) runUntil(description string, isDone func() bool) {
	c.t.Helper()
	for deadline := c.now.Add(time.Minute); !isDone(); c.runStep() {
		if c.now > deadline {
			c.t.Fatalf("timeout while waiting for %s; log:\n%s", description, &c.logOutput)
		}
	}
}

func (n *testNode) submitWrite(done func(reply []byte, isLocal bool)) {
	request, err := command.Parse(2, [][]byte{[]byte("INCR"), []byte("counter")})
	n.cluster.requireNoError(err)
	n.engine.Submit(request, done)
}

// requireConvergence waits until every voter runs, a new write succeeds, and every node has that write.
func (c *testCluster) requireConvergence() {
	c.t.Helper()
	c.runUntil("voters and leases", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			return n.id <= testVoterCount && !n.getReplica().isVoting() || !n.getReplica().lease.IsValid(c.now)
		})
	})
	var isWritten bool
	origin := c.nodes[testVoterCount]
	origin.submitWrite(func(reply []byte, _ bool) { isWritten = reply[0] == ':' })
	c.runUntil("a successful write", func() bool { return isWritten })
	written := origin.getReplica().state.Log.GetLast()
	c.runUntil("replication", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.getReplica().state.Visible.IsBefore(written) })
	})
}

func (c *testCluster) findNode(role consensus.Role) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.getReplica().isVoting() && n.getVoter().role == role })]
}

// startRecoveryRound returns when n, as a voter with a lost log, has sent its queries.
func (n *testNode) startRecoveryRound() {
	n.getVoter().markLogLost()
	n.cluster.runUntil("a recovery query", func() bool { return n.getVoter().recovery.GetPhase() == recovery.Collecting })
}

// receiveRaftMessage sets the sender and the destination, unless the message has them.
func (n *testNode) receiveRaftMessage(from topology.NodeID, m *pb.Message) {
	addressed := &pb.Message{From: new(uint64(from)), To: new(uint64(n.id))}
	proto.Merge(addressed, m)
	data, err := proto.Marshal(addressed)
	n.cluster.requireNoError(err)
	n.receiveRecord(from, wire.AppendBytes([]byte{byte(message.RaftKind), 0}, wire.AppendBytes(nil, data)))
}

func (n *testNode) receiveRecord(from topology.NodeID, record []byte) {
	n.cluster.deliverMessage(testMessage{from, n.id, transport.RaftChannel, record})
}

func (c *testCluster) buildRaftEntry(position storage.Position, entryType pb.EntryType, data []byte) *pb.Entry {
	if entryType == pb.EntryConfChange {
		var err error
		data, err = proto.Marshal(&pb.ConfChange{Context: data})
		c.requireNoError(err)
	}
	return &pb.Entry{Term: &position.Term, Index: &position.Index, Type: &entryType, Data: data}
}

// reportPanic is deferred, so that a panic fails only its subtest.
func reportPanic(t *testing.T) {
	if cause := recover(); cause != nil {
		t.Fatalf("panic: %v\n%s", cause, debug.Stack())
	}
}
