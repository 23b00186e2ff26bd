package workload

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd in the runtime's network poller. The runtime's own timers round up to a
// millisecond when the process is idle, and nanosleep would hold a processor that the readers need.
type preciseTimer struct {
	descriptor  int
	file        *os.File
	expirations [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleep needs a positive duration.
func (t *preciseTimer) sleep(duration time.Duration) error {
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set timerfd to %v: %w", duration, err)
	}
	_, err := t.file.Read(t.expirations[:])
	return err
}

func (t *preciseTimer) close() { _ = t.file.Close() }
