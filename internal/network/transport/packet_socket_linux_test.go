package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/network/transport/datagram"
)

func TestReceiveBufferOverflowKeepsDatagrams(t *testing.T) {
	t.Parallel()
	sender, receiver, sent := newDatagramPair(t, nil)
	require.NoError(t, receiver.packetSocket.SetReadBuffer(8*datagram.MinPacketSize))
	sender.sendNext(&sent, 1)
	receiver.requireSequences(t, sent...)

	blockedPeer := receiver.membership.Load().peers[1]
	func() {
		blockedPeer.mutex.Lock() // This stops the goroutine that reads the UDP socket.
		defer blockedPeer.mutex.Unlock()
		waitUntil(t, "the kernel drops datagrams", func() bool {
			sender.sendNext(&sent, 100)
			return receiver.packetSocket.GetDropCount() > 0
		})
	}()
	receiver.requireSequences(t, sent...)
	sender.sendNext(&sent, 1)
	receiver.requireSequences(t, sent...)
	require.EqualValues(t, 1, sender.GetStatistics().SwitchCount)
}
