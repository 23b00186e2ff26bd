package workload

import (
	"fmt"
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

// eventQueue reports edges of the readiness of sockets.
type eventQueue struct {
	descriptor int
	events     [64]unix.EpollEvent
}

func (q *eventQueue) open() (err error) {
	q.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return err
}

func (q *eventQueue) add(descriptor int) error {
	return unix.EpollCtl(q.descriptor, unix.EPOLL_CTL_ADD, descriptor,
		&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)})
}

// dispatchEvents may return early without events.
func (q *eventQueue) dispatchEvents(timeout time.Duration, handle func(descriptor int, isHangUp bool)) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(q.descriptor),
		uintptr(unsafe.Pointer(&q.events)), uintptr(len(q.events)), uintptr(timeout.Milliseconds()), 0, 0)
	if errno != 0 {
		return // A signal of the runtime interrupted the wait.
	}
	for _, event := range q.events[:count] {
		handle(int(event.Fd), event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0)
	}
}

// preciseTimer sleeps on a timerfd, which unlike nanosleep has no timer slack.
type preciseTimer struct{ descriptor int }

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &preciseTimer{descriptor: descriptor}, nil
}

// sleep needs a positive duration, and may return early.
func (t *preciseTimer) sleep(duration time.Duration) error {
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set timerfd to %v: %w", duration, err)
	}
	// A read would be restarted after the runtime's preemption signal, and so delay garbage collections.
	poll := unix.PollFd{Fd: int32(t.descriptor), Events: unix.POLLIN}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, 0, 0, 0, 0)
	return nil
}

func (t *preciseTimer) close() { _ = unix.Close(t.descriptor) }
