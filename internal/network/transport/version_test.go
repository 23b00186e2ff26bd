package transport

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// connectVersions sends one message between two new nodes with the given ranges.
func connectVersions(t *testing.T, mode testMode, senderVersions, receiverVersions VersionRange) (sender, receiver *testNode) {
	sender, receiver = mode.newPair(t, nil)
	sender.versions, receiver.versions = senderVersions, receiverVersions
	receiver.Start(receiver.recordMessage)
	sender.Send(2, RaftChannel, buildPayload(1, 1))
	return sender, receiver
}

func TestConnectionUsesHighestCommonVersion(t *testing.T) {
	t.Parallel()
	runInAllModes(t, func(t *testing.T, mode testMode) {
		for expected, ranges := range map[WireVersion][2]VersionRange{8: {{8, 8}, {8, 9}}, 9: {{9, 11}, {8, 9}}, 10: {{8, 11}, {9, 10}}} {
			sender, receiver := connectVersions(t, mode, ranges[0], ranges[1])
			receiver.requireSequences(t, 1)
			waitUntil(t, fmt.Sprint("both nodes report version ", expected), func() bool {
				return sender.GetStatistics().LowestVersionInUse == expected && receiver.GetStatistics().LowestVersionInUse == expected
			})
			require.NoError(t, sender.Close())
			waitUntil(t, "the receiver reports no version", func() bool { return receiver.GetStatistics().LowestVersionInUse == 0 })
		}
	})
}

func TestBothNodesLogDisjointVersions(t *testing.T) {
	t.Parallel()
	runInAllModes(t, func(t *testing.T, mode testMode) {
		sender, receiver := connectVersions(t, mode, VersionRange{6, 7}, VersionRange{8, 9})
		sender.waitForFailedHandshakes(t)
		require.Equal(t, 1, sender.countLogLines("the peer supports 8 to 9 and this node 6 to 7;"))
		require.Equal(t, 1, receiver.countLogLines("the peer supports 6 to 7 and this node 8 to 9; "+upgradeHint))
		require.Empty(t, receiver.getSequences())
	})
}

func TestPeerBelowClusterVersionIsRefusedInBothDirections(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		clusterVersion  topology.ClusterVersion
		peerVersions    VersionRange
		expectedRefusal string
	}{
		"downgrade after upgrade finish": {9, VersionRange{8, 8}, "the peer supports 8 and this node 9"},
		"cluster version 7":              {7, VersionRange{7, 8}, "peer's cluster version is 7, expected at least 8; " + upgradeHint},
		"cluster version 6":              {0, VersionRange{6, 8}, "peer's cluster version is 6, expected at least 8; " + upgradeHint},
		"empty disk at the peer":         {8, VersionRange{6, 8}, ""},
		"empty disk at this node":        {0, VersionRange{8, 8}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			current, old := newTestNode(t, Options{NodeID: 1}, testClusterID), newTestNode(t, Options{NodeID: 2}, testClusterID)
			old.versions = test.peerVersions
			linkNodes(current, old)
			old.SetCluster(newTestCluster(current.GetAddress(), old.GetAddress()).WithClusterVersion(0))
			current.SetCluster(newTestCluster(current.GetAddress(), old.GetAddress()).WithClusterVersion(test.clusterVersion))
			current.Start(current.recordMessage)
			old.Start(old.recordMessage)
			current.Send(2, LeaseChannel, buildPayload(1, 1))
			old.Send(1, LeaseChannel, buildPayload(1, 1))
			for _, node := range []*testNode{current, old} {
				if test.expectedRefusal == "" {
					node.requireSequences(t, 1)
					continue
				}
				node.waitForFailedHandshakes(t)
				require.Empty(t, node.getSequences())
				require.Positive(t, current.countLogLines(test.expectedRefusal))
			}
		})
	}
}

func TestVersion5GetsRefusalThatItCanDecode(t *testing.T) {
	t.Parallel()
	_, receiver := testMode{}.newPair(t, nil)
	receiver.Start(receiver.recordMessage)
	connection, err := net.Dial("tcp", receiver.GetAddress())
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write([]byte("LKVP\x05\x00"))
	require.NoError(t, err)
	reply, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Equal(t, []byte{'L', 'K', 'V', 'P', byte(minWireVersion), 0}, reply[:6])
	require.Equal(t, 1, receiver.countLogLines("no common wire version: the peer supports 5 and"))
}

func TestHandshakeOfVersion8(t *testing.T) {
	t.Parallel()
	encoded, err := hex.DecodeString("4c4b5650080008006a00" + "0100000002000000" +
		"030000000000000004000000000000000500000000000000060000000000000007000000000000000800000000000000" +
		"09000000" + "0a000000000000000000000000000000" + "0b0000000201" + "010c6c656173655f706572696f64023273" + "0c0d0e01017803")
	require.NoError(t, err)
	expected := handshake{VersionRange{8, 8}, handshakeHeader{
		Sender: 1, Receiver: 2, DeploymentID: 3, ClusterID: 4, EndpointDigest: 5, NameDigest: 6, Incarnation: 7, Sequence: 8,
		Session: 9, Nonce: [16]byte{10}, RangeCount: 11, Channel: FeedChannel, IsAccepted: 1,
	}, map[string]string{"lease_period": "2s"}, handshakeExtension{
		rank: 12, stalledSequence: 13, stalledByteCount: 14, refusal: refusal{1, "x"}, lastShardIndex: 3,
	}}
	var written bytes.Buffer
	require.NoError(t, writeHandshake(&written, expected))
	require.Equal(t, encoded, written.Bytes())

	const bodySizeOffset = 8
	for _, laterFields := range []string{"", "later fields"} {
		input := slices.Concat(encoded, []byte(laterFields), switchFrame)
		input[bodySizeOffset] += byte(len(laterFields))
		reader := bytes.NewBuffer(input)
		decoded, _, err := readHandshake(reader, expected.versions)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		require.Equal(t, switchFrame, reader.Bytes())
	}
}

func TestSettingOfOnlyOneNodeIsIgnored(t *testing.T) {
	t.Parallel()
	older, newer := map[string]string{"lease_period": "2s"}, map[string]string{"lease_period": "2s", "later": "1"}
	require.NoError(t, checkSharedSettings(older, newer))
	require.NoError(t, checkSharedSettings(newer, older))
	require.ErrorContains(t, checkSharedSettings(newer, map[string]string{"later": "2"}), `later is "2", expected "1"`)
}

func TestUnknownReportIsIgnored(t *testing.T) {
	t.Parallel()
	sender, _ := testMode{}.newPair(t, nil)
	peer := sender.membership.Load().peers[2]
	require.ErrorIs(t, peer.links[FeedChannel].readReports(bytes.NewReader([]byte{1, 255}), nil), io.EOF)
	require.False(t, peer.prefersTCP())
}

func TestRaisedClusterVersionClosesOlderConnection(t *testing.T) {
	t.Parallel()
	sender, receiver := connectVersions(t, testMode{}, VersionRange{8, 8}, VersionRange{8, 9})
	receiver.requireSequences(t, 1)
	receiver.SetCluster(newTestCluster(sender.GetAddress(), receiver.GetAddress()).WithClusterVersion(topology.ClusterVersion9))
	waitUntil(t, "the receiver has no connection", func() bool { return receiver.GetStatistics().LowestVersionInUse == 0 })
}
