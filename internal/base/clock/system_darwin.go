package clock

import "golang.org/x/sys/unix"

func (*kernelClocks) readRaw() int64 {
	var value unix.Timespec
	panicOnClockError(unix.CLOCK_MONOTONIC_RAW, unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &value))
	return value.Nano()
}

// readSuspended returns zero because CLOCK_MONOTONIC_RAW includes suspend on macOS.
// A suspend therefore counts as a step of the wall clock.
func (*kernelClocks) readSuspended() int64 { return 0 }
