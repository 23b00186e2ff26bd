package command

import (
	"slices"
	"sort"
	"sync"
	"time"
)

// compilationQueue lets one compilation run at a time, which limits a flood of new scripts to one CPU. The smallest
// source is next, so that it does not wait for a flood of large ones. The zero value is ready.
type compilationQueue struct {
	mutex     sync.Mutex
	isRunning bool
	waiters   []*compilationWaiter // By sourceSize, and then by arrival.
}

type compilationWaiter struct {
	sourceSize int
	granted    chan struct{}
}

// acquireTurn reports false if it would wait beyond deadline. Otherwise the caller must call releaseTurn.
func (q *compilationQueue) acquireTurn(sourceSize int, deadline time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isRunning {
		q.isRunning = true
		return true
	}
	waiter := &compilationWaiter{sourceSize: sourceSize, granted: make(chan struct{})}
	q.waiters = slices.Insert(q.waiters, sort.Search(len(q.waiters), func(index int) bool { return q.waiters[index].sourceSize > sourceSize }), waiter)
	q.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-time.After(time.Until(deadline)):
	}
	q.mutex.Lock()
	index := slices.Index(q.waiters, waiter) // releaseTurn removes a waiter that it grants the turn, possibly after the timeout.
	if index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
	}
	return index < 0
}

func (q *compilationQueue) releaseTurn() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRunning = len(q.waiters) > 0; q.isRunning {
		close(q.waiters[0].granted)
		q.waiters = slices.Delete(q.waiters, 0, 1)
	}
}
