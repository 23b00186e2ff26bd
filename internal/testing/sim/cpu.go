package sim

import (
	"time"

	"github.com/leasekv/leasekv/internal/engine/callqueue"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/engine/replica"
)

// cpuCosts are the times that a node's engine needs for its work. With the zero value it needs none, and no call waits.
type cpuCosts struct {
	perCall time.Duration
	perKiB  time.Duration // Received or sent.
}

// cpuState is the single CPU on which a process runs its engine, in the order of the real driver.
type cpuState struct {
	calls          callqueue.Queue
	isBusy         bool
	batchStartedAt time.Duration
	uncharged      time.Duration // The cost of the work since the current call began.

	windowStartedAt, busyTime time.Duration
	utilization               float64
}

const utilizationWindow = 100 * time.Millisecond

func (p *process) chargeBytes(size int) {
	p.uncharged += p.node.cpuCosts.perKiB * time.Duration(size) / 1024
}

// queueCall reports false if the call need not wait for the CPU.
func (p *process) queueCall(priority callqueue.Priority, call func()) bool {
	if p.node.cpuCosts == (cpuCosts{}) && !p.isBusy {
		return false
	}
	p.calls.PushCall(callqueue.Call{Run: call, Priority: priority, QueuedAt: p.simulation.now})
	if !p.isBusy {
		p.isBusy, p.batchStartedAt = true, p.simulation.now
		p.runNextCall()
	}
	return true
}

func (p *process) runNextCall() {
	s := p.simulation
	if p.isBusy = !p.calls.IsEmpty(); !p.isBusy {
		return
	}
	p.calls.PopCall(s.now).Run()
	s.probeReads(p)
	if p.calls.IsBatchComplete(s.now - p.batchStartedAt) {
		p.batchStartedAt = s.now
		p.advanceEngine()
	}
	cost := p.uncharged + p.node.cpuCosts.perCall
	cost = p.consumeCPU(cost)
	p.uncharged, p.busyTime = 0, p.busyTime+cost
	s.schedule(cost, func() { p.runWhenResumed(localSource, p.runNextCall) })
}

// recordLoad tells the engine of its queue, at an expiry of its timer.
func (p *process) recordLoad() {
	now := p.simulation.now
	if window := now - p.windowStartedAt; window >= utilizationWindow {
		p.utilization = (p.utilization + min(float64(p.busyTime)/float64(window), 1)) / 2
		p.windowStartedAt, p.busyTime = now, 0
	}
	sample := policy.LoadSample{SchedulingDelay: p.node.schedulingDelay, QueueDelay: p.calls.GetDelay(now), Utilization: p.utilization}
	if share := p.node.stealShare; share > 0 { // The stalls count as the engine's time.
		sample.StealShare, sample.Utilization = share, min(p.utilization/(1-share), 1)
	}
	p.engine.callShards(func(engine *replica.Engine) { engine.RecordLoad(sample) })
}

// slowCPU makes the calls of a node queue, and so run in batches and by priority.
func (s *simulation) slowCPU(target *node, duration time.Duration) {
	target.cpuCosts.perCall = s.drawLogDuration(s.leasePeriod/4000, s.leasePeriod/200)
	s.schedule(duration, func() { target.cpuCosts.perCall = 0 })
}
