package clock

import "io/fs"

// OpenHostClock fails, because macOS has no PTP devices.
func OpenHostClock(string) (func() (int64, error), error) { return nil, fs.ErrNotExist }
