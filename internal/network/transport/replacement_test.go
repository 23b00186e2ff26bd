package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/network/peersocket"
)

const testReceiptTimeout = 150 * time.Millisecond

func (n *testNode) hasProblem(kind status.ProblemKind, peerName string) bool {
	return slices.ContainsFunc(n.ListProblems(), func(problem status.Problem) bool { return problem.Kind == kind && problem.Peer == peerName })
}

// runOverTCP runs test with and without TLS.
func runOverTCP(t *testing.T, test func(*testing.T, testMode)) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) { test(t, testMode{}) })
	t.Run("tls", func(t *testing.T) { test(t, testMode{credentials: newTestCredentials(t)}) })
}

func TestHalfOpenConnectionsAreReplaced(t *testing.T) {
	runOverTCP(t, func(t *testing.T, mode testMode) {
		emulator := newTestEmulator(t, "a", 0)
		sender, receiver := mode.newPair(t, emulator)
		sender.timeouts.receipt, receiver.timeouts.receipt = testReceiptTimeout, testReceiptTimeout
		var isReported [2]atomic.Bool
		for index, node := range []*testNode{sender, receiver} {
			node.options.ReportReplacement = func(_ topology.NodeID, channel Channel) {
				isReported[index].CompareAndSwap(false, channel == RaftChannel)
			}
		}
		receiver.Start(receiver.recordMessage)
		sender.Send(2, LeaseChannel, buildPayload(1, 1))
		receiver.requireSequences(t, 1)
		sender.Send(2, RaftChannel, buildPayload(2, 1))
		receiver.requireSequences(t, 1, 2)

		getIdleSocket := func() *stream {
			peer := sender.membership.Load().peers[2]
			peer.mutex.Lock()
			defer peer.mutex.Unlock()
			return peer.links[RaftChannel].socket
		}
		halfOpenSocket := getIdleSocket()
		require.NoError(t, emulator.SetFaults(wan.Faults{HalfOpenCounts: map[string]int{"b": 1}}))
		waitUntil(t, "the idle connection is replaced too", func() bool {
			sender.Send(2, LeaseChannel, nil)
			return getIdleSocket() != halfOpenSocket
		})
		sender.Send(2, RaftChannel, buildPayload(3, 1))
		receiver.requireSequences(t, 1, 2, 3)
		sender.Send(2, LeaseChannel, buildPayload(4, 1))
		receiver.requireSequences(t, 1, 2, 3, 4)
		require.True(t, sender.hasProblem(status.HalfOpenConnection, "b-0"))
		require.Equal(t, 1, sender.countLogLines("stopped delivering"))
		require.True(t, isReported[0].Load() && isReported[1].Load())
	})
}

func TestConnectionWithoutReceiptsIsKeptIfItDelivers(t *testing.T) {
	runOverTCP(t, func(t *testing.T, mode testMode) {
		sender, receiver := mode.newPair(t, nil)
		sender.timeouts.receipt = testReceiptTimeout // The receiver's receipts are minutes late.
		released := make(chan struct{})
		receiver.Start(func(peer topology.NodeID, channel Channel, payload []byte) {
			select {
			case <-released:
			case <-t.Context().Done():
			}
			receiver.recordMessage(peer, channel, payload)
		})
		var sent []uint64
		startedAt := time.Now()
		waitUntil(t, "the sender makes a third request for a replacement", func() bool {
			sent = append(sent, uint64(len(sent)+1))
			sender.Send(2, FeedChannel, buildPayload(uint64(len(sent)), 1))
			return sender.connectionSequence.Load() > 3
		})
		require.GreaterOrEqual(t, time.Since(startedAt), (1+2+4)*testReceiptTimeout)
		close(released)
		receiver.requireSequences(t, sent...)
		require.Empty(t, slices.Concat(sender.ListProblems(), receiver.ListProblems()))
		require.Zero(t, sender.countLogLines("\n")+receiver.countLogLines("\n"))
	})
}

func TestBlockedHandlerKeepsSendingReceipts(t *testing.T) {
	t.Parallel()
	_, receiver := testMode{}.newPair(t, nil)
	receiver.timeouts.receipt = testReceiptTimeout
	receiver.Start(func(topology.NodeID, Channel, []byte) { <-t.Context().Done() })
	connection := dialAsFirstNode(t, receiver, 1, 1)
	requireAccepted(t, connection)
	writeSequences(t, connection, 1)
	for range 3 {
		report := make([]byte, 1)
		_, err := connection.Read(report)
		require.NoError(t, err)
		require.EqualValues(t, receiptReport, report[0])
	}
}

// After a pause, the bytes that arrived during it are in the kernel and the reader has not run.
func TestUnreadBytesCountAsProgress(t *testing.T) {
	t.Parallel()
	_, receiver := testMode{}.newPair(t, nil)
	dialled, err := net.Dial("tcp", receiver.GetAddress())
	require.NoError(t, err)
	defer dialled.Close()
	accepted, err := receiver.listener.AcceptTCP()
	require.NoError(t, err)
	connection, err := peersocket.NewStream(accepted)
	require.NoError(t, err)
	socket := &stream{socket: newSocket(connection, new(byteCounters))}
	defer socket.closeConnection()
	require.False(t, socket.isDelivering(1))
	require.False(t, socket.waitForReceipt(testReceiptTimeout))
	writeSequences(t, dialled, 1)
	waitUntil(t, "the connection delivers", func() bool { return socket.isDelivering(1) })
	require.True(t, socket.waitForReceipt(testReceiptTimeout))
}

func TestCopyOfRunningNodeIsRefusedUntilOriginalStops(t *testing.T) {
	t.Parallel()
	runInAllModes(t, func(t *testing.T, mode testMode) {
		original, receiver := mode.newPair(t, nil)
		original.Start(original.recordMessage)
		receiver.Start(receiver.recordMessage)
		receiver.Send(1, LeaseChannel, buildPayload(1, 1))
		original.requireSequences(t, 1)
		sent := []uint64{1}
		original.Send(2, LeaseChannel, buildPayload(1, 1))
		receiver.requireSequences(t, 1)

		const duplicateSequence = 1 << 40
		duplicate := mode.newNode(t, 1, nil)
		duplicate.SetCluster(newTestCluster(original.GetAddress(), receiver.GetAddress()))
		duplicate.Send(2, LeaseChannel, buildPayload(duplicateSequence, 1))
		waitUntil(t, "both ends name the condition", func() bool {
			sent = append(sent, uint64(len(sent)+1))
			original.Send(2, LeaseChannel, buildPayload(uint64(len(sent)), 1))
			return receiver.hasProblem(status.DuplicateNode, "a-0") && duplicate.hasProblem(status.DuplicateNode, "b-0")
		})
		receiver.requireSequences(t, sent...)
		require.EqualValues(t, 1, original.connectionSequence.Load())

		require.NoError(t, original.Close())
		receiver.requireSequences(t, append(sent, duplicateSequence)...)
	})
}

func TestSuccessorOfSilentProcessIsAccepted(t *testing.T) {
	t.Parallel()
	successor, receiver := testMode{}.newPair(t, nil)
	receiver.timeouts.receipt = testReceiptTimeout
	receiver.Start(receiver.recordMessage)
	const incarnation = 5
	requireAccepted(t, dialAsFirstNode(t, receiver, incarnation, 1))
	receiver.membership.Load().peers[1].listener.incarnation.Store(incarnation)
	successor.Send(2, LeaseChannel, buildPayload(1, 1))
	receiver.requireSequences(t, 1)
	require.Empty(t, receiver.ListProblems())
}

func TestKnownPeerIsReachableWhileLookupFails(t *testing.T) {
	t.Parallel()
	var isDown atomic.Bool
	saved := make(chan []netip.Addr, 1)
	lookUpHost := func(context.Context, string, string) ([]netip.Addr, error) {
		if isDown.Load() {
			return nil, errors.New("no nameserver answers")
		}
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}
	receiver := newTestNode(t, Options{NodeID: 2}, testClusterID)
	receiver.Start(receiver.recordMessage)
	startSender := func(resolver *peersocket.Resolver) *testNode {
		sender := newTestNode(t, Options{NodeID: 1, Resolver: resolver}, testClusterID)
		resolver.LookUpHost, resolver.Logger = lookUpHost, sender.options.Logger
		linkNodes(sender, receiver)
		_, port, err := net.SplitHostPort(receiver.GetAddress())
		require.NoError(t, err)
		sender.SetCluster(newTestCluster(sender.GetAddress(), "b.test:"+port))
		return sender
	}
	sender := startSender(&peersocket.Resolver{SaveAddresses: func(_ string, addresses []netip.Addr) { saved <- addresses }})
	sender.Send(2, LeaseChannel, buildPayload(1, 1))
	receiver.requireSequences(t, 1)
	require.NoError(t, sender.Close())

	isDown.Store(true)
	sender = startSender(&peersocket.Resolver{InitialAddresses: map[string][]netip.Addr{"b.test": <-saved}})
	sender.Send(2, LeaseChannel, buildPayload(2, 1))
	receiver.requireSequences(t, 1, 2)
	waitUntil(t, "the lookup is reported", func() bool { return sender.hasProblem(status.LookupFailed, "b-0") })
	sender.Send(2, RaftChannel, buildPayload(3, 1))
	receiver.requireSequences(t, 1, 2, 3)
	isDown.Store(false)
	waitUntil(t, "the report ends", func() bool { return len(sender.ListProblems()) == 0 })
	require.Equal(t, 1, sender.countLogLines("DNS lookup failed"))
}
