package clock

import (
	"fmt"
	"time"
)

// sample is one call of time.Now, in nanoseconds. Its two clocks are not read atomically.
type sample struct{ wall, monotonic int64 }

// systemClocks is the operating system's time, in nanoseconds.
type systemClocks interface {
	// readSample makes no system call. Both of its clocks may be slewed, and the monotonic one stops in suspend.
	readSample() sample
	// readRaw is never slewed.
	readRaw() int64
	// readSuspended returns the total time in suspend that readRaw omits.
	readSuspended() int64
}

type kernelClocks struct{ origin time.Time }

func (k *kernelClocks) readSample() sample {
	now := time.Now()
	return sample{wall: now.UnixNano(), monotonic: int64(now.Sub(k.origin))}
}

// panicOnClockError stops the process, because no lease is safe without elapsed time.
func panicOnClockError(clockID int32, err error) {
	if err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
}
