package transport

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

func TestMessagesOfAllSizesArriveInOrder(t *testing.T) {
	t.Parallel()
	runInAllModes(t, func(t *testing.T, mode testMode) {
		for _, emulator := range []*wan.Emulator{nil, newTestEmulator(t, "a", 10)} {
			sender, receiver := mode.newPair(t, emulator)
			receiver.Start(receiver.recordMessage)
			random := rand.New(rand.NewPCG(1, 2))
			var expected []uint64
			for sequence := uint64(1); sequence <= 2000; sequence++ {
				if emulator != nil {
					faults := wan.Faults{LossPercent: 5}
					faults.SetSlow("b", float64(random.IntN(20)))
					require.NoError(t, emulator.SetFaults(faults))
				}
				sender.Send(2, FeedChannel, buildPayload(sequence, 1+random.IntN(1<<random.IntN(13))))
				expected = append(expected, sequence)
				if sequence == 1 {
					receiver.requireSequences(t, 1)
				}
			}
			lastSize := MaxMessageSize
			if emulator != nil || mode.datagramChannels != nil {
				lastSize = 1 << 20
			}
			sender.Send(2, FeedChannel, buildPayload(2001, lastSize/8))
			receiver.requireSequences(t, append(expected, 2001)...)
			waitUntil(t, "both nodes count the same bytes", func() bool {
				sent, received := sender.GetStatistics(), receiver.GetStatistics()
				// The emulator may drop a probe, which LostCount omits.
				mayHaveLoss := sent.Datagrams.LostCount > 0 || emulator != nil && mode.datagramChannels != nil
				isEqual := sent.WANSentBytes == received.WANReceivedBytes || mayHaveLoss && sent.WANSentBytes > received.WANReceivedBytes
				return received.WANReceivedBytes > uint64(lastSize) && isEqual && (sent.Datagrams.SentCount > 0) == (mode.datagramChannels != nil) &&
					sent.WANReceivedBytes == received.WANSentBytes && sent.SiteSentBytes == 0 &&
					sent.PeerConnections == 1 && sender.GetQueuedBytes(2, FeedChannel) == 0
			})
		}
	})
}

func TestOrderAcrossConnectionFailuresAndRestarts(t *testing.T) {
	t.Parallel()
	runInAllModes(t, func(t *testing.T, mode testMode) {
		sender, receiver := mode.newPair(t, nil)
		recorder := receiver
		receiver.Start(recorder.recordMessage)
		random := rand.New(rand.NewPCG(3, 4))
		var sequence uint64
		sendBurst := func() {
			for range 20 {
				sequence++
				sender.setTCPPreference(random.IntN(2) == 0)
				sender.Send(2, RaftChannel, buildPayload(sequence, 1+random.IntN(1<<random.IntN(17))))
			}
		}
		for round := range 8 {
			firstSequence := sequence + 1
			waitUntil(t, "delivery resumes", func() bool {
				sendBurst()
				sequences := recorder.getSequences()
				return len(sequences) > 0 && sequences[len(sequences)-1] >= firstSequence
			})
			sendBurst()
			switch round % 4 {
			case 0, 1:
				slot := &receiver.membership.Load().peers[1].inbound[RaftChannel]
				slot.mutex.Lock()
				slot.socket.resetConnection()
				slot.mutex.Unlock()
			case 2:
				require.NoError(t, sender.Close())
				sender = mode.newNode(t, 1, nil)
				sender.SetCluster(newTestCluster(sender.GetAddress(), receiver.GetAddress()))
			case 3:
				previous := receiver
				receiver = mode.newNode(t, 2, nil)
				linkNodes(sender, receiver)
				require.NoError(t, previous.Close())
				receiver.Start(recorder.recordMessage)
			}
			sendBurst()
		}
		var previous uint64
		for _, current := range recorder.getSequences() {
			if current <= previous {
				t.Fatalf("message %d arrived after message %d", current, previous)
			}
			previous = current
		}
	})
}

func TestReplyWaitsForPreviousReader(t *testing.T) {
	t.Parallel()
	_, receiver := testMode{}.newPair(t, nil)
	entered, released := make(chan struct{}, 3), make(chan struct{})
	receiver.Start(func(peer topology.NodeID, channel Channel, payload []byte) {
		entered <- struct{}{}
		select {
		case <-released:
		case <-t.Context().Done():
		}
		receiver.recordMessage(peer, channel, payload)
	})
	first := dialAsFirstNode(t, receiver, 1, 9)
	requireAccepted(t, first)
	writeSequences(t, first, 1, 2)
	<-entered

	restarted := dialAsFirstNode(t, receiver, 2, 1)
	if _, _, err := readHandshake(first, testVersions); !errors.Is(err, io.EOF) {
		t.Fatalf("previous connection returned %v, expected EOF", err)
	}
	require.NoError(t, restarted.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if _, _, err := readHandshake(restarted, testVersions); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("handshake returned %v while the previous reader was running, expected a timeout", err)
	}
	close(released)
	require.NoError(t, restarted.SetReadDeadline(time.Now().Add(testTimeout)))
	requireAccepted(t, restarted)
	writeSequences(t, restarted, 3)
	receiver.requireSequences(t, 1, 2, 3)
}

func TestAbandonedHandshakeDoesNotReplaceNewerConnection(t *testing.T) {
	t.Parallel()
	_, receiver := testMode{}.newPair(t, nil)
	receiver.Start(receiver.recordMessage)
	newer := dialAsFirstNode(t, receiver, 1, 2)
	requireAccepted(t, newer)
	if _, _, err := readHandshake(dialAsFirstNode(t, receiver, 1, 1), testVersions); !errors.Is(err, io.EOF) {
		t.Fatalf("abandoned handshake returned %v, expected EOF", err)
	}
	writeSequences(t, newer, 1)
	receiver.requireSequences(t, 1)
}

// acceptHandshake skips the connections that a slow dialler opened concurrently and closed unused.
func acceptHandshake(t *testing.T, listener net.Listener) net.Conn {
	t.Helper()
	for {
		connection, err := listener.Accept()
		require.NoError(t, err)
		if _, _, err = readHandshake(connection, testVersions); !errors.Is(err, io.EOF) {
			require.NoError(t, err)
			return connection
		}
		require.NoError(t, connection.Close())
	}
}

func TestDiallerSendsNoFrameBeforeReply(t *testing.T) {
	t.Parallel()
	sender, receiver := testMode{}.newPair(t, nil)
	sender.Send(2, LeaseChannel, buildPayload(1, 1))
	connection := acceptHandshake(t, receiver.listener)
	sender.Send(2, LeaseChannel, buildPayload(2, 1))
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read before the reply returned %v, expected a timeout", err)
	}
	require.NoError(t, connection.Close())
	receiver.Start(receiver.recordMessage)
	receiver.requireSequences(t, 1, 2)
}

func TestIdleConnectionClosesAndReopens(t *testing.T) {
	t.Parallel()
	runInAllModes(t, func(t *testing.T, mode testMode) {
		sender, receiver := mode.newPair(t, nil)
		sender.timeouts.idle = 10 * time.Millisecond
		receiver.Start(receiver.recordMessage)
		sender.Send(2, LeaseChannel, buildPayload(1, 1))
		receiver.requireSequences(t, 1)
		waitUntil(t, "the connection closes", func() bool { return receiver.GetStatistics().PeerConnections == 0 })
		sender.Send(2, LeaseChannel, buildPayload(2, 1))
		receiver.requireSequences(t, 1, 2)
	})
}
