package workload

import (
	"time"

	"golang.org/x/sys/unix"
)

func readDescriptor(descriptor int, buffer []byte) (int, error) { return unix.Read(descriptor, buffer) }

func writeDescriptor(descriptor int, buffer []byte) (int, error) {
	return unix.Write(descriptor, buffer)
}

// eventQueue reports edges of the readiness of sockets.
type eventQueue struct {
	descriptor int
	events     [64]unix.Kevent_t
}

func (q *eventQueue) open() (err error) {
	q.descriptor, err = unix.Kqueue()
	return err
}

func (q *eventQueue) add(descriptor int) error {
	_, err := unix.Kevent(q.descriptor, []unix.Kevent_t{
		{Ident: uint64(descriptor), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD | unix.EV_CLEAR},
		{Ident: uint64(descriptor), Filter: unix.EVFILT_WRITE, Flags: unix.EV_ADD | unix.EV_CLEAR},
	}, nil, nil)
	return err
}

func (q *eventQueue) close() { _ = unix.Close(q.descriptor) }

// setTimer ends a wait after delay, which must be positive. It replaces the previous timer.
func (q *eventQueue) setTimer(delay time.Duration) {
	timer := unix.Kevent_t{Filter: unix.EVFILT_TIMER, Flags: unix.EV_ADD | unix.EV_ONESHOT, Fflags: unix.NOTE_NSECONDS, Data: int64(delay)}
	_, _ = unix.Kevent(q.descriptor, []unix.Kevent_t{timer}, nil, nil) // The call fails only for invalid arguments.
}

// dispatchEvents may return early without events.
func (q *eventQueue) dispatchEvents(mayBlock bool, handle func(descriptor int, isHangUp bool)) {
	var timeout *unix.Timespec
	if !mayBlock {
		timeout = &unix.Timespec{}
	}
	count, err := unix.Kevent(q.descriptor, nil, q.events[:], timeout)
	if err != nil {
		return // A signal of the runtime interrupted the wait.
	}
	for _, event := range q.events[:count] {
		if event.Filter != unix.EVFILT_TIMER {
			handle(int(event.Ident), event.Flags&unix.EV_EOF != 0)
		}
	}
}
