package peersocket

import (
	"errors"
	"fmt"
	"net"
	"syscall"
)

// packetBufferSize is requested for both socket buffers. The kernel may grant less.
const packetBufferSize = 4 << 20

// BindPort binds the same port for TCP and UDP. For port 0 it repeats until the kernel's choice is free for both.
func BindPort(address string) (*net.TCPListener, *UDP, error) {
	for {
		requested, err := net.ResolveTCPAddr("tcp", address)
		if err != nil {
			return nil, nil, err
		}
		listener, err := net.ListenTCP("tcp", requested)
		if err != nil {
			return nil, nil, err
		}
		connection, err := net.ListenUDP("udp", &net.UDPAddr{IP: requested.IP, Port: listener.Addr().(*net.TCPAddr).Port, Zone: requested.Zone})
		if err != nil {
			_ = listener.Close()
			if requested.Port == 0 && errors.Is(err, syscall.EADDRINUSE) {
				continue
			}
			return nil, nil, err
		}
		socket, err := newUDP(connection)
		if err == nil {
			err = errors.Join(socket.SetReadBuffer(packetBufferSize), connection.SetWriteBuffer(packetBufferSize))
		}
		if err != nil {
			return nil, nil, fmt.Errorf("configure UDP socket: %w", errors.Join(err, listener.Close(), connection.Close()))
		}
		return listener, socket, nil
	}
}

// SetReadBuffer requests a receive buffer of byteCount bytes.
func (s *UDP) SetReadBuffer(byteCount int) error { return s.connection.SetReadBuffer(byteCount) }

// Close ends ReadUntilClosed.
func (s *UDP) Close() error { return s.connection.Close() }
