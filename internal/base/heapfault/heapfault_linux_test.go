package heapfault

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getThreadFaultCount(t *testing.T) int64 {
	t.Helper()
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &usage))
	return usage.Minflt
}

func TestGrowthIntoPopulatedHeapTakesFewFaults(t *testing.T) {
	if err := unix.Madvise(nil, unix.MADV_POPULATE_WRITE); err != nil {
		t.Skipf("the kernel lacks MADV_POPULATE_WRITE: %v", err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	blocks := [][]byte{make([]byte, 72<<20)}
	runtime.GC()
	require.Greater(t, getBlockSize(), int64(minGrowth))
	populateHeap()
	runtime.GC()

	faultCount, pageCount := getThreadFaultCount(t), (64<<20)/os.Getpagesize()
	for range pageCount {
		page := make([]byte, os.Getpagesize())
		page[0], blocks = 1, append(blocks, page)
	}
	require.Less(t, getThreadFaultCount(t)-faultCount, int64(pageCount/4))
	runtime.KeepAlive(blocks)
}
