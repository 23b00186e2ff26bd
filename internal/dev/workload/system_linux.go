package workload

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The calls of this file bypass the Go scheduler, so a goroutine that blocks in one needs reserveProcessor. The
// kernel then wakes the very thread that has the work, instead of the runtime's poller, its monitor and a worker.

func callRaw(trap uintptr, descriptor int, buffer []byte) (int, error) {
	count, _, errno := unix.RawSyscall(trap, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return callRaw(unix.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor int, buffer []byte) (int, error) {
	return callRaw(unix.SYS_WRITE, descriptor, buffer)
}

// eventQueue reports edges of the readiness of sockets. Its timer is a timerfd, which unlike a timeout has no slack,
// and is not programmed again for each wait.
type eventQueue struct {
	descriptor, timerDescriptor int
	events                      [64]unix.EpollEvent
}

func (q *eventQueue) open() (err error) {
	q.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	q.timerDescriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err == nil {
		err = q.add(q.timerDescriptor)
	}
	if err != nil {
		q.close()
	}
	return err
}

func (q *eventQueue) close() { _, _ = unix.Close(q.descriptor), unix.Close(q.timerDescriptor) }

func (q *eventQueue) add(descriptor int) error {
	return unix.EpollCtl(q.descriptor, unix.EPOLL_CTL_ADD, descriptor,
		&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)})
}

// setTimer ends a wait after delay, which must be positive. It replaces the previous timer.
func (q *eventQueue) setTimer(delay time.Duration) {
	// The call fails only for invalid arguments.
	_ = unix.TimerfdSettime(q.timerDescriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

// dispatchEvents may return early without events.
func (q *eventQueue) dispatchEvents(mayBlock bool, handle func(descriptor int, isHangUp bool)) {
	timeout := 0
	if mayBlock {
		timeout = -1
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(q.descriptor),
		uintptr(unsafe.Pointer(&q.events)), uintptr(len(q.events)), uintptr(timeout), 0, 0)
	if errno != 0 {
		return // A signal of the runtime interrupted the wait.
	}
	for _, event := range q.events[:count] {
		if int(event.Fd) != q.timerDescriptor {
			handle(int(event.Fd), event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0)
		}
	}
}
