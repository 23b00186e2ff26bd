package runner

import (
	"sync"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/callqueue"
	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// ReceiveMessage waits while the queue is full, or reports false if mayWait is clear. The caller then serves other peers too.
func (d *Driver) ReceiveMessage(from topology.NodeID, channel transport.Channel, payload []byte, mayWait bool) bool {
	priority := callqueue.GetChannelPriority(channel)
	d.mutex.Lock()
	for d.calls.GetSize(priority) > d.maxQueuedBytes && !d.isStopped.Load() {
		if !mayWait {
			d.mutex.Unlock()
			return false
		}
		d.hasProgress.Wait()
	}
	d.mutex.Unlock()
	// A larger size would hold back no further message, but would take the capacity of commands.
	size := min(len(payload), d.maxQueuedBytes+1)
	call := callqueue.Call{Priority: priority, Size: size, Run: func() { d.engine.Receive(from, channel, payload) }}
	d.submitCall(call, mayWait && d.isOnlyShard || len(payload) <= maxInlineMessageBytes && d.isMostlyIdle.Load())
	return true
}

// hasCapacityForCommand leaves commands more capacity than messages, which wait instead of being refused.
func (d *Driver) hasCapacityForCommand() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.calls.GetSize(callqueue.ClientPriority) < 4*d.maxQueuedBytes
}

// QueueCommand submits request to the engine, or calls done with a refusal.
func (d *Driver) QueueCommand(request *command.Request, done func(reply []byte, isLocal bool)) {
	queuedAt, size := getTime(), request.GetSize()+rangelog.EntryOverhead
	if !d.hasCapacityForCommand() {
		done(command.EncodeTryAgain("too many commands are queued at this node"), false)
		return
	}
	request.ReportQueued(1)
	if !d.postCall(callqueue.ClientPriority, size, func() {
		d.engine.SubmitQueued(request, getTime()-queuedAt, done)
		request.ReportQueued(-1)
	}) {
		request.ReportQueued(-1)
		done(command.EncodeTryAgain("this node is stopping"), false)
	}
}

// RunTask implements replica.Host.Run. It skips the work of a halted engine.
func (d *Driver) RunTask(queues *WorkQueues, queue replica.Queue, work, done func()) {
	d.tasks.Add(1)
	queues.queueTask(queue, task{
		work: func() {
			if !d.isStopped.Load() {
				work()
			}
		},
		finish: func(isDone bool) {
			defer d.tasks.Done()
			switch priority := queue.GetPriority(); {
			case !isDone:
			case priority == callqueue.ClientPriority:
				d.awaitCall(priority, done) // The wait bounds the values that are loaded.
			default:
				d.postCall(priority, 0, done)
			}
		},
	})
}

// CallEngine runs call with exclusive access to the engine. It reports false, without running it, after Halt.
func (d *Driver) CallEngine(call func(*replica.Engine)) bool {
	return d.awaitCall(callqueue.LeasePriority, func() { call(d.engine) })
}

func (d *Driver) awaitCall(priority callqueue.Priority, call func()) bool {
	var completion sync.WaitGroup
	completion.Add(1)
	isPosted := d.submitCall(callqueue.Call{Priority: priority, Run: func() {
		call()
		completion.Done()
	}}, true)
	if isPosted {
		completion.Wait()
	}
	return isPosted
}

// postCall runs call with exclusive access to the engine, now or later. It reports false after Halt.
func (d *Driver) postCall(priority callqueue.Priority, size int, call func()) bool {
	return d.submitCall(callqueue.Call{Run: call, Priority: priority, Size: size}, d.isOnlyShard)
}

// NotifyEngine queues call ahead of every later message and call. The engine itself may be the caller.
func (d *Driver) NotifyEngine(call func(*replica.Engine)) {
	d.submitCall(callqueue.Call{Run: func() { call(d.engine) }, Priority: callqueue.LeasePriority}, false)
}
