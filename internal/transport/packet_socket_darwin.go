package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"

	"leasekv/internal/transport/datagram"
)

type packetSocket struct{ connection *net.UDPConn }

func newPacketSocket(connection *net.UDPConn) (*packetSocket, error) {
	return &packetSocket{connection}, nil
}

// getDropCount is not implemented on Darwin.
func (s *packetSocket) getDropCount() uint32 { return 0 }

// writePackets does not block, because Darwin drops a datagram for which it has no buffer.
func (s *packetSocket) writePackets(batch packetBatch) (exceedsMTU bool, err error) {
	for packet := range slices.Chunk(batch.packets, batch.packetSize) {
		if _, err := s.connection.WriteToUDPAddrPort(packet, batch.address); err != nil {
			return false, err
		}
	}
	return false, nil
}

func (s *packetSocket) readUntilClosed(receive func(source netip.AddrPort, packets []byte, packetSize int)) {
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
