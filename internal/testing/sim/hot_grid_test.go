package sim

import (
	"strconv"
	"time"

	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// useHotGrid gives a lead that allows every stride.
func useHotGrid(clockBound time.Duration) func(*settings) {
	return func(chosen *settings) {
		useUrgentFreezes(chosen)
		chosen.minLatency, chosen.maxLatency, chosen.clockBound = 110*time.Millisecond, 120*time.Millisecond, clockBound
		chosen.jitter, chosen.hasExactSources = 100*time.Microsecond, true
	}
}

// hotKeyRun writes the key "hot" at every step of the grid through node 5, and reads readKey at node 4.
type hotKeyRun struct {
	*simulation
	readKey                   string
	readCount, declinedCount  int
	replyCount, stepCount     int
	lastReplyAt, slowestWrite time.Duration
}

func startHotKeyRun(s *simulation) *hotKeyRun {
	run := &hotKeyRun{simulation: s, readKey: "hot"}
	for _, p := range s.listProcesses() {
		p.isProbeDisabled = true // The leaders would sample those reads too.
	}
	run.sendReads()
	run.sendWrites()
	s.runFor(3 * s.leasePeriod)
	return run
}

func (r *hotKeyRun) sendReads() {
	value, isLocal := readKeyLocally(r.getNode(4), r.readKey)
	if count, _ := strconv.Atoi(value); isLocal && r.readKey == "hot" && count < r.replyCount {
		r.failf("stale-read", "node 4 reads %q after %d increments", value, r.replyCount)
	}
	r.readCount, r.declinedCount = r.readCount+1, r.declinedCount+chooseValue(isLocal, 0, 1)
	r.schedule(r.drawDuration(0, time.Millisecond), r.sendReads)
}

func (r *hotKeyRun) sendWrites() {
	p, request, startedAt := r.getNode(5).process, r.parseCommand("INCR", "hot"), r.now
	request.Priority = command.UnpipelinedPriority
	p.callEngine(localSource, func() {
		p.engine.Submit(request, func(reply []byte, _ bool) {
			r.replyCount++
			r.stepCount += chooseValue(r.now-r.lastReplyAt > policy.MaxVisibilityGrid/4, 1, 0)
			if r.lastReplyAt, r.slowestWrite = r.now, max(r.slowestWrite, r.now-startedAt); reply[0] != ':' {
				r.failf("hot-grid", "the reply to INCR is %q, expected an integer", reply)
			}
		})
	})
	r.schedule(r.drawDuration(0, policy.MaxVisibilityGrid/2), r.sendWrites)
}

// requireStride checks the mean time between two steps at which writes are answered, and the share of the reads that wait.
func (r *hotKeyRun) requireStride(expected int) {
	const duration = 3 * time.Second
	r.readCount, r.declinedCount, r.stepCount = 0, 0, 0
	r.runFor(duration)
	grid := time.Duration(expected) * policy.MaxVisibilityGrid
	if interval := duration / time.Duration(r.stepCount); (interval - grid).Abs() > policy.MaxVisibilityGrid/4 {
		r.failf("hot-grid", "writes become visible every %v, expected %v", interval, grid)
	}
	width := time.Duration(2 * r.getNode(4).process.engine.GetStatus().ClockBoundMs * float64(time.Millisecond))
	if share, limit := float64(r.declinedCount)/float64(r.readCount), 1.5*float64(width)/float64(grid); share > limit {
		r.failf("hot-grid", "the share of waiting reads is %.4f, expected at most %.4f", share, limit)
	}
}

var hotGridScenarios = []scenario{
	{"hot-key-skips-steps-while-it-is-read", 3, 2, useHotGrid(time.Millisecond), func(s *simulation) {
		run := startHotKeyRun(s)
		run.requireStride(3)
		run.readKey = "unwritten"
		s.runFor(3 * s.leasePeriod)
		run.requireStride(1)
	}},
	{"hot-key-skips-steps-at-next-leader", 3, 2, useHotGrid(time.Millisecond), func(s *simulation) {
		run := startHotKeyRun(s)
		s.crashNode(s.getNode(1))
		s.runFor(3 * s.leasePeriod)
		if run.slowestWrite > s.leasePeriod {
			s.failf("hot-grid", "the slowest write took %v, expected at most %v", run.slowestWrite, s.leasePeriod)
		}
		run.requireStride(3)
	}},
	{"hot-key-uses-every-step-with-wide-clock-interval", 3, 2, useHotGrid(4 * time.Millisecond), func(s *simulation) {
		startHotKeyRun(s).requireStride(1)
	}},
}
