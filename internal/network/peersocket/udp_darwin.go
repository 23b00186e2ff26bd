package peersocket

import (
	"errors"
	"net"
	"slices"

	"github.com/leasekv/leasekv/internal/network/transport/datagram"
)

// UDP is the UDP socket for all peers.
type UDP struct{ connection *net.UDPConn }

// packetBufferSize is requested for both socket buffers. Darwin refuses a size above kern.ipc.maxsockbuf.
const packetBufferSize = 4 << 20

func listenUDP(address *net.UDPAddr) (*UDP, error) {
	connection, err := net.ListenUDP("udp", address)
	if err != nil {
		return nil, err
	}
	if err := setBufferSizes(connection, packetBufferSize); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &UDP{connection}, nil
}

// SetReadBuffer requests a receive buffer of byteCount bytes.
func (s *UDP) SetReadBuffer(byteCount int) error { return s.connection.SetReadBuffer(byteCount) }

// Close ends ReadUntilClosed.
func (s *UDP) Close() error { return s.connection.Close() }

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

// ReadUntilClosed passes each packet to options.Receive. It never polls.
func (s *UDP) ReadUntilClosed(options ReadOptions) {
	buffer := make([]byte, datagram.MaxPacketSize)
	for {
		size, source, err := s.connection.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			options.Receive(PacketBatch{Address: source, Packets: buffer[:size], PacketSize: size})
		}
	}
}
