package peersocket

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBatchCount is the number of messages in one recvmmsg. With receive offload each may hold 64 KiB of packets.
const readBatchCount = 16

// udpSocket is one member of a UDP. Like tcpStream, it uses raw, non-blocking system calls. It is not in the runtime's
// poller, where each sent packet would wake a thread to report that the socket is writable.
type udpSocket struct {
	file  *os.File
	raw   syscall.RawConn
	index SocketIndex
	// input belongs to the goroutine to which readiness has reported the socket. receiveMessages is its method.
	input           *receiveCall
	receiveMessages func(descriptor uintptr)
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
		_          [32]byte // For a timestamp.
	}
}

// multiMessageHeader is struct mmsghdr.
type multiMessageHeader struct {
	unix.Msghdr
	size uint32
}

// newUDPSocket duplicates the descriptor of connection, which the caller closes.
func newUDPSocket(connection *net.UDPConn, index SocketIndex) (*udpSocket, error) {
	original, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	controlErr := original.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	blockingErr := unix.SetNonblock(descriptor, false) // NewFile would add it to the poller.
	s := &udpSocket{file: os.NewFile(uintptr(descriptor), "udp"), index: index, input: newReceiveCall()}
	s.receiveMessages = s.input.receiveMessages
	// A kernel that has UDP_GRO (Linux 5.0) has UDP_SEGMENT too. An older one would ignore the control message.
	s.isOffloadRefused.Store(unix.SetsockoptInt(descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1) != nil)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // PacketBatch.Age is optional.
	if s.raw, err = s.file.SyscallConn(); err != nil || blockingErr != nil {
		return nil, errors.Join(blockingErr, err, s.file.Close())
	}
	return s, nil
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
		_, _, call.errno = unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&call.header)), unix.MSG_DONTWAIT)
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
		call.header.SetControllen(unix.CmsgSpace(2))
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

// receiveCall holds the arguments and the result of one recvmmsg.
type receiveCall struct {
	data         *[readBatchCount][64 << 10]byte
	buffers      [readBatchCount]messageBuffers
	headers      [readBatchCount]multiMessageHeader
	messageCount int
}

func newReceiveCall() *receiveCall {
	call := &receiveCall{data: new([readBatchCount][64 << 10]byte)}
	for index := range call.headers {
		call.headers[index].Msghdr = call.buffers[index].buildHeader(call.data[index][:])
	}
	return call
}

func (c *receiveCall) receiveMessages(descriptor uintptr) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&c.headers[0])), readBatchCount, unix.MSG_DONTWAIT, 0, 0)
	if errno == 0 {
		c.messageCount = int(count)
	}
}

// readBatch never blocks. deliverBatch must follow it.
func (s *udpSocket) readBatch() (messageCount, byteCount int) {
	_ = s.raw.Control(s.receiveMessages) // It fails only after Close.
	for index := range s.input.messageCount {
		byteCount += int(s.input.headers[index].size)
	}
	return s.input.messageCount, byteCount
}

// deliverBatch passes the messages of the last readBatch to receive.
func (s *udpSocket) deliverBatch(receive PacketReceiver) (mayHaveMore bool) {
	call := s.input
	if call.messageCount == 0 {
		return false
	}
	now := time.Now()
	for index := range call.messageCount {
		header, buffer := &call.headers[index], &call.buffers[index]
		batch := PacketBatch{Address: buffer.getAddress(), Packets: call.data[index][:header.size], PacketSize: int(header.size)}
		batch.decodeControl(unsafe.Slice(header.Control, header.Controllen), now)
		receive(batch)
		header.Msghdr = buffer.buildHeader(call.data[index][:])
	}
	mayHaveMore, call.messageCount = call.messageCount == readBatchCount, 0
	return mayHaveMore
}

// decodeControl sets the fields that the control messages have.
func (b *PacketBatch) decodeControl(control []byte, now time.Time) {
	for len(control) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch {
		case err != nil:
			return
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			b.PacketSize = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS && len(data) >= int(unsafe.Sizeof(unix.Timespec{})):
			b.Age = max(now.Sub(time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())), 0)
		}
		control = rest
	}
}
