// Package timer provides a timer with microsecond precision that costs one wake-up per expiry.
package timer

import (
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer is a timerfd in the runtime's poller. It costs one wake-up per expiry, where a time.Timer also
// wakes the monitor thread and rounds its poll timeout down (journal/transport.md).
type Timer struct {
	file *os.File
	raw  syscall.RawConn
}

// New returns a timer that is not set.
func New() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	return &Timer{file: file, raw: raw}, err
}

// SetDelay replaces the pending expiry. It has no effect after Stop.
func (t *Timer) SetDelay(delay time.Duration) {
	_ = t.raw.Control(func(descriptor uintptr) {
		value := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(delay)))} // Zero would disarm the timer.
		// The call fails only for invalid arguments.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&value)), 0, 0, 0)
	})
}

// RunUntilStopped calls onExpiry after each expiry, and possibly at other times.
func (t *Timer) RunUntilStopped(onExpiry func()) {
	// The poller is edge-triggered and every expiry is an edge, so the descriptor need not be read.
	_ = t.raw.Read(func(uintptr) bool {
		onExpiry()
		return false
	})
}

// Stop ends RunUntilStopped.
func (t *Timer) Stop() { _ = t.file.Close() }

// idleTimers keeps the timers of Sleep for reuse.
var idleTimers = make(chan *Timer, 64)

// Sleep is time.Sleep for delays below a millisecond, which an idle runtime would round up to that.
func Sleep(delay time.Duration) {
	var t *Timer
	select {
	case t = <-idleTimers:
	default:
		var err error
		if t, err = New(); err != nil { // No descriptor is free.
			time.Sleep(delay)
			return
		}
	}
	callCount := 0
	_ = t.raw.Read(func(uintptr) bool { // It fails only after Stop.
		if callCount++; callCount == 1 {
			t.SetDelay(delay)
		}
		return callCount > 1
	})
	select {
	case idleTimers <- t:
	default:
		t.Stop()
	}
}
