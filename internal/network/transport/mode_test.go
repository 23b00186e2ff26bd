package transport

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

var allChannels = []Channel{LeaseChannel, RaftChannel, FeedChannel, SnapshotChannel, RequestChannel}

// newTestCredentials returns the credentials of nodes 1 and 2, signed by a new authority.
func newTestCredentials(t testing.TB) (credentials [2]*TLSOptions) {
	directory, nodes := t.TempDir(), newTestCluster("127.0.0.1:1", "127.0.0.1:2").Nodes
	for index := range nodes {
		nodes[index].ClientAddress, nodes[index].AdminAddress = nodes[index].PeerAddress, nodes[index].PeerAddress
	}
	err := security.CreateDirectory(directory, nodes)
	require.NoError(t, err)
	for index, node := range nodes {
		loaded, err := security.LoadCredentials(directory, node.Name)
		require.NoError(t, err)
		credentials[index] = &TLSOptions{GetServerConfig: loaded.GetPeerServerConfig, GetClientConfig: loaded.GetPeerClientConfig, GetPeerName: security.GetPeerName}
	}
	return credentials
}

// testMode is one combination of TLS and datagrams.
type testMode struct {
	credentials      [2]*TLSOptions
	datagramChannels []Channel
}

func (m testMode) newNode(t testing.TB, id topology.NodeID, emulator *wan.Emulator) *testNode {
	options := Options{NodeID: id, TLS: m.credentials[id-1], DatagramChannels: m.datagramChannels}
	if emulator != nil {
		options.WrapNetwork = emulator.WrapNetwork
	}
	return newTestNode(t, options, testClusterID)
}

// newPair returns two nodes of one cluster. The receiver is not started.
func (m testMode) newPair(t testing.TB, senderEmulator *wan.Emulator) (sender, receiver *testNode) {
	sender, receiver = m.newNode(t, 1, senderEmulator), m.newNode(t, 2, nil)
	linkNodes(sender, receiver)
	return sender, receiver
}

func runInAllModes(t *testing.T, test func(*testing.T, testMode)) {
	for _, credentials := range [][2]*TLSOptions{{}, newTestCredentials(t)} {
		for _, channels := range [][]Channel{nil, allChannels} {
			t.Run(fmt.Sprintf("tls=%v,datagram=%v", credentials[0] != nil, channels != nil), func(t *testing.T) {
				t.Parallel()
				test(t, testMode{credentials: credentials, datagramChannels: channels})
			})
		}
	}
}

func TestUnauthenticatedPeersAreRefused(t *testing.T) {
	t.Parallel()
	trusted, foreign := newTestCredentials(t), newTestCredentials(t)
	for name, test := range map[string]struct {
		sender, receiver *TLSOptions
		expectedReason   string
	}{
		"sender claims another ID":      {trusted[1], trusted[1], `certificate is for node \"b-0\", expected \"a-0\"`},
		"receiver has another name":     {trusted[0], trusted[0], "TLS handshake"},
		"sender of another authority":   {foreign[0], trusted[1], "TLS handshake"},
		"receiver of another authority": {trusted[0], foreign[1], "TLS handshake"},
		"sender without TLS":            {nil, trusted[1], "does not look like a TLS handshake"},
		"receiver without TLS":          {trusted[0], nil, "all nodes or none must use TLS"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sender := newTestNode(t, Options{NodeID: 1, TLS: test.sender}, testClusterID)
			receiver := newTestNode(t, Options{NodeID: 2, TLS: test.receiver}, 0)
			linkNodes(sender, receiver)
			receiver.Start(receiver.recordMessage)
			sender.Send(2, RaftChannel, buildPayload(1, 1))
			sender.waitForFailedHandshakes(t)
			waitUntil(t, "a node logs the reason", func() bool {
				return sender.countLogLines(test.expectedReason)+receiver.countLogLines(test.expectedReason) > 0
			})
			if len(receiver.getSequences()) != 0 || receiver.clusterID.Load() != 0 {
				t.Error("a message was delivered or a cluster ID was adopted")
			}
		})
	}
}

func TestSendDoesNotBlockOnFullSocket(t *testing.T) {
	t.Parallel()
	runInAllModes(t, func(t *testing.T, mode testMode) {
		sender, receiver := mode.newPair(t, nil)
		released := make(chan struct{})
		receiver.Start(func(peer topology.NodeID, channel Channel, payload []byte) {
			receiver.recordMessage(peer, channel, payload)
			select {
			case <-released:
			case <-t.Context().Done():
			}
		})
		expected := []uint64{1}
		sender.Send(2, FeedChannel, buildPayload(1, 1))
		receiver.requireSequences(t, 1)
		for sender.GetQueuedBytes(2, FeedChannel) < 1<<20 {
			expected = append(expected, uint64(len(expected)+1))
			sender.Send(2, FeedChannel, buildPayload(uint64(len(expected)), 5000))
		}
		close(released)
		receiver.requireSequences(t, expected...)
	})
}

func TestDatagramsCrossEmulatedCut(t *testing.T) {
	t.Parallel()
	emulator := newTestEmulator(t, "a", 4)
	sender, receiver, sent := newDatagramPair(t, emulator)
	receiver.requireSequences(t, sent...)
	require.NoError(t, emulator.SetFaults(wan.Faults{Cuts: []wan.Link{{From: "a", To: "b"}}}))
	sender.sendNext(&sent, 1000)
	waitUntil(t, "the sender retransmits", func() bool { return sender.GetStatistics().Datagrams.RetransmittedCount > 2 })
	receiver.requireSequences(t, sent[:len(sent)-1]...)
	require.NoError(t, emulator.SetFaults(wan.Faults{}))
	receiver.requireSequences(t, sent...)
}
