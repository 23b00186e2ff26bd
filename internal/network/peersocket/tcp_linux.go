package peersocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasekv/leasekv/internal/base/tcpdial"
)

const (
	// tcpRTOMaxOption is TCP_RTO_MAX_MS, available since Linux 6.15.
	tcpRTOMaxOption = 44
	// maxRTOMilliseconds is the smallest value that the kernel accepts.
	maxRTOMilliseconds = 1000
)

// configureSocket requests BBR, which keeps its throughput under loss, and bounds the retransmission
// backoff, which would outlast a partition. Those options only affect speed, so a refusal is ignored.
func (r DialRequest) configureSocket(network, address string, raw syscall.RawConn) error {
	if err := tcpdial.AllowPortReuse(network, address, raw); err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(UserTimeout.Milliseconds()))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMaxOption, maxRTOMilliseconds)
		if r.HasSmallSegments {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, SmallSegmentSize)
		}
	})
}

// readSocketOption reports whether getsockopt succeeded. See transferBytes for the use of RawSyscall6.
func readSocketOption[Value any](raw syscall.RawConn, level, option uintptr, value *Value) bool {
	var errno syscall.Errno
	err := raw.Control(func(descriptor uintptr) {
		size := uint32(unsafe.Sizeof(*value))
		_, _, errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, level, option,
			uintptr(unsafe.Pointer(value)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return err == nil && errno == 0
}

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_WRITE, descriptor, buffer)
}

// transferBytes uses RawSyscall because the descriptor never blocks, and an ordinary system call wakes the
// runtime's monitor thread in a mostly idle process (journal/transport.md).
func transferBytes(systemCall, descriptor uintptr, buffer []byte) (int, error) {
	byteCount, _, errno := unix.RawSyscall(systemCall, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
