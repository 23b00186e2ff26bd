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

func TestSaturatedLoopHasNoPriority(t *testing.T) {
	const interval = 100 * time.Microsecond
	policy := waitPolicy{countRunning: func() int { return 0 }}
	var now time.Duration
	for _, waitTime := range []time.Duration{interval / 2, interval / 10, interval / 3} {
		for endTime := now + time.Second; now < endTime; now += interval {
			policy.recordHandler(true)
			policy.recordWait(waitTime)
			policy.advanceWindow(now)
		}
		require.Equal(t, waitTime > interval/4, policy.hasPriority, "waitTime = %v", waitTime)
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
	require.Zero(t, p.waiterThread.threadID)
}

func TestThreadPriorityIsRestoredAndKeepsAChosenNiceValue(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, because its nice value may be impossible to restore.
	threadID := unix.Gettid()
	for _, nice := range []int{0, 19} {
		original := getAdjustableAttributes(threadID)
		if original == nil {
			t.Skip("the thread does not have the default policy")
		}
		original.Nice, original.Runtime = int32(nice), 0
		if unix.SchedSetAttr(threadID, original, 0) != nil { // The test has started with a higher value.
			continue
		}
		original = getAdjustableAttributes(threadID)
		var thread priorityThread
		thread.moveToThread(threadID)
		adjusted, expectedNice := getAdjustableAttributes(threadID), nice
		if nice == 0 && !thread.isNiceRefused {
			expectedNice = raisedNice
		}
		require.EqualValues(t, expectedNice, adjusted.Nice)
		if original.Runtime != 0 { // The kernel has a slice for each thread.
			require.EqualValues(t, shortSlice, adjusted.Runtime)
		}
		thread.moveToThread(0)
		restored := getAdjustableAttributes(threadID)
		restored.Flags = original.Flags
		require.Equal(t, original, restored)
	}
}
