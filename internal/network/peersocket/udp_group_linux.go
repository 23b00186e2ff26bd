package peersocket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// packetBufferSize is requested for both socket buffers. The kernel may grant less.
const packetBufferSize = 16 << 20

// UDP is a group of sockets with one address (SO_REUSEPORT), for all peers.
type UDP struct{ sockets []*udpSocket }

// socketSelector is the classic BPF program that returns the SocketIndex of a packet.
var socketSelector = [...]unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS},
	{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: SocketIndexMask},
	{Code: unix.BPF_RET | unix.BPF_A},
}

func listenUDP(address *net.UDPAddr) (*UDP, error) {
	group := new(UDP)
	for range SocketCount {
		if err := group.addSocket(address); err != nil {
			return nil, errors.Join(err, group.Close())
		}
	}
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
	socket, err := newUDPSocket(connection.(*net.UDPConn))
	if err != nil {
		return errors.Join(err, connection.Close())
	}
	g.sockets = append(g.sockets, socket)
	return setBufferSizes(socket.connection, packetBufferSize)
}

// SetReadBuffer requests a receive buffer of byteCount bytes for each socket.
func (g *UDP) SetReadBuffer(byteCount int) (err error) {
	for _, socket := range g.sockets {
		err = errors.Join(err, socket.connection.SetReadBuffer(byteCount))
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

// ReadUntilClosed passes packets of one source to receive, all but the last of packetSize bytes. The calls for
// different sockets are concurrent.
func (g *UDP) ReadUntilClosed(receive func(source netip.AddrPort, packets []byte, packetSize int)) {
	var readers sync.WaitGroup
	for _, socket := range g.sockets {
		readers.Go(func() { socket.readUntilClosed(receive) })
	}
	readers.Wait()
}

// Close ends ReadUntilClosed.
func (g *UDP) Close() (err error) {
	for _, socket := range g.sockets {
		err = errors.Join(err, socket.connection.Close())
	}
	return err
}
