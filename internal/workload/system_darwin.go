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

// dispatchEvents may return early without events.
func (q *eventQueue) dispatchEvents(timeout time.Duration, handle func(descriptor int, isHangUp bool)) {
	count, err := unix.Kevent(q.descriptor, nil, q.events[:], new(unix.NsecToTimespec(int64(timeout))))
	if err != nil {
		return // A signal of the runtime interrupted the wait.
	}
	for _, event := range q.events[:count] {
		handle(int(event.Ident), event.Flags&unix.EV_EOF != 0)
	}
}

// preciseTimer uses the runtime's timers. The report shows their lateness.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (*preciseTimer) close() {}
