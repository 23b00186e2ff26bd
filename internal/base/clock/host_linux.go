package clock

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// OpenHostClock returns the value for Options.ReadHostTime from the PTP device at path. The device stays open until the
// process exits, because readers of the clock take no lock.
func OpenHostClock(path string) (func() (int64, error), error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	readHostTime := func() (int64, error) {
		var value unix.Timespec
		err := unix.ClockGettime(unix.FdToClockID(descriptor), &value)
		return value.Nano(), err
	}
	if _, err := readHostTime(); err != nil {
		_ = unix.Close(descriptor) // Nothing was written.
		return nil, fmt.Errorf("read the time of %s: %w", path, err)
	}
	return readHostTime, nil
}
