package timer

import (
	"container/heap"
	"math"
	"sync"
	"time"
)

// timerInterval is the spacing of timer expiries. Tasks that are due in one interval share a wake-up.
const timerInterval = time.Millisecond

// Never is a due time that is never reached.
const Never = time.Duration(math.MaxInt64)

// Scheduler runs many tasks with one Timer. It holds no lock while a task runs.
type Scheduler struct {
	origin time.Time
	timer  *Timer

	mutex      sync.Mutex
	tasks      taskHeap
	expiryTime time.Duration // For which the timer is set.
	// isRunning means that runDueTasks will set the timer, so ScheduleTask need not.
	isRunning bool
}

// Task is a function that must not block, and its state in one Scheduler, whose mutex guards that state.
type Task struct {
	Run      func()
	dueTime  time.Duration
	position int // One more than the index in the heap, or zero if the task is not scheduled.
}

type taskHeap []*Task

func (h *taskHeap) Len() int           { return len(*h) }
func (h *taskHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }

func (h *taskHeap) Swap(i, j int) {
	(*h)[i], (*h)[j] = (*h)[j], (*h)[i]
	(*h)[i].position, (*h)[j].position = i+1, j+1
}

func (h *taskHeap) Push(task any) {
	*h = append(*h, task.(*Task))
	task.(*Task).position = len(*h)
}

func (h *taskHeap) Pop() any {
	lastIndex := len(*h) - 1
	task := (*h)[lastIndex]
	*h, task.position = (*h)[:lastIndex], 0
	return task
}

// NewScheduler aligns the expiries with the wall clock, so that the emulated messages of the processes on one
// machine reach a receiver together.
func NewScheduler() (*Scheduler, error) {
	now := time.Now()
	expiryTimer, err := New()
	return &Scheduler{origin: now.Add(-time.Duration(now.UnixNano()) % time.Second), timer: expiryTimer}, err
}

// RunUntilStopped runs the tasks on the calling goroutine.
func (s *Scheduler) RunUntilStopped() { s.timer.RunUntilStopped(s.runDueTasks) }

// Stop ends RunUntilStopped.
func (s *Scheduler) Stop() { s.timer.Stop() }

// GetTime returns the monotonic time to which due times refer.
func (s *Scheduler) GetTime() time.Duration { return time.Since(s.origin) }

// ScheduleTask replaces the due time of task. Never cancels it.
func (s *Scheduler) ScheduleTask(task *Task, dueTime time.Duration) {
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
func (s *Scheduler) setTimer() {
	if len(s.tasks) == 0 || s.tasks[0].dueTime == Never {
		return
	}
	if expiryTime := (s.tasks[0].dueTime + timerInterval - 1).Truncate(timerInterval); expiryTime != s.expiryTime {
		s.expiryTime = expiryTime
		s.timer.SetDelay(expiryTime - s.GetTime())
	}
}

func (s *Scheduler) runDueTasks() {
	now := s.GetTime()
	for task := s.popDueTask(now); task != nil; task = s.popDueTask(now) {
		task.Run()
	}
}

// popDueTask returns a task that is due, or sets the timer and returns nil.
func (s *Scheduler) popDueTask(now time.Duration) *Task {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning = len(s.tasks) > 0 && s.tasks[0].dueTime <= now
	if s.isRunning {
		return heap.Pop(&s.tasks).(*Task)
	}
	s.expiryTime = -1
	s.setTimer()
	return nil
}
