package clock

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (*kernelClocks) readRaw() int64 { return readKernelClock(unix.CLOCK_MONOTONIC_RAW) }

// readSuspended takes the largest of several differences: each is too small by the time between its two calls.
func (*kernelClocks) readSuspended() int64 {
	suspended := int64(math.MinInt64)
	for range maxSampleAttempts {
		boot := readKernelClock(unix.CLOCK_BOOTTIME)
		suspended = max(suspended, boot-readKernelClock(unix.CLOCK_MONOTONIC))
	}
	return suspended
}

// readKernelClock uses RawSyscall because an ordinary system call wakes the runtime's monitor thread.
func readKernelClock(clockID int32) int64 {
	var value unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(&value)), 0); errno != 0 {
		panicOnClockError(clockID, errno)
	}
	return value.Nano()
}
