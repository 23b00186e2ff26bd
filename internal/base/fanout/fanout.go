// Package fanout starts many goroutines without delaying the other goroutines of the process.
package fanout

import "golang.org/x/sync/errgroup"

// StartTask is group.Go, but returns only once task has a processor. A loop of group.Go queues thousands of goroutines
// faster than they can start, and each goroutine that becomes runnable meanwhile waits behind them for tens of milliseconds.
func StartTask(group *errgroup.Group, task func() error) {
	started := make(chan struct{})
	group.Go(func() error {
		close(started)
		return task()
	})
	<-started
}
