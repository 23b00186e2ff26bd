package fanout

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestTasksRunConcurrentlyWithoutQueueing(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const taskCount = 2000
	var group errgroup.Group
	var startedCount atomic.Int64
	var maxQueueLength int64
	released, expectedErr := make(chan struct{}), errors.New("failure of a task")
	for index := range int64(taskCount) {
		StartTask(&group, func() error {
			startedCount.Add(1)
			<-released
			return expectedErr
		})
		maxQueueLength = max(maxQueueLength, index+1-startedCount.Load())
	}
	close(released)
	require.ErrorIs(t, group.Wait(), expectedErr)
	require.Less(t, maxQueueLength, int64(taskCount/10), "only a preempted task may be queued")
}
