package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// shortSlice is the shortest time slice that Linux accepts.
const shortSlice = 100 * time.Microsecond

// shortSliceThread is the ID of the one thread that has requested shortSlice, or zero.
//
// The kernel may wake a thread on a busy CPU while another is idle. From Linux 6.12, it then preempts the running thread if
// its slice is shorter, instead of waiting for milliseconds. The request needs no privilege, and changes no share of CPU time.
type shortSliceThread int

// moveToThread restores the default slice of the previous thread. threadID may be zero.
func (t *shortSliceThread) moveToThread(threadID int) {
	if previousID := int(*t); previousID != threadID {
		*t = shortSliceThread(threadID)
		setThreadSlice(previousID, 0)
		setThreadSlice(threadID, shortSlice)
	}
}

// setThreadSlice keeps the policy and the nice value. It ignores errors, because the slice affects only latency.
func setThreadSlice(threadID int, slice time.Duration) {
	if threadID == 0 {
		return
	}
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(threadID, attributes, 0)
	}
}
