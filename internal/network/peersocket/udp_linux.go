package peersocket

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBatchCount is the number of messages in one recvmmsg. With receive offload each may hold 64 KiB of packets.
const readBatchCount = 16

// udpSocket is one member of a UDP. Like tcpStream, it uses raw, non-blocking system calls.
type udpSocket struct {
	connection *net.UDPConn
	raw        syscall.RawConn
	// isOffloadRefused is set once the kernel or a network device has refused UDP_SEGMENT.
	isOffloadRefused atomic.Bool
}

// messageBuffers holds what one msghdr refers to.
type messageBuffers struct {
	vector  unix.Iovec
	address [unix.SizeofSockaddrInet6]byte
	control struct {
		unix.Cmsghdr
		packetSize [8]byte
	}
}

// multiMessageHeader is struct mmsghdr.
type multiMessageHeader struct {
	unix.Msghdr
	size uint32
}

func newUDPSocket(connection *net.UDPConn) (*udpSocket, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &udpSocket{connection: connection, raw: raw}
	return s, raw.Control(func(descriptor uintptr) {
		// A kernel that has UDP_GRO (Linux 5.0) has UDP_SEGMENT too. An older one would ignore the control message.
		s.isOffloadRefused.Store(unix.SetsockoptInt(int(descriptor), unix.IPPROTO_UDP, unix.UDP_GRO, 1) != nil)
	})
}

func (b *messageBuffers) buildHeader(data []byte) unix.Msghdr {
	b.vector.Base = unsafe.SliceData(data)
	b.vector.SetLen(len(data))
	header := unix.Msghdr{
		Name: &b.address[0], Namelen: uint32(len(b.address)), Iov: &b.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&b.control)),
	}
	header.SetControllen(int(unsafe.Sizeof(b.control)))
	return header
}

// setAddress encodes a sockaddr_in or sockaddr_in6. A dual-stack socket accepts both.
func (b *messageBuffers) setAddress(address netip.AddrPort) {
	binary.BigEndian.PutUint16(b.address[2:], address.Port())
	if host := address.Addr().Unmap(); host.Is4() {
		binary.NativeEndian.PutUint16(b.address[:], unix.AF_INET)
		*(*[4]byte)(b.address[4:]) = host.As4()
	} else {
		binary.NativeEndian.PutUint16(b.address[:], unix.AF_INET6)
		*(*[16]byte)(b.address[8:]) = host.As16()
	}
}

func (b *messageBuffers) getAddress() netip.AddrPort {
	host := netip.AddrFrom16([16]byte(b.address[8:]))
	if binary.NativeEndian.Uint16(b.address[:]) == unix.AF_INET {
		host = netip.AddrFrom4([4]byte(b.address[4:]))
	}
	return netip.AddrPortFrom(host, binary.BigEndian.Uint16(b.address[2:]))
}

// getDropCount returns the number of datagrams that found the receive buffer full, or zero if the socket is closed.
func (s *udpSocket) getDropCount() uint32 {
	var counters [unix.SK_MEMINFO_VARS]uint32
	readSocketOption(s.raw, unix.SOL_SOCKET, unix.SO_MEMINFO, &counters)
	return counters[unix.SK_MEMINFO_DROPS]
}

// writePackets never blocks. If the path's MTU has fallen below batch.PacketSize, the kernel fragments the packets,
// and writePackets reports it for a batch of several.
func (s *udpSocket) writePackets(batch PacketBatch) (exceedsMTU bool, err error) {
	if len(batch.Packets) > batch.PacketSize && !s.isOffloadRefused.Load() {
		switch err := s.writeMessage(batch.Address, batch.Packets, batch.PacketSize); {
		case errors.Is(err, unix.EIO):
			s.isOffloadRefused.Store(true)
		case errors.Is(err, unix.EMSGSIZE), errors.Is(err, unix.EINVAL): // Older kernels return EINVAL.
			exceedsMTU = true
		default:
			return false, err
		}
	}
	for packet := range slices.Chunk(batch.Packets, batch.PacketSize) {
		if err := s.writeMessage(batch.Address, packet, len(packet)); err != nil {
			return exceedsMTU, err
		}
	}
	return exceedsMTU, nil
}

// sendCall holds the arguments and the result of one sendmsg, so that a call allocates nothing.
type sendCall struct {
	buffers  messageBuffers
	header   unix.Msghdr
	errno    syscall.Errno
	callback func(descriptor uintptr)
}

var sendCallPool = sync.Pool{New: func() any {
	call := new(sendCall)
	call.callback = func(descriptor uintptr) {
		_, _, call.errno = unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&call.header)), 0)
	}
	return call
}}

func (s *udpSocket) writeMessage(address netip.AddrPort, packets []byte, packetSize int) error {
	call := sendCallPool.Get().(*sendCall)
	defer sendCallPool.Put(call)
	call.buffers, call.errno = messageBuffers{}, 0
	call.buffers.setAddress(address)
	call.header = call.buffers.buildHeader(packets)
	if control := &call.buffers.control; len(packets) > packetSize {
		control.Level, control.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
		control.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(control.packetSize[:], uint16(packetSize))
	} else {
		call.header.SetControllen(0)
	}
	err := s.raw.Control(call.callback)
	if call.errno != 0 {
		return call.errno
	}
	return err
}

// readUntilClosed passes packets of one source to receive, all but the last of packetSize bytes.
func (s *udpSocket) readUntilClosed(receive func(source netip.AddrPort, packets []byte, packetSize int)) {
	data := new([readBatchCount][64 << 10]byte)
	buffers := make([]messageBuffers, readBatchCount)
	headers := make([]multiMessageHeader, readBatchCount)
	for index := range headers {
		headers[index].Msghdr = buffers[index].buildHeader(data[index][:])
	}
	readBatch := func(descriptor uintptr) (mayHaveMore bool) {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&headers[0])), readBatchCount, 0, 0, 0)
		if errno != 0 {
			return errno != unix.EAGAIN
		}
		for index := range count {
			header, buffer := &headers[index], &buffers[index]
			packetSize := int(header.size)
			if header.Controllen > 0 && buffer.control.Type == unix.UDP_GRO {
				packetSize = int(binary.NativeEndian.Uint32(buffer.control.packetSize[:]))
			}
			receive(buffer.getAddress(), data[index][:header.size], packetSize)
			header.Msghdr = buffer.buildHeader(data[index][:])
		}
		// A short batch has emptied the socket, and any later packet is a new edge for the poller.
		return count == readBatchCount
	}
	for {
		if s.raw.Read(readBatch) != nil {
			return
		}
	}
}
