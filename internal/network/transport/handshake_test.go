package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

func TestClusterIDIsAdoptedAfterCutHeals(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ senderID, receiverID uint64 }{{0, testClusterID}, {testClusterID, 0}} {
		emulator := newTestEmulator(t, "a", 0)
		require.NoError(t, emulator.SetFaults(wan.Faults{Cuts: []wan.Link{{From: "b", To: "a"}}}))
		sender := newTestNode(t, Options{NodeID: 1, WrapNetwork: emulator.WrapNetwork}, test.senderID)
		receiver := newTestNode(t, Options{NodeID: 2}, test.receiverID)
		linkNodes(sender, receiver)
		receiver.Start(receiver.recordMessage)
		sender.Send(2, RaftChannel, buildPayload(1, 1))
		waitUntil(t, "a connection attempt fails", func() bool { return sender.countLogLines("cuts the path to site b") > 0 })
		if sender.clusterID.Load() != test.senderID || receiver.clusterID.Load() != test.receiverID {
			t.Fatalf("a cluster ID was adopted across a cut: %+v", test)
		}
		require.NoError(t, emulator.SetFaults(wan.Faults{}))
		receiver.requireSequences(t, 1)
		if sender.clusterID.Load() != testClusterID || receiver.clusterID.Load() != testClusterID {
			t.Fatalf("a message arrived before the adoption: %+v", test)
		}
	}
}

func TestIncompatiblePeersAreRefused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options        Options
		senderID       uint64
		receiverID     uint64
		rangeCount     int
		removesSender  bool
		expectedReason string
	}{
		"no cluster IDs": {options: Options{NodeID: 2}, rangeCount: 16},
		"cluster ID":     {Options{NodeID: 2}, 7, 8, 16, false, "cluster ID is 0000000000000007"},
		"range count":    {Options{NodeID: 2}, 7, 0, 32, false, "range count is 16, expected 32"},
		"node ID":        {Options{NodeID: 3}, 7, 0, 16, false, "this is node 3"},
		"membership":     {Options{NodeID: 2}, 0, 7, 16, true, "node 1 is not in"},
		"settings":       {Options{NodeID: 2, SharedSettings: map[string]string{"lease_period": "1s"}}, 0, 7, 16, false, `lease_period is \"2s\", expected \"1s\"`},
		"failed adoption": {
			Options{NodeID: 2, JoinCluster: func(uint64, int) error { return errors.New("disk is full") }},
			7, 0, 16, false, "disk is full",
		},
	} {
		t.Run(name, func(t *testing.T) {
			sender := newTestNode(t, Options{NodeID: 1, SharedSettings: map[string]string{"lease_period": "2s"}}, test.senderID)
			receiver := newTestNode(t, test.options, test.receiverID)
			linkNodes(sender, receiver)
			cluster := newTestCluster(sender.GetAddress(), receiver.GetAddress())
			cluster.RangeCount = test.rangeCount
			if test.removesSender {
				cluster.Nodes = cluster.Nodes[1:]
			}
			receiver.SetCluster(cluster)
			receiver.Start(receiver.recordMessage)
			sender.Send(2, RaftChannel, buildPayload(1, 1))
			sender.waitForFailedHandshakes(t)
			if len(receiver.getSequences()) != 0 || sender.clusterID.Load() != test.senderID || receiver.clusterID.Load() != test.receiverID {
				t.Error("a message was delivered or a cluster ID was adopted")
			}
			if lineCount := receiver.countLogLines(test.expectedReason); test.expectedReason != "" && lineCount != 1 {
				t.Errorf("log has %d lines with %q, expected 1", lineCount, test.expectedReason)
			}
		})
	}
}

func TestUnknownNodeIsReportedOnlyWithTheSameClusterID(t *testing.T) {
	t.Parallel()
	for _, clusterID := range []uint64{0, testClusterID + 1, testClusterID} {
		var reportedID atomic.Uint32
		sender := newTestNode(t, Options{NodeID: 1}, clusterID)
		receiver := newTestNode(t, Options{NodeID: 2, ReportUnknownNode: func(id topology.NodeID) { reportedID.Store(uint32(id)) }}, testClusterID)
		linkNodes(sender, receiver)
		cluster := newTestCluster(sender.GetAddress(), receiver.GetAddress())
		cluster.Nodes = cluster.Nodes[1:]
		receiver.SetCluster(cluster)
		receiver.Start(receiver.recordMessage)
		sender.Send(2, RaftChannel, buildPayload(1, 1))
		sender.waitForFailedHandshakes(t)
		require.Equal(t, clusterID == testClusterID, reportedID.Load() == 1, "cluster ID %d", clusterID)
	}
}

func TestClusterIDOfAnotherDeploymentIsNotAdopted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		memberDeploymentID, emptyDeploymentID uint64
		expectedReason                        string
	}{
		"both have an ID":               {1, 2, "different clusters"},
		"only the member has an ID":     {1, 0, "different clusters"},
		"only the empty node has an ID": {0, 2, "different clusters"},
		"neither has an ID":             {0, 0, "another name or peer_addr"},
	} {
		for _, isSenderEmpty := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isSenderEmpty=%t", name, isSenderEmpty), func(t *testing.T) {
				member := newTestNode(t, Options{NodeID: 1, DeploymentID: test.memberDeploymentID}, testClusterID)
				empty := newTestNode(t, Options{NodeID: 2, DeploymentID: test.emptyDeploymentID}, 0)
				linkNodes(member, empty)
				if test.memberDeploymentID == test.emptyDeploymentID {
					cluster := newTestCluster(member.GetAddress(), empty.GetAddress())
					cluster.Nodes[0].Name = "other-0"
					empty.SetCluster(cluster)
				}
				sender, receiver := member, empty
				if isSenderEmpty {
					sender, receiver = empty, member
				}
				receiver.Start(receiver.recordMessage)
				sender.Send(receiver.options.NodeID, RaftChannel, buildPayload(1, 1))
				waitUntil(t, "the handshake ends", func() bool {
					return receiver.countLogLines(test.expectedReason) > 0 || empty.clusterID.Load() != 0
				})
				require.Zero(t, empty.clusterID.Load())
			})
		}
	}
}

func FuzzReadHandshake(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHandshake(&seed, handshake{testVersions, handshakeHeader{Sender: 1, Channel: FeedChannel}, map[string]string{"lease_period": "2s"},
		handshakeExtension{rank: 1, refusal: refusal{notMemberCode, "reason"}}}))
	f.Add(seed.Bytes())
	f.Add([]byte("LKVP\x01\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, _, err := readHandshake(bytes.NewReader(input), testVersions)
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		require.NoError(t, writeHandshake(&encoded, decoded))
		decodedAgain, _, err := readHandshake(&encoded, testVersions)
		require.NoError(t, err)
		require.Equal(t, decoded, decodedAgain)
		require.Less(t, decoded.Channel, ChannelCount)
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(append(encodeFrame(nil, nil).Bytes, encodeFrame(nil, []byte("payload")).Bytes...))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	probeFrame := binary.LittleEndian.AppendUint32(nil, probeMarker)
	f.Add(slices.Concat(switchFrame, encodeFrame(nil, []byte("a")).Bytes, probeFrame, encodeFrame(nil, nil).Bytes))
	f.Fuzz(func(t *testing.T, input []byte) {
		var assembler frameAssembler
		for piece := range slices.Chunk(input, 3) {
			assembler.addBytes(piece)
		}
		reader := bufio.NewReaderSize(bytes.NewReader(input), 16)
		for {
			// Only datagram streams have probes, so only the assembler skips them.
			if remainder, isProbe := bytes.CutPrefix(input, probeFrame); isProbe {
				input = remainder
				reader.Reset(bytes.NewReader(input))
				continue
			}
			payload, err := readFrame(reader)
			if err != nil {
				break
			}
			frame := switchFrame
			if payload != nil {
				frame = encodeFrame(nil, payload).Bytes
			}
			remainder, isPrefix := bytes.CutPrefix(input, frame)
			if !isPrefix {
				t.Fatalf("input %x decodes as %x", input, payload)
			}
			if !bytes.Equal(assembler.payloads[0], payload) || (assembler.payloads[0] == nil) != (payload == nil) {
				t.Fatalf("assembler returned %x, expected %x", assembler.payloads[0], payload)
			}
			input, assembler.payloads = remainder, assembler.payloads[1:]
		}
		if len(assembler.payloads) != 0 {
			t.Fatalf("assembler returned the extra payloads %x", assembler.payloads)
		}
	})
}

func TestSecondNodeWithTheSameIDIsRefused(t *testing.T) {
	t.Parallel()
	sender, receiver := newTestNode(t, Options{NodeID: 1}, testClusterID), newTestNode(t, Options{NodeID: 2}, testClusterID)
	linkNodes(sender, receiver)
	cluster := newTestCluster(sender.GetAddress(), receiver.GetAddress())
	cluster.Nodes[0].Name = "other-0"
	receiver.SetCluster(cluster)
	receiver.Start(receiver.recordMessage)
	sender.Send(2, RaftChannel, buildPayload(1, 1))
	sender.waitForFailedHandshakes(t)
	require.Empty(t, receiver.getSequences())
	require.Equal(t, 1, receiver.countLogLines("is not other-0"))
}
