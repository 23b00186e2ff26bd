package transport

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasekv/internal/security"
	"leasekv/internal/topology"
	"leasekv/internal/wan"
)

func runInAdaptiveModes(t *testing.T, test func(*testing.T, testMode)) {
	for _, credentials := range [][2]*security.Credentials{{}, newTestCredentials(t)} {
		t.Run(fmt.Sprintf("tls=%v,adaptive", credentials[0] != nil), func(t *testing.T) {
			t.Parallel()
			test(t, testMode{credentials: credentials, datagramChannels: allChannels, isAdaptive: true})
		})
	}
}

// setLossy overrides the loss history of the path to node 2.
func (n *testNode) setLossy(isLossy bool) {
	peer := n.membership.Load().peers[2]
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	peer.pathLoss.lossyUntil = 0
	if isLossy {
		peer.pathLoss.lossyUntil = time.Hour
	}
}

// sendNext sends the sequence number after the last of sent, and appends it.
func (n *testNode) sendNext(sent *[]uint64, wordCount int) {
	*sent = append(*sent, uint64(len(*sent)+1))
	n.Send(2, FeedChannel, buildPayload(uint64(len(*sent)), wordCount))
}

func TestSwitchesLoseAndReorderNothing(t *testing.T) {
	t.Parallel()
	runInAdaptiveModes(t, func(t *testing.T, mode testMode) {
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
						sender.setLossy(random.IntN(2) == 0)
						sender.sendNext(&sent, 1+random.IntN(1<<random.IntN(15)))
					}
				}
				return sender.GetStatistics().SwitchCount >= 100
			})
			receiver.requireSequences(t, sent...)
		}
	})
}

func TestLossSelectsDatagramsAndOverloadSelectsTCP(t *testing.T) {
	t.Parallel()
	runInAdaptiveModes(t, func(t *testing.T, mode testMode) {
		emulator := newTestEmulator(t, "a", 2)
		sender, receiver := mode.newPair(t, emulator)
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
		sendUntilStreamCount(0)
		require.NoError(t, emulator.SetFaults(wan.Faults{LossPercent: 0.01}))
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
	})
}

func TestBlockedUDPPortKeepsTCP(t *testing.T) {
	t.Parallel()
	sender, receiver := testMode{datagramChannels: allChannels, isAdaptive: true}.newPair(t, nil)
	sender.timeouts.stall = time.Millisecond
	blockUDPPort(t, receiver)
	receiver.Start(receiver.recordMessage)
	sender.setLossy(true)
	var sent []uint64
	waitUntil(t, "the sender logs the port", func() bool {
		sender.sendNext(&sent, 1)
		return sender.countLogLines("not on UDP") == 1
	})
	sender.sendNext(&sent, 1)
	receiver.requireSequences(t, sent...)
}

func blockUDPPort(t *testing.T, node *testNode) {
	address := node.packetSocket.connection.LocalAddr().(*net.UDPAddr)
	require.NoError(t, node.packetSocket.connection.Close())
	discarder, err := net.ListenUDP("udp", address)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, discarder.Close()) })
}

func TestSpuriousRetransmissionsAreNotLosses(t *testing.T) {
	var counter lossCounter
	var actual []int
	for _, sample := range []int{0, 3, 0, 0, 2, 2, 2} {
		actual = append(actual, counter.addSample(sample))
	}
	if expected := []int{0, 0, 0, 0, 0, 2, 0}; !slices.Equal(actual, expected) {
		t.Errorf("confirmed losses are %v, expected %v", actual, expected)
	}
}

func TestPathLossThresholds(t *testing.T) {
	var loss pathLoss
	for _, step := range []struct {
		second, lostCount      int
		isOverloaded, expected bool
	}{
		{1, 1, false, false}, {40, 1, false, false}, {50, 1, false, true}, {79, 0, false, true}, {80, 0, false, false},
		{90, 2, false, true}, {91, 0, true, false}, {105, 9, false, false}, {106, 2, false, true},
	} {
		now := time.Duration(step.second) * time.Second
		if step.isOverloaded {
			loss.recordOverload(now)
		}
		if loss.recordLosses(now, step.lostCount); loss.isLossy(now) != step.expected {
			t.Errorf("isLossy is %v after %+v", !step.expected, step)
		}
	}
}
