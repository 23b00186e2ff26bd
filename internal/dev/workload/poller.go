package workload

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"
)

var processorMutex sync.Mutex

// reserveProcessor raises GOMAXPROCS by one until release is called, for a goroutine that keeps its processor
// while it blocks in the kernel.
func reserveProcessor() (release func()) {
	addProcessors := func(count int) {
		processorMutex.Lock()
		defer processorMutex.Unlock()
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
	}
	addProcessors(1)
	return func() { addProcessors(-1) }
}

// never is the deadline of a task that has ended.
const never time.Duration = math.MaxInt64

// timedTask does a small amount of the work that is due, without blocking, and returns its next deadline.
type timedTask func() (deadline time.Duration)

// taskRunner runs timed tasks on one goroutine.
type taskRunner interface {
	// addTask calls task soon, and again no later than each deadline that it returns.
	addTask(task timedTask)
	getStopped() <-chan struct{}
}

// taskList belongs to the goroutine of a taskRunner.
type taskList struct {
	getTime  func() time.Duration
	tasks    []timedTask
	deadline time.Duration
}

// poller handles the events of many sockets, and timed tasks, on one goroutine. Sending and receiving on one thread
// saves a context switch whenever the two are close in time.
type poller struct {
	queue    eventQueue
	mutex    sync.Mutex
	handlers map[int]func(isHangUp bool) // By descriptor. Nil once the poller has stopped.
	newTasks []timedTask
	stopped  chan struct{}

	// These belong to the poller's goroutine.
	taskList
	timerDeadline time.Duration
}

func newPoller(getTime func() time.Duration) (*poller, error) {
	p := &poller{taskList: taskList{getTime: getTime, deadline: never}, stopped: make(chan struct{}), handlers: map[int]func(bool){}, timerDeadline: math.MinInt64}
	if err := p.queue.open(); err != nil {
		return nil, fmt.Errorf("create event queue: %w", err)
	}
	return p, nil
}

// add calls handle at each event of descriptor, and possibly without one. Closing descriptor ends the events, and
// the handler is replaced when the number is reused.
func (p *poller) add(descriptor int, handle func(isHangUp bool)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.handlers == nil {
		return context.Canceled
	}
	p.handlers[descriptor] = handle
	return p.queue.add(descriptor)
}

func (p *poller) getStopped() <-chan struct{} { return p.stopped }

func (p *poller) addTask(task timedTask) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.handlers != nil {
		p.newTasks = append(p.newTasks, task)
		p.queue.setTimer(time.Nanosecond)
	}
}

func (p *poller) run(ctx context.Context) {
	defer reserveProcessor()()
	for ctx.Err() == nil {
		p.queue.dispatchEvents(p.prepareWait(), func(descriptor int, isHangUp bool) {
			p.runDueTasks()
			p.mutex.Lock()
			handle := p.handlers[descriptor]
			p.mutex.Unlock()
			handle(isHangUp)
		})
		p.runDueTasks()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handlers = nil
	p.queue.close()
	close(p.stopped)
}

// prepareWait reports whether the poller may block. If so, the timer is set for the next deadline.
func (p *poller) prepareWait() (mayBlock bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.newTasks) > 0 {
		p.tasks, p.newTasks, p.deadline, p.timerDeadline = append(p.tasks, p.newTasks...), nil, math.MinInt64, math.MinInt64
	}
	now := p.getTime()
	if p.deadline <= now {
		return false
	}
	// The timer also bounds the wait for the end of the context.
	if deadline := min(p.deadline, now+monitorInterval); p.timerDeadline <= now || deadline < p.timerDeadline {
		p.timerDeadline = deadline
		p.queue.setTimer(deadline - now)
	}
	return true
}

func (l *taskList) runDueTasks() {
	if l.deadline > l.getTime() {
		return
	}
	l.deadline = never
	l.tasks = slices.DeleteFunc(l.tasks, func(task timedTask) bool {
		deadline := task()
		l.deadline = min(l.deadline, deadline)
		return deadline == never
	})
}
