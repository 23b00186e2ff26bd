package workload

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/leasekv/leasekv/internal/base/timer"
)

const (
	// maxRunnerRate is the request rate of one timerRunner. A backlog is sent in bursts, at several times that rate.
	maxRunnerRate = 4 * maxThreadRate
	// runnerTimeSlice bounds the time for which a backlog keeps the runtime from polling for replies.
	runnerTimeSlice = 200 * time.Microsecond
)

// timerRunner is the taskRunner of routed requests. It waits in the runtime's poller, like the Go client's connections, so
// one thread can both send and receive.
type timerRunner struct {
	taskList
	timer    *timer.Timer
	stopped  chan struct{}
	mutex    sync.Mutex // Guards newTasks, and orders the settings of timer.
	newTasks []timedTask
}

func newTimerRunner(getTime func() time.Duration) (*timerRunner, error) {
	expiryTimer, err := timer.New()
	return &timerRunner{taskList: taskList{getTime: getTime, deadline: never}, timer: expiryTimer, stopped: make(chan struct{})}, err
}

func (r *timerRunner) getStopped() <-chan struct{} { return r.stopped }

func (r *timerRunner) addTask(task timedTask) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.newTasks = append(r.newTasks, task)
	r.timer.SetDelay(0)
}

func (r *timerRunner) runUntilCanceled(ctx context.Context) {
	defer close(r.stopped)
	context.AfterFunc(ctx, r.timer.Stop)
	r.timer.RunUntilStopped(r.runTimeSlice)
}

func (r *timerRunner) runTimeSlice() {
	now := r.getTime()
	for end := now + runnerTimeSlice; r.deadline <= now && now < end; now = r.getTime() {
		r.runDueTasks()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.newTasks) > 0 {
		r.tasks, r.newTasks, r.deadline = append(r.tasks, r.newTasks...), nil, math.MinInt64
	}
	if r.deadline != never {
		r.timer.SetDelay(max(r.deadline, now) - now)
	}
}

// startTaskRunners starts the pollers, and the taskRunners for rate requests a second.
func (g *generator) startTaskRunners(rate float64) error {
	if !g.options.IsRouted || slices.ContainsFunc(g.options.Sites, func(site Site) bool { return site.ProxyAddress != "" }) {
		err := g.startPollers(rate)
		for _, p := range g.pollers {
			g.taskRunners = append(g.taskRunners, p)
		}
		return err
	}
	rate *= maxThreadRate / float64(maxRunnerRate)
	for range getThreadCount(rate) {
		runner, err := newTimerRunner(g.getTime)
		if err != nil {
			return err
		}
		g.taskRunners = append(g.taskRunners, runner)
		g.goroutines.Go(func() { runner.runUntilCanceled(g.ctx) })
	}
	return g.startPollers(rate) // For the probes and the read-back.
}
