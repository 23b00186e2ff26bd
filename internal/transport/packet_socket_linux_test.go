package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasekv/internal/transport/datagram"
)

func TestReceiveBufferOverflowSelectsTCP(t *testing.T) {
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
	waitUntil(t, "the link uses TCP", func() bool {
		sender.sendNext(&sent, 1)
		return sender.GetStatistics().DatagramStreams == 0
	})
	receiver.requireSequences(t, sent...)
}
