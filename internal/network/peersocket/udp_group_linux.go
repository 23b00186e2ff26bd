package peersocket

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// packetBufferSize is requested for both socket buffers. The kernel may grant less.
const packetBufferSize = 16 << 20

// UDP is a group of sockets with one address (SO_REUSEPORT), for all peers.
type UDP struct {
	sockets   []*udpSocket
	readiness *readiness
	// readBufferSize is what the kernel has granted to each socket at first.
	readBufferSize int32
}

// socketSelector is the classic BPF program that returns the SocketIndex of a packet.
var socketSelector = [...]unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS},
	{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: SocketIndexMask},
	{Code: unix.BPF_RET | unix.BPF_A},
}

func listenUDP(address *net.UDPAddr) (*UDP, error) {
	readiness, err := newReadiness()
	if err != nil {
		return nil, err
	}
	group := &UDP{readiness: readiness}
	for range SocketCount {
		if err := group.addSocket(address); err != nil {
			return nil, errors.Join(err, group.Close())
		}
	}
	readSocketOption(group.sockets[0].raw, unix.SOL_SOCKET, unix.SO_RCVBUF, &group.readBufferSize)
	return group, group.sockets[0].raw.Control(func(descriptor uintptr) {
		// The program only affects speed, so a refusal is ignored: every reader accepts every packet.
		_ = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
			&unix.SockFprog{Len: uint16(len(socketSelector)), Filter: &socketSelector[0]})
	})
}

func (g *UDP) addSocket(address *net.UDPAddr) error {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		})
		return errors.Join(controlErr, err)
	}}
	connection, err := config.ListenPacket(context.Background(), "udp", address.String())
	if err != nil {
		return err
	}
	original := connection.(*net.UDPConn)
	socket, err := newUDPSocket(original, SocketIndex(len(g.sockets)))
	if err != nil {
		return errors.Join(err, original.Close())
	}
	g.sockets = append(g.sockets, socket)
	return errors.Join(setBufferSizes(original, packetBufferSize), original.Close(), g.readiness.armSocket(unix.EPOLL_CTL_ADD, socket))
}

// SetReadBuffer requests a receive buffer of byteCount bytes for each socket.
func (g *UDP) SetReadBuffer(byteCount int) (err error) {
	for _, socket := range g.sockets {
		controlErr := socket.raw.Control(func(descriptor uintptr) {
			err = errors.Join(err, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, byteCount))
		})
		err = errors.Join(err, controlErr)
	}
	return err
}

// GetDropCount returns the number of datagrams that found a receive buffer full, or zero after Close.
func (g *UDP) GetDropCount() (dropCount uint32) {
	for _, socket := range g.sockets {
		dropCount += socket.getDropCount()
	}
	return dropCount
}

func (g *UDP) writePackets(batch PacketBatch) (exceedsMTU bool, err error) {
	return g.sockets[batch.SocketIndex].writePackets(batch)
}

// Close ends ReadUntilClosed.
func (g *UDP) Close() error {
	err := g.readiness.file.Close()
	for _, socket := range g.sockets {
		err = errors.Join(err, socket.file.Close())
	}
	if errors.Is(err, os.ErrClosed) {
		return net.ErrClosed
	}
	return err
}
