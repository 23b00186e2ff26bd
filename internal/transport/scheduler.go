package transport

import (
	"container/heap"
	"sync"
	"time"

	"leasekv/internal/timer"
	"leasekv/internal/transport/datagram"
)

// timerInterval is the spacing of timer expiries. Tasks that are due in one interval share a wake-up.
const timerInterval = time.Millisecond

// scheduler runs the timed tasks of all peers with one timer. A peer's mutex is acquired before the scheduler's.
type scheduler struct {
	origin time.Time
	timer  *timer.Timer

	mutex      sync.Mutex
	tasks      taskHeap
	expiryTime time.Duration // For which the timer is set.
	// isRunning means that runDueTasks will set the timer, so scheduleTask need not.
	isRunning bool
}

// timedTask is guarded by the scheduler's mutex.
type timedTask struct {
	run      func()
	dueTime  time.Duration
	position int // One more than the index in the heap, or zero if the task is not scheduled.
}

type taskHeap []*timedTask

func (h *taskHeap) Len() int           { return len(*h) }
func (h *taskHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }

func (h *taskHeap) Swap(i, j int) {
	(*h)[i], (*h)[j] = (*h)[j], (*h)[i]
	(*h)[i].position, (*h)[j].position = i+1, j+1
}

func (h *taskHeap) Push(task any) {
	*h = append(*h, task.(*timedTask))
	task.(*timedTask).position = len(*h)
}

func (h *taskHeap) Pop() any {
	lastIndex := len(*h) - 1
	task := (*h)[lastIndex]
	*h, task.position = (*h)[:lastIndex], 0
	return task
}

// newScheduler aligns the expiries with the wall clock, so that the emulated messages of the processes on one
// machine reach a receiver together.
func newScheduler() (*scheduler, error) {
	now := time.Now()
	expiryTimer, err := timer.New()
	return &scheduler{origin: now.Add(-time.Duration(now.UnixNano()) % time.Second), timer: expiryTimer}, err
}

func (s *scheduler) getTime() time.Duration { return time.Since(s.origin) }

// scheduleTask replaces the due time of task. datagram.Never cancels it.
func (s *scheduler) scheduleTask(task *timedTask, dueTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task.dueTime = dueTime
	if task.position == 0 {
		heap.Push(&s.tasks, task)
	} else {
		heap.Fix(&s.tasks, task.position-1)
	}
	if !s.isRunning {
		s.setTimer()
	}
}

// setTimer also postpones the expiry, because a system call costs far less than a needless wake-up.
func (s *scheduler) setTimer() {
	if len(s.tasks) == 0 || s.tasks[0].dueTime == datagram.Never {
		return
	}
	if expiryTime := (s.tasks[0].dueTime + timerInterval - 1).Truncate(timerInterval); expiryTime != s.expiryTime {
		s.expiryTime = expiryTime
		s.timer.SetDelay(expiryTime - s.getTime())
	}
}

func (s *scheduler) runDueTasks() {
	now := s.getTime()
	for task := s.popDueTask(now); task != nil; task = s.popDueTask(now) {
		task.run()
	}
}

// popDueTask returns a task that is due, or sets the timer and returns nil.
func (s *scheduler) popDueTask(now time.Duration) *timedTask {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRunning = len(s.tasks) > 0 && s.tasks[0].dueTime <= now; s.isRunning {
		return heap.Pop(&s.tasks).(*timedTask)
	}
	s.expiryTime = -1
	s.setTimer()
	return nil
}
