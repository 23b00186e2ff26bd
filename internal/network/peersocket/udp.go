package peersocket

import (
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
)

// SocketIndex identifies one of the UDP sockets that share the peer port. Each has its own buffers. On
// Linux, the bits of SocketIndexMask in the first byte of a packet select the socket that receives it.
type SocketIndex uint8

const (
	// PrioritySocket is reserved for the packets that must not wait behind others.
	PrioritySocket SocketIndex = 0
	// SocketCount is the number of UDP sockets.
	SocketCount = 5
	// SocketIndexMask covers every SocketIndex.
	SocketIndexMask = 7
)

// PollInterval is the least time between two polls of the sockets: the resolution of a timer.Scheduler.
const PollInterval = time.Millisecond

// ReadOptions configures UDP.ReadUntilClosed.
type ReadOptions struct {
	// Receive gets batches without a SocketIndex. The calls for different sockets may be concurrent.
	Receive PacketReceiver
	// Scheduler runs the polls. GetPollInterval returns the acceptable time between two: zero, or at least PollInterval.
	Scheduler       *timer.Scheduler
	GetPollInterval func() time.Duration
}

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
		socket, err := listenUDP(&net.UDPAddr{IP: requested.IP, Port: listener.Addr().(*net.TCPAddr).Port, Zone: requested.Zone})
		if err != nil {
			_ = listener.Close()
			if requested.Port == 0 && errors.Is(err, syscall.EADDRINUSE) {
				continue
			}
			return nil, nil, err
		}
		return listener, socket, nil
	}
}

func setBufferSizes(connection *net.UDPConn, byteCount int) error {
	return errors.Join(connection.SetReadBuffer(byteCount), connection.SetWriteBuffer(byteCount))
}
