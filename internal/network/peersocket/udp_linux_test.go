package peersocket

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrioritySocketReceivesWhileOthersOverflow(t *testing.T) {
	listener, group, err := BindPort("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	t.Cleanup(func() { require.NoError(t, group.Close()) })
	require.NoError(t, group.SetReadBuffer(16<<10))
	received := make(chan struct{})
	go group.ReadUntilClosed(func(_ netip.AddrPort, packets []byte, _ int) {
		if SocketIndex(packets[0]) == PrioritySocket {
			close(received)
		}
		<-t.Context().Done()
	})
	sendPacket := func(index SocketIndex) {
		_, err := group.writePackets(PacketBatch{Address: listener.Addr().(*net.TCPAddr).AddrPort(), Packets: []byte{byte(index)}, PacketSize: 1})
		require.NoError(t, err)
	}
	for index := PrioritySocket + 1; index < SocketCount; index++ {
		for range 1000 {
			sendPacket(index)
		}
		require.NotZero(t, group.sockets[index].getDropCount())
	}
	sendPacket(PrioritySocket)
	select {
	case <-received:
	case <-time.After(time.Minute):
		t.Fatal("the packet for PrioritySocket did not arrive")
	}
}
