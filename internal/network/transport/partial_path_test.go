package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/testing/stalltest"
)

func setFilter(t testing.TB, emulator *wan.Emulator, filter wan.Filter) {
	require.NoError(t, emulator.SetFaults(wan.Faults{Filters: map[string]wan.Filter{"b": filter}}))
}

func (n *testNode) listsProblem(kind status.ProblemKind) bool {
	return slices.ContainsFunc(n.ListProblems(), func(problem status.Problem) bool { return problem.Kind == kind && problem.Peer == "b-0" })
}

func TestPartialPathLosesNoMessage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		filter          wan.Filter
		filteredNode    int
		expectedProblem status.ProblemKind
	}{
		"UDP dropped":              {wan.Filter{DropsUDP: true}, 0, status.UDPBlocked},
		"acknowledgements dropped": {wan.Filter{DropsUDP: true}, 1, status.UDPBlocked},
		"MTU without ICMP":         {wan.Filter{MTU: 1280}, 0, status.MTUBlackHole},
		"MTU with ICMP":            {wan.Filter{MTU: 1280, SendsICMP: true}, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mode, emulators := testMode{newTestCredentials(t), allChannels}, []*wan.Emulator{newTestEmulator(t, "a", 4), newTestEmulator(t, "b", 4)}
			sender, receiver := mode.newNode(t, 1, emulators[0]), mode.newNode(t, 2, emulators[1])
			sender.timeouts.fallback, sender.timeouts.probe = 0, 0
			if !test.filter.DropsUDP {
				sender.timeouts.fallback = testTimeout
			}
			linkNodes(sender, receiver)
			receiver.Start(receiver.recordMessage)
			sent := sendUntilDatagrams(t, sender)
			sender.membership.Load().peers[2].clearProblem(status.UDPBlocked)
			sender.sendNext(&sent, 1<<18)
			setFilter(t, emulators[test.filteredNode], test.filter)
			sender.sendNext(&sent, 1<<19)
			receiver.requireSequences(t, sent...)
			waitUntil(t, "the sender names the problem", func() bool {
				sender.sendNext(&sent, 1)
				return test.expectedProblem == "" || sender.listsProblem(test.expectedProblem)
			})

			setFilter(t, emulators[test.filteredNode], wan.Filter{})
			waitUntil(t, "the link uses datagrams", func() bool {
				sender.setTCPPreference(false)
				sender.sendNext(&sent, 1)
				return sender.GetStatistics().DatagramStreams == 1
			})
			receiver.requireSequences(t, sent...)
			require.EqualValues(t, 1, sender.connectionSequence.Load())
		})
	}
}

func TestTCPCrossesMTUBlackHole(t *testing.T) {
	t.Parallel()
	for _, isConnected := range []bool{false, true} {
		stalltest.Run(t, func(t testing.TB) { // After a stall, the connection ends with an error instead.
			emulator := newTestEmulator(t, "a", 4)
			sender, receiver := testMode{credentials: newTestCredentials(t)}.newPair(t, emulator)
			sender.timeouts.receipt, receiver.timeouts.receipt = 120*time.Millisecond, 120*time.Millisecond
			sender.timeouts.handshake = time.Second // As in production, it is below the timeout of unacknowledged bytes.
			// A late reply lets the sender see the end of the previous connection first.
			receiver.options.GetClusterID = func() uint64 {
				time.Sleep(20 * time.Millisecond)
				return testClusterID
			}
			receiver.Start(receiver.recordNonEmptyMessage)
			if isConnected {
				sender.Send(2, SnapshotChannel, buildPayload(1, 1))
				receiver.requireSequences(t, 1)
			}
			setFilter(t, emulator, wan.Filter{MTU: 1280})
			waitUntil(t, "a large message arrives", func() bool {
				sender.Send(2, SnapshotChannel, buildPayload(2, 200))
				return slices.Contains(receiver.getSequences(), 2)
			})
			require.True(t, !isConnected || sender.listsProblem(status.HalfOpenConnection))
			peer := sender.membership.Load().peers[2]
			peer.mutex.Lock()
			defer peer.mutex.Unlock()
			require.True(t, !isConnected || peer.smallSegmentsUntil == 0, "the replacement has waited for a handshake timeout")
		})
	}
}

func TestAcceptorsHandshakeTimeoutRevealsMTUBlackHole(t *testing.T) {
	t.Parallel()
	emulator := newTestEmulator(t, "a", 4)
	sender, receiver := testMode{credentials: newTestCredentials(t)}.newPair(t, emulator)
	sender.timeouts.handshake, receiver.timeouts.handshake = 2*time.Second, 1100*time.Millisecond
	receiver.Start(receiver.recordNonEmptyMessage)
	setFilter(t, emulator, wan.Filter{MTU: 1280})
	waitUntil(t, "a large message arrives", func() bool {
		sender.Send(2, SnapshotChannel, buildPayload(1, 200))
		return slices.Contains(receiver.getSequences(), 1)
	})
}

func TestMTUBlackHoleInterruptsNoConnectionOfAWrite(t *testing.T) {
	t.Parallel()
	emulator := newTestEmulator(t, "a", 4)
	sender, receiver := testMode{credentials: newTestCredentials(t)}.newPair(t, emulator)
	receiver.Start(receiver.recordMessage)
	var sent []uint64
	for _, filter := range []wan.Filter{{}, {MTU: 1280}} {
		setFilter(t, emulator, filter)
		for _, channel := range []Channel{LeaseChannel, RaftChannel, FeedChannel, RequestChannel} {
			sent = append(sent, uint64(len(sent)+1))
			sender.Send(2, channel, buildPayload(uint64(len(sent)), 2000))
			receiver.requireSequences(t, sent...)
		}
	}
	require.EqualValues(t, 4, sender.connectionSequence.Load())
}

func TestBlockedTCPFailsTheWholePeer(t *testing.T) {
	t.Parallel()
	emulator := newTestEmulator(t, "a", 4)
	sender, receiver := testMode{datagramChannels: allChannels}.newPair(t, emulator)
	sender.timeouts.fallback = 500 * time.Millisecond
	receiver.Start(func(topology.NodeID, Channel, []byte) {})
	waitUntil(t, "the lease link uses datagrams", func() bool {
		sender.Send(2, LeaseChannel, nil)
		return sender.GetStatistics().DatagramStreams == 1
	})
	setFilter(t, emulator, wan.Filter{DropsTCP: true})
	waitUntil(t, "the lease link is closed", func() bool {
		sender.Send(2, LeaseChannel, nil)
		sender.Send(2, RaftChannel, nil)
		return sender.GetStatistics().PeerConnections == 0
	})
	require.True(t, sender.listsProblem(status.TCPBlocked))
}

func TestCutIsNotTakenForBlockedUDP(t *testing.T) {
	t.Parallel()
	stalltest.Run(t, func(t testing.TB) {
		for _, cut := range []wan.Link{{From: "a", To: "b"}, {From: "b", To: "a"}} {
			mode, emulators := testMode{datagramChannels: allChannels}, []*wan.Emulator{newTestEmulator(t, "a", 4), newTestEmulator(t, "b", 4)}
			sender, receiver := mode.newNode(t, 1, emulators[0]), mode.newNode(t, 2, emulators[1])
			sender.timeouts.fallback = 500 * time.Millisecond
			linkNodes(sender, receiver)
			receiver.Start(receiver.recordMessage)
			sent := sendUntilDatagrams(t, sender)
			for _, emulator := range emulators {
				require.NoError(t, emulator.SetFaults(wan.Faults{Cuts: []wan.Link{cut}}))
			}
			sender.sendNext(&sent, 2000)
			waitUntil(t, "the sender has probed for a second", func() bool { return sender.GetStatistics().Datagrams.RetransmittedCount > 20 })
			require.EqualValues(t, 1, sender.GetStatistics().SwitchCount)
		}
	})
}

func TestForgottenSessionIsReplaced(t *testing.T) {
	t.Parallel()
	emulator := newTestEmulator(t, "a", 4)
	sender, receiver := testMode{datagramChannels: allChannels}.newPair(t, emulator)
	sender.timeouts.receipt, receiver.timeouts.receipt = 120*time.Millisecond, 120*time.Millisecond
	receiver.Start(receiver.recordNonEmptyMessage)
	sent := sendUntilDatagrams(t, sender)
	receiver.requireSequences(t, sent...)
	require.NoError(t, emulator.SetFaults(wan.Faults{HalfOpenCounts: map[string]int{"b": 1}}))
	receiver.sessions.Clear()
	previousCount := len(sent)
	waitUntil(t, "messages arrive in datagrams again", func() bool {
		sender.sendNext(&sent, 1)
		return len(receiver.getSequences()) > previousCount && sender.GetStatistics().DatagramStreams == 1
	})
}

func (n *testNode) recordNonEmptyMessage(peer topology.NodeID, channel Channel, payload []byte) {
	if len(payload) > 0 {
		n.recordMessage(peer, channel, payload)
	}
}

func TestSmallSegmentsDoNotLimitDatagrams(t *testing.T) {
	t.Parallel()
	sender, receiver := testMode{datagramChannels: allChannels}.newPair(t, newTestEmulator(t, "a", 4))
	receiver.Start(receiver.recordMessage)
	sent, peer := sendUntilDatagrams(t, sender), sender.membership.Load().peers[2]
	waitUntil(t, "a link sends jumbo datagrams", func() bool {
		sender.sendNext(&sent, 2000)
		peer.mutex.Lock()
		defer peer.mutex.Unlock()
		for channel := range peer.links {
			if stream := peer.links[channel].sender; stream != nil && stream.GetPacketSize() > 1500 {
				return true
			}
		}
		return false
	})
}
