package transport

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

const (
	testClusterID = 7
	testTimeout   = time.Minute
)

var testVersions = VersionRange{minWireVersion, maxWireVersion}

// testNode is a Transport that records its log and the sequence number of each received message.
type testNode struct {
	*Transport
	clusterID atomic.Uint64

	mutex     sync.Mutex
	sequences []uint64
	log       bytes.Buffer
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func newTestNode(t testing.TB, options Options, clusterID uint64) *testNode {
	t.Helper()
	node := new(testNode)
	node.clusterID.Store(clusterID)
	options.LeasePeriod = cmp.Or(options.LeasePeriod, time.Hour)
	options.ListenAddress = "127.0.0.1:0"
	options.Logger = slog.New(slog.NewTextHandler(node, nil))
	options.GetClusterID = node.clusterID.Load
	if options.GetShardCount == nil {
		options.GetShardCount = func() int { return 1 }
	}
	if options.JoinCluster == nil {
		options.JoinCluster = func(id uint64, _ int) error {
			node.clusterID.Store(id)
			return nil
		}
	}
	var err error
	node.Transport, err = Listen(options)
	require.NoError(t, err)
	node.timeouts.fallback = testTimeout
	node.timeouts.message, node.timeouts.handshake, node.timeouts.stall = testTimeout, testTimeout, testTimeout
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	return node
}

// newTestCluster has node 1 in site a and node 2 in site b.
func newTestCluster(firstAddress, secondAddress string) *topology.Cluster {
	return &topology.Cluster{RangeCount: 16, Nodes: []topology.Node{
		{ID: 1, Name: "a-0", Site: "a", PeerAddress: firstAddress},
		{ID: 2, Name: "b-0", Site: "b", PeerAddress: secondAddress},
	}}
}

func linkNodes(first, second *testNode) {
	cluster := newTestCluster(first.GetAddress(), second.GetAddress())
	first.SetCluster(cluster)
	second.SetCluster(cluster)
}

func newTestEmulator(t testing.TB, localSite string, roundTripMilliseconds float64) *wan.Emulator {
	emulator, err := wan.NewEmulator(&wan.Topology{
		Sites:                 []topology.Site{{Name: "a"}, {Name: "b"}},
		RoundTripMilliseconds: [][]float64{{0, roundTripMilliseconds}, {roundTripMilliseconds, 0}},
	}, localSite)
	require.NoError(t, err)
	return emulator
}

// buildPayload repeats sequence wordCount times.
func buildPayload(sequence uint64, wordCount int) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, sequence), wordCount)
}

// recordMessage is a Handler. It records a corrupt payload as sequence number 0, which no test sends.
func (n *testNode) recordMessage(_ topology.NodeID, _ Channel, payload []byte) {
	if len(payload) == 0 {
		return
	}
	sequence := binary.LittleEndian.Uint64(payload)
	if !bytes.Equal(payload, buildPayload(sequence, len(payload)/8)) {
		sequence = 0
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sequences = append(n.sequences, sequence)
}

func (n *testNode) getSequences() []uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.sequences)
}

// requireSequences waits for the last of expected, and compares everything received until then.
func (n *testNode) requireSequences(t testing.TB, expected ...uint64) {
	t.Helper()
	waitUntil(t, "the last message arrives", func() bool { return slices.Contains(n.getSequences(), expected[len(expected)-1]) })
	if actual := n.getSequences(); !slices.Equal(actual, expected) {
		t.Fatalf("received %v, expected %v", actual, expected)
	}
}

// Write receives the node's log.
func (n *testNode) Write(line []byte) (int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.log.Write(line)
}

func (n *testNode) countLogLines(text string) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return strings.Count(n.log.String(), text)
}

// waitForFailedHandshakes returns once at least two more connections of the node have ended.
func (n *testNode) waitForFailedHandshakes(t testing.TB) {
	expected := n.connectionSequence.Load() + 3
	waitUntil(t, "the node redials", func() bool { return n.connectionSequence.Load() >= expected })
}

// dialAsFirstNode sends node 1's handshake to receiver.
func dialAsFirstNode(t testing.TB, receiver *testNode, incarnation, sequence uint64) net.Conn {
	connection, err := net.Dial("tcp", receiver.GetAddress())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	require.NoError(t, writeHandshake(connection, handshake{versions: testVersions, handshakeHeader: handshakeHeader{
		Sender: 1, Receiver: 2, ClusterID: testClusterID, RangeCount: 16, Incarnation: incarnation, Sequence: sequence,
	}}))
	return connection
}

func requireAccepted(t testing.TB, connection net.Conn) {
	t.Helper()
	reply, _, err := readHandshake(connection, testVersions)
	if err != nil || reply.IsAccepted != 1 {
		t.Fatalf("reply is %+v with error %v, expected acceptance", reply, err)
	}
}

func writeSequences(t testing.TB, connection net.Conn, sequences ...uint64) {
	var frames []byte
	for _, sequence := range sequences {
		frames = append(frames, encodeFrame(nil, buildPayload(sequence, 1)).Bytes...)
	}
	_, err := connection.Write(frames)
	require.NoError(t, err)
}
