// Package peersocket defines the sockets below the transport, and implements them with TCP and UDP.
package peersocket

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// UserTimeout is the time without an acknowledgement after which a dialled Stream fails (TCP_USER_TIMEOUT).
const UserTimeout = 4 * time.Second

// Network carries the connections that a node dials, and its packets. Calls are concurrent.
type Network interface {
	DialStream(ctx context.Context, request DialRequest) (Stream, error)
	// WritePackets neither blocks nor retains batch. If exceedsMTU is true, later packets should have the minimum size.
	WritePackets(site string, batch PacketBatch) (exceedsMTU bool, err error)
	// DeliverPackets passes a batch that has arrived from site to receiver. It does not retain batch.
	DeliverPackets(site string, batch PacketBatch, receiver PacketReceiver)
	// GetHiddenDelay returns the time for which a packet can wait in its socket without reaching its receiver any later.
	GetHiddenDelay() time.Duration
}

// PacketReceiver neither blocks nor retains batch, whose Address is the source.
type PacketReceiver func(batch PacketBatch)

// SmallSegmentSize is the MSS of an IPv6 path with the minimum MTU, 1,280 bytes.
const SmallSegmentSize = 1220

// DialRequest describes a connection to Address, which is in Site.
type DialRequest struct {
	Site, Address string
	Timeout       time.Duration
	// HasSmallSegments limits both directions to SmallSegmentSize.
	HasSmallSegments bool
	// Pacer is optionally shared by all dials of Address.
	Pacer *DialPacer
}

// Stream is a reliable connection. It supports one reader and one writer at a time.
type Stream interface {
	net.Conn
	// TryWrite returns the number of bytes that the stream accepts without blocking.
	TryWrite(buffer []byte) (int, error)
	// GetMaxSegmentSize returns TCP's MSS, which reflects the MTUs of both nodes, any clamping by routers, and the
	// path MTU that the kernel knows.
	GetMaxSegmentSize() (int, error)
	// HasUnreadBytes reports whether Read would return data at once. It may be called during a Read.
	HasUnreadBytes() bool
	// FinishHandshake marks the start of the messages, which have no deadline.
	FinishHandshake() error
	// SetLinger is the method of net.TCPConn.
	SetLinger(seconds int) error
}

// PacketBatch holds packets for one system call. All but the last have PacketSize bytes.
type PacketBatch struct {
	Address    netip.AddrPort
	Packets    []byte
	PacketSize int
	// SocketIndex selects the sending socket. Only batches with the same index keep their order.
	SocketIndex SocketIndex
	// Age is the time that a received batch has spent in its socket, or zero if that is unknown.
	Age time.Duration
}

// SystemNetwork is the Network of the operating system.
type SystemNetwork struct {
	UDP *UDP
	// Resolver is needed for addresses with a host name.
	Resolver *Resolver
}

// DialStream implements Network.
func (n SystemNetwork) DialStream(ctx context.Context, request DialRequest) (Stream, error) {
	connection, err := dialConcurrently(ctx, n.Resolver, request)
	if err != nil {
		return nil, err
	}
	return NewStream(connection)
}

// WritePackets implements Network.
func (n SystemNetwork) WritePackets(_ string, batch PacketBatch) (exceedsMTU bool, err error) {
	return n.UDP.writePackets(batch)
}

// DeliverPackets implements Network.
func (SystemNetwork) DeliverPackets(_ string, batch PacketBatch, receiver PacketReceiver) {
	receiver(batch)
}

// GetHiddenDelay implements Network.
func (SystemNetwork) GetHiddenDelay() time.Duration { return 0 }
