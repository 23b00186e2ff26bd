package resp

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// peerCloseEvent is the event of poll for a FIN, even behind unread input.
const peerCloseEvent = unix.POLLRDHUP

// These calls never block, so they bypass the scheduler's system call accounting, which wakes its monitor
// thread and hands processors to other threads.

// enableDrainReports makes every receive report the remaining input. Without it isDrained is always false.
func enableDrainReports(connection net.Conn) {
	controlSocket(connection, func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_INQ, 1) })
}

// receiveBytes reads without blocking. isDrained reports that neither data nor a FIN remains.
func receiveBytes(descriptor int, buffer []byte) (size int, isDrained bool, err error) {
	var control struct {
		header        unix.Cmsghdr
		remainingSize int32
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, false, errno
	}
	return int(result), control.header.Type == unix.TCP_CM_INQ && control.remainingSize == 0, nil
}

// sendBytes writes a prefix of data without blocking.
func sendBytes(descriptor int, data []byte) (int, error) {
	result, _, errno := unix.RawSyscall6(unix.SYS_SENDTO,
		uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

// controlSocket calls control unless the socket is closed, or connection has none.
func controlSocket(connection net.Conn, control func(descriptor int)) (isSocket bool) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false
	}
	if rawSocket, err := socket.SyscallConn(); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) { control(int(descriptor)) })
	}
	return true
}

func readSocketState(connection net.Conn) socketState {
	state := socketState{isClosed: true} // These calls fail only if the socket is closed.
	isSocket := controlSocket(connection, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		state.isClosed, state.inputAge = info.State != unix.BPF_TCP_ESTABLISHED, time.Duration(info.Last_data_recv)*time.Millisecond
		state.isReset, state.timeoutCount = info.State == unix.BPF_TCP_CLOSE, int(max(info.Retransmits, info.Probes))
		state.receivedSize, state.outputAge = info.Bytes_received, time.Duration(info.Last_data_sent)*time.Millisecond
		state.unreadSize, _ = unix.IoctlGetInt(descriptor, unix.SIOCINQ)
		bufferSize, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
		// This is the first element of SO_MEMINFO. Unlike unreadSize, it includes all of a segment that is partly read.
		allocatedSize, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO)
		state.hasOpenWindow, state.roundTrip = max(allocatedSize, state.unreadSize) < bufferSize/4, time.Duration(min(info.Min_rtt, info.Rtt))*time.Microsecond
	})
	state.isClosed = state.isClosed && isSocket
	return state
}
