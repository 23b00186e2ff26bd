package transport

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/network/transport/datagram"
)

func runInDatagramModes(t *testing.T, test func(*testing.T, testMode)) {
	for _, credentials := range [][2]*TLSOptions{{}, newTestCredentials(t)} {
		t.Run(fmt.Sprintf("tls=%v", credentials[0] != nil), func(t *testing.T) {
			t.Parallel()
			test(t, testMode{credentials: credentials, datagramChannels: allChannels})
		})
	}
}

// setTCPPreference overrides the choice of the stream to node 2.
func (n *testNode) setTCPPreference(prefersTCP bool) {
	peer := n.membership.Load().peers[2]
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.tcpUntil = 0
	if prefersTCP {
		peer.tcpUntil = time.Hour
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
		for index, emulator := range []*wan.Emulator{nil, nil, emulator, emulator} {
			sender, receiver := mode.newPair(t, emulator)
			if index%2 == 0 {
				receiver.versions.Max = minWireVersion
			}
			receiver.Start(receiver.recordMessage)
			random := rand.New(rand.NewPCG(5, 6))
			var sent []uint64
			waitUntil(t, "the link has switched 100 times", func() bool {
				for range 5 {
					if sender.GetQueuedBytes(2, FeedChannel) < 1<<20 {
						sender.setTCPPreference(random.IntN(2) == 0)
						sender.sendNext(&sent, 1+random.IntN(1<<random.IntN(15)))
					}
				}
				return sender.GetStatistics().SwitchCount >= 100
			})
			receiver.requireSequences(t, sent...)
		}
	})
}

func TestBlockedHandlerStopsSenderWithinMemoryBudget(t *testing.T) {
	t.Parallel()
	sender, receiver := testMode{datagramChannels: allChannels}.newPair(t, nil)
	receiver.receiveMemory.limitBytes = 0
	var handlerMutex sync.Mutex
	receiver.Start(func(peer topology.NodeID, channel Channel, payload []byte) {
		handlerMutex.Lock()
		defer handlerMutex.Unlock()
		receiver.recordMessage(peer, channel, payload)
	})
	sent := sendUntilDatagrams(t, sender)
	func() {
		handlerMutex.Lock()
		defer handlerMutex.Unlock()
		// One message at a time, so that few bytes are in flight when the window closes.
		for lastProgress := time.Now(); len(sent) < reservedQueueBytes>>18 || time.Since(lastProgress) < time.Second; time.Sleep(time.Millisecond) {
			if sender.GetQueuedBytes(2, FeedChannel) == 0 {
				sender.sendNext(&sent, 1<<15)
				lastProgress = time.Now()
			}
			require.Less(t, receiver.receiveMemory.usedBytes.Load(), int64(4*reservedQueueBytes))
		}
	}()
	receiver.requireSequences(t, sent...)
	require.EqualValues(t, 1, sender.GetStatistics().SwitchCount)
	require.EqualValues(t, 1, sender.connectionSequence.Load())
	waitUntil(t, "the queues have returned their memory", func() bool {
		return sender.sendMemory.usedBytes.Load() == 0 && receiver.receiveMemory.usedBytes.Load() == 0
	})
}

func TestBlockedUDPPortKeepsTCP(t *testing.T) {
	t.Parallel()
	for _, emulator := range []*wan.Emulator{newTestEmulator(t, "a", 0), newTestEmulator(t, "a", 4)} {
		sender, receiver := testMode{datagramChannels: allChannels}.newPair(t, emulator)
		sender.timeouts.probe = time.Millisecond
		setFilter(t, emulator, wan.Filter{DropsUDP: true})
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
	return sender, receiver, sendUntilDatagrams(t, sender)
}

func sendUntilDatagrams(t testing.TB, sender *testNode) (sent []uint64) {
	waitUntil(t, "the link uses datagrams", func() bool {
		sender.sendNext(&sent, 1)
		return sender.GetStatistics().DatagramStreams == 1
	})
	return sent
}

func TestSendLeavesManyDatagramsToWriter(t *testing.T) {
	t.Parallel()
	sender, receiver, sent := newDatagramPair(t, nil)
	receiver.requireSequences(t, sent...)
	sent = append(sent, uint64(len(sent)+1))
	payload := buildPayload(uint64(len(sent)), maxInlineBytes/8+1)
	peer := sender.membership.Load().peers[2]
	// An unacknowledged segment can start a ping on TCP, and a writer that may block on the socket gets no backlog.
	waitUntil(t, "the link is idle and locked", func() bool {
		peer.mutex.Lock()
		isIdle := peer.links[FeedChannel].sender.IsDrained() && !peer.links[FeedChannel].isWriting
		if !isIdle {
			peer.mutex.Unlock()
		}
		return isIdle
	})
	countBefore := peer.streams.GetStatistics().SentCount
	peer.links[FeedChannel].addUsage(1, len(payload))
	peer.links[FeedChannel].queue.pushMessage(queuedMessage{frame: encodeFrame(nil, payload)})
	peer.links[FeedChannel].flushWithoutBlocking(maxInlineBytes)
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
