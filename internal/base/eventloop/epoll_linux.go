package eventloop

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type eventBuffer [128]unix.EpollEvent

// epollSet is an epoll instance with a timer. Its system calls that return no error fail only for invalid arguments.
type epollSet struct {
	descriptor, timerDescriptor int
	// stopDescriptor is always readable, but the set reports that only after stopWaits.
	stopDescriptor int
	// notifier is a second instance, in the runtime's poller, that contains the first with EPOLLONESHOT. Events therefore
	// wake a thread of the runtime only during parkUntilReady.
	notifier    *os.File
	rawNotifier syscall.RawConn
	// These belong to the caller of parkUntilReady. The function is stored because a closure would be allocated for each call.
	isNotifierArmed bool
	onNotifierReady func(descriptor uintptr) bool
}

func openEpollSet() (*epollSet, error) {
	descriptor, setError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	notifier, notifierError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerError := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	stop, stopError := unix.Eventfd(1, unix.EFD_CLOEXEC)
	err := errors.Join(setError, notifierError, timerError, stopError)
	e := &epollSet{descriptor: descriptor, timerDescriptor: timer, stopDescriptor: stop}
	if err == nil {
		err = errors.Join(e.addDescriptor(timer), unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, stop, &unix.EpollEvent{}), unix.SetNonblock(notifier, true),
			unix.EpollCtl(notifier, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	}
	if e.notifier, e.onNotifierReady = os.NewFile(uintptr(notifier), "epoll"), e.pollNotifier; err == nil {
		e.rawNotifier, err = e.notifier.SyscallConn()
	}
	if err != nil {
		e.stopWaits()
		e.closeDescriptors()
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	return e, nil
}

// stopWaits makes the current and every later call of parkUntilReady and blockUntilEvents return.
func (e *epollSet) stopWaits() {
	_ = e.notifier.Close()
	_ = unix.EpollCtl(e.descriptor, unix.EPOLL_CTL_MOD, e.stopDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(e.stopDescriptor)})
}

func (e *epollSet) closeDescriptors() {
	_ = unix.Close(e.descriptor)
	_ = unix.Close(e.timerDescriptor)
	_ = unix.Close(e.stopDescriptor)
}

// addDescriptor reports each change of the descriptor's readiness, until it is closed.
func (e *epollSet) addDescriptor(descriptor int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLPRI | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(e.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// setTimer replaces the pending expiry. Each expiry is an event, so the descriptor need not be read.
func (e *epollSet) setTimer(delay time.Duration) {
	_ = unix.TimerfdSettime(e.timerDescriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(delay)))}, nil)
}

// pollEvents does not wait, so it need not tell the scheduler.
func pollEvents(descriptor int, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:count]
}

// blockUntilEvents is an ordinary system call, so the runtime takes the processor if the call lasts. A signal ends it early.
func blockUntilEvents(descriptor int, events []unix.EpollEvent) []unix.EpollEvent {
	count, _ := unix.EpollWait(descriptor, events, -1)
	return events[:max(count, 0)]
}

// parkUntilReady parks the goroutine even if the set is ready, so that its processor first runs other goroutines and timers,
// and polls the rest of the process's network.
func (e *epollSet) parkUntilReady() { _ = e.rawNotifier.Read(e.onNotifierReady) }

func (e *epollSet) pollNotifier(notifier uintptr) (isReady bool) {
	events := [1]unix.EpollEvent{{Events: unix.EPOLLIN | unix.EPOLLONESHOT}}
	if e.isNotifierArmed {
		isReady = len(pollEvents(int(notifier), events[:])) > 0
	} else {
		_ = unix.EpollCtl(int(notifier), unix.EPOLL_CTL_MOD, e.descriptor, &events[0])
	}
	e.isNotifierArmed = !isReady
	return isReady
}
