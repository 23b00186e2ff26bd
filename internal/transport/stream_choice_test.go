package transport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/topology"
	"leasekv/internal/transport/datagram"
	"leasekv/internal/wan"
)

func runInDatagramModes(t *testing.T, test func(*testing.T, testMode)) {
	for _, credentials := range [][2]*TLSOptions{{}, newTestCredentials(t)} {
		t.Run(fmt.Sprintf("tls=%v", credentials[0] != nil), func(t *testing.T) {
			t.Parallel()
			test(t, testMode{credentials: credentials, datagramChannels: allChannels})
		})
	}
}

// setOverloaded overrides the overload reports of node 2.
func (n *testNode) setOverloaded(isOverloaded bool) {
	peer := n.membership.Load().peers[2]
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.overloadedUntil = 0
	if isOverloaded {
		peer.overloadedUntil = time.Hour
	}
}

// sendNext sends the sequence number after the last of sent, and appends it.
func (n *testNode) sendNext(sent *[]uint64, wordCount int) {
	*sent = append(*sent, uint64(len(*sent)+1))
	n.Send(2, FeedChannel, buildPayload(uint64(len(*sent)), wordCount))
}

func TestSwitchesLoseAndReorderNothing(t *testing.T) {
	t.Parallel()
	runInDatagramModes(t, func(t *testing.T, mode testMode) {
		emulator := newTestEmulator(t, "a", 4)
		require.NoError(t, emulator.SetFaults(wan.Faults{LossPercent: 5}))
		for _, emulator := range []*wan.Emulator{nil, emulator} {
			sender, receiver := mode.newPair(t, emulator)
			receiver.Start(receiver.recordMessage)
			random := rand.New(rand.NewPCG(5, 6))
			var sent []uint64
			waitUntil(t, "the link has switched 100 times", func() bool {
				for range 5 {
					if sender.GetQueuedBytes(2, FeedChannel) < 1<<20 {
						sender.setOverloaded(random.IntN(2) == 0)
						sender.sendNext(&sent, 1+random.IntN(1<<random.IntN(15)))
					}
				}
				return sender.GetStatistics().SwitchCount >= 100
			})
			receiver.requireSequences(t, sent...)
		}
	})
}

func TestOverloadSelectsTCPTemporarily(t *testing.T) {
	t.Parallel()
	runInDatagramModes(t, func(t *testing.T, mode testMode) {
		sender, receiver := mode.newPair(t, nil)
		released := make(chan struct{})
		receiver.Start(func(peer topology.NodeID, channel Channel, payload []byte) {
			receiver.recordMessage(peer, channel, payload)
			if len(payload) > 8 {
				select {
				case <-released:
				case <-t.Context().Done():
				}
			}
		})
		var sent []uint64
		sendUntilStreamCount := func(expected int) {
			waitUntil(t, "the link switches", func() bool {
				sender.sendNext(&sent, 1)
				return sender.GetStatistics().DatagramStreams == expected
			})
			receiver.requireSequences(t, sent...)
		}
		sendUntilStreamCount(1)

		sender.sendNext(&sent, 2)
		receiver.requireSequences(t, sent...)
		sender.sendNext(&sent, receiveQueueLimit/8)
		waitUntil(t, "the receive queue is full", func() (isFull bool) {
			for _, value := range receiver.sessions.Range {
				session := value.(*datagramSession)
				session.peer.mutex.Lock()
				isFull = session.frames.queuedBytes >= receiveQueueLimit
				session.peer.mutex.Unlock()
			}
			return isFull
		})
		close(released)
		sendUntilStreamCount(0)
		sender.setOverloaded(false)
		sendUntilStreamCount(1)
	})
}

func TestBlockedUDPPortKeepsTCP(t *testing.T) {
	t.Parallel()
	for _, emulator := range []*wan.Emulator{nil, newTestEmulator(t, "a", 4)} {
		sender, receiver := testMode{datagramChannels: allChannels}.newPair(t, emulator)
		sender.timeouts.stall = time.Millisecond
		blockUDPPort(t, receiver)
		receiver.Start(receiver.recordMessage)
		var sent []uint64
		waitUntil(t, "the sender logs the port", func() bool {
			sender.sendNext(&sent, 1)
			return sender.countLogLines("not on UDP") == 1
		})
		sender.sendNext(&sent, 1)
		receiver.requireSequences(t, sent...)
	}
}

// newDatagramPair returns two nodes whose feed link has switched to datagrams, and the messages sent until then.
func newDatagramPair(t *testing.T, emulator *wan.Emulator) (sender, receiver *testNode, sent []uint64) {
	sender, receiver = testMode{datagramChannels: allChannels}.newPair(t, emulator)
	receiver.Start(receiver.recordMessage)
	waitUntil(t, "the link uses datagrams", func() bool {
		sender.sendNext(&sent, 1)
		return sender.GetStatistics().DatagramStreams == 1
	})
	return sender, receiver, sent
}

func TestSendLeavesManyDatagramsToWriter(t *testing.T) {
	t.Parallel()
	sender, receiver, sent := newDatagramPair(t, nil)
	sent = append(sent, uint64(len(sent)+1))
	payload := buildPayload(uint64(len(sent)), (maxInlinePacketCount+1)*datagram.MaxPacketSize/8)
	peer := sender.membership.Load().peers[2]
	peer.mutex.Lock()
	countBefore := peer.streams.GetStatistics().SentCount
	peer.links[FeedChannel].queue.pushMessage(queuedMessage{frame: encodeFrame(payload)})
	peer.links[FeedChannel].flushWithoutBlocking()
	countAfter := peer.streams.GetStatistics().SentCount
	peer.mutex.Unlock()
	require.Equal(t, countBefore, countAfter)
	receiver.requireSequences(t, sent...)
}

// The loopback device's MTU exceeds the maximum packet size.
func TestPacketSizeFollowsTCP(t *testing.T) {
	t.Parallel()
	sender, receiver, sent := newDatagramPair(t, nil)
	before := sender.GetStatistics().Datagrams
	sender.sendNext(&sent, 100*datagram.MinPacketSize/8)
	receiver.requireSequences(t, sent...)
	after := sender.GetStatistics().Datagrams
	require.Less(t, after.SentCount-after.RetransmittedCount-(before.SentCount-before.RetransmittedCount), uint64(100))
}

func blockUDPPort(t *testing.T, node *testNode) {
	address := net.UDPAddrFromAddrPort(node.listener.Addr().(*net.TCPAddr).AddrPort())
	require.NoError(t, node.packetSocket.Close())
	discarder, err := net.ListenUDP("udp", address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, discarder.Close()) })
}
