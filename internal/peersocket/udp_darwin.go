package peersocket

import (
	"errors"
	"net"
	"net/netip"
	"slices"

	"leasekv/internal/transport/datagram"
)

// UDP is the UDP socket for all peers.
type UDP struct{ connection *net.UDPConn }

func newUDP(connection *net.UDPConn) (*UDP, error) {
	return &UDP{connection}, nil
}

// GetDropCount is not implemented on Darwin.
func (s *UDP) GetDropCount() uint32 { return 0 }

// writePackets does not block, because Darwin drops a datagram for which it has no buffer.
func (s *UDP) writePackets(batch PacketBatch) (exceedsMTU bool, err error) {
	for packet := range slices.Chunk(batch.Packets, batch.PacketSize) {
		if _, err := s.connection.WriteToUDPAddrPort(packet, batch.Address); err != nil {
			return false, err
		}
	}
	return false, nil
}

// ReadUntilClosed passes each packet to receive.
func (s *UDP) ReadUntilClosed(receive func(source netip.AddrPort, packets []byte, packetSize int)) {
	buffer := make([]byte, datagram.MaxPacketSize)
	for {
		size, source, err := s.connection.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			receive(source, buffer[:size], size)
		}
	}
}
