package eventloop

import (
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLoopBlocksOnlyForFrequentHandlersThatStayWhileAProcessorIsIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for name, test := range map[string]struct {
		interval                                   time.Duration
		leavingEvery, processorCount, runningCount int
		expected                                   bool
	}{
		"frequent reads":      {100 * time.Microsecond, 10, 4, 3, true},
		"rare reads":          {2 * time.Millisecond, 1000, 4, 1, false},
		"as many writes":      {100 * time.Microsecond, 2, 4, 1, false},
		"all processors busy": {100 * time.Microsecond, 10, 4, 4, false},
		"one processor":       {100 * time.Microsecond, 10, 1, 1, false},
	} {
		runtime.GOMAXPROCS(test.processorCount)
		policy := waitPolicy{countRunning: func() int { return test.runningCount }}
		var now time.Duration
		for index := 1; now < time.Second; index, now = index+1, now+test.interval {
			policy.recordHandler(index%test.leavingEvery != 0)
			policy.advanceWindow(now)
		}
		require.Equal(t, test.expected, policy.shouldBlock, name)
		require.True(t, policy.advanceWindow(now+10*time.Second), name)
		require.False(t, policy.shouldBlock, "%s, after a pause", name)
	}
}

func TestRunningCountIncludesTheCaller(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	require.Equal(t, 1, newWaitPolicy().countRunning())
}

// forceBlocking makes every wait of p block, whatever the machine's speed.
func forceBlocking(p *Poller) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.policy.stayedExcess, p.policy.shouldBlock, p.policy.countRunning = math.Inf(1), true, func() int { return 0 }
}

func TestCloseEndsABlockedWait(t *testing.T) {
	p, err := NewPoller()
	require.NoError(t, err)
	forceBlocking(p)
	s, client := connectSocket(t, p)
	ended := startEcho(s, func() {})
	require.True(t, exchangeByte(t, client, 1))
	require.NoError(t, s.Close())
	<-ended
	p.Close()
	require.Zero(t, p.waiterThread)
}

func TestShortSliceIsRestoredAndKeepsTheNiceValue(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, because its nice value cannot be lowered again.
	getAttributes := func() *unix.SchedAttr {
		attributes, err := unix.SchedGetAttr(0, 0)
		require.NoError(t, err)
		return attributes
	}
	require.NoError(t, unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19))
	setThreadSlice(unix.Gettid(), 0) // A loop of an earlier test may have created the thread.
	original := getAttributes()
	if original.Runtime == 0 || original.Policy != unix.SCHED_NORMAL {
		t.Skip("the kernel or the thread's policy has no time slice for each thread")
	}
	var thread shortSliceThread
	thread.moveToThread(unix.Gettid())
	require.EqualValues(t, shortSlice, getAttributes().Runtime)
	thread.moveToThread(0)
	require.Equal(t, original, getAttributes())
}
