package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// shortSlice is the shortest time slice that Linux accepts.
	shortSlice = 100 * time.Microsecond
	// raisedNice leaves an ordinary thread a tenth of a CPU that it shares with the loop.
	raisedNice = -10
)

// priorityThread is the one thread of a Poller that preempts others. The kernel may wake a thread on a busy CPU while
// another is idle, and a loop would then wait there for milliseconds.
//
// shortSlice needs Linux 6.12 but no privilege, and helps only while the thread has had less than its share of that CPU.
// raisedNice needs CAP_SYS_NICE or RLIMIT_NICE. Errors are ignored, because both affect only latency.
type priorityThread struct {
	threadID      int // Zero if there is none.
	isNiceRaised  bool
	isNiceRefused bool
}

// moveToThread restores the previous thread. threadID may be zero.
func (t *priorityThread) moveToThread(threadID int) {
	if threadID == t.threadID {
		return
	}
	if attributes := getAdjustableAttributes(t.threadID); attributes != nil {
		if attributes.Runtime = 0; t.isNiceRaised && attributes.Nice == raisedNice {
			attributes.Nice = 0
		}
		_ = unix.SchedSetAttr(t.threadID, attributes, 0)
	}
	t.threadID, t.isNiceRaised = threadID, false
	attributes := getAdjustableAttributes(threadID)
	if attributes == nil {
		return
	}
	if attributes.Runtime = uint64(shortSlice); attributes.Nice == 0 && !t.isNiceRefused { // Any other value is the operator's choice.
		raised := *attributes
		raised.Nice, raised.Flags = raisedNice, raised.Flags|unix.SCHED_FLAG_RESET_ON_FORK // The runtime creates threads from any thread.
		t.isNiceRaised = unix.SchedSetAttr(threadID, &raised, 0) == nil
		t.isNiceRefused = !t.isNiceRaised
	}
	if !t.isNiceRaised {
		_ = unix.SchedSetAttr(threadID, attributes, 0)
	}
}

// getAdjustableAttributes returns nil unless threadID is a thread with the default policy.
func getAdjustableAttributes(threadID int) *unix.SchedAttr {
	if threadID != 0 {
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			return attributes
		}
	}
	return nil
}
