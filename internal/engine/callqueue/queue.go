// Package callqueue orders the calls that wait for a node's engine, so that a node that has fallen behind renews its
// leases and catches up before it does its clients' work.
package callqueue

import (
	"time"

	"github.com/leasekv/leasekv/internal/network/transport"
)

// Priority is a class of calls. Calls of one class keep their order.
type Priority uint8

const (
	// LeasePriority is for lease messages, timers, disk completions and administration, all of which are short.
	LeasePriority Priority = iota
	// ReplicationPriority is for Raft and the feed.
	ReplicationPriority
	// ClientPriority is for commands and snapshots.
	ClientPriority
	priorityCount
)

const (
	// priorityStep is how much longer a call of ClientPriority must have waited to pass one of ReplicationPriority.
	// It lets a command get its refusal in time even if replication alone saturates the engine.
	priorityStep = time.Second
	// Once another call has waited for priorityStep, calls of LeasePriority get only leaseWeight times the time of the others,
	// and may be maxLeaseExcess ahead of that.
	// So no backlog of writes delays a grant, and the writes that reads wait for complete even if leases saturate the engine.
	leaseWeight    = 2
	maxLeaseExcess = 200 * time.Millisecond
	// maxBatchDuration is how long calls run back to back without the engine's periodic work and output.
	maxBatchDuration = 500 * time.Microsecond
	// maxLeaseBatchDuration applies while lease messages wait, which would otherwise count as their senders' silence.
	maxLeaseBatchDuration = 20 * time.Millisecond
)

// GetChannelPriority returns the priority of a channel's messages.
func GetChannelPriority(channel transport.Channel) Priority {
	switch channel {
	case transport.LeaseChannel:
		return LeasePriority
	case transport.RaftChannel, transport.FeedChannel:
		return ReplicationPriority
	default:
		return ClientPriority
	}
}

// Call is one entry into the engine.
type Call struct {
	Run      func()
	Priority Priority
	Size     int           // The bytes that Run retains.
	QueuedAt time.Duration // On any monotonic clock.
}

// Queue holds the waiting calls. It is not safe for concurrent use.
type Queue struct {
	calls [priorityCount][]Call
	sizes [priorityCount]int
	// leaseExcess is the time by which LeasePriority is ahead of its share. It has changed at excessRate since lastPopAt.
	leaseExcess, lastPopAt time.Duration
	excessRate             int
}

// PushCall adds a call.
func (q *Queue) PushCall(call Call) {
	q.calls[call.Priority] = append(q.calls[call.Priority], call)
	q.sizes[call.Priority] += call.Size
}

// PopCall removes the next call from a queue that is not empty. now is on the clock of QueuedAt.
func (q *Queue) PopCall(now time.Duration) Call {
	calls := q.calls[q.choosePriority(now)]
	next := calls[0]
	calls[0], q.calls[next.Priority] = Call{}, calls[1:]
	q.sizes[next.Priority] -= next.Size
	return next
}

func (q *Queue) choosePriority(now time.Duration) Priority {
	q.leaseExcess = min(max(q.leaseExcess+time.Duration(q.excessRate)*(now-q.lastPopAt), 0), 2*maxLeaseExcess)
	q.lastPopAt, q.excessRate = now, 0
	other, replication, clients := ReplicationPriority, q.calls[ReplicationPriority], q.calls[ClientPriority]
	if len(replication) == 0 || len(clients) > 0 && clients[0].QueuedAt+priorityStep < replication[0].QueuedAt {
		other = ClientPriority
	}
	switch {
	case len(q.calls[other]) == 0:
		q.leaseExcess = 0
		return LeasePriority
	case len(q.calls[LeasePriority]) > 0 && (q.leaseExcess < maxLeaseExcess || now-q.calls[other][0].QueuedAt < priorityStep):
		q.excessRate = 1
		return LeasePriority
	default:
		q.excessRate = -leaseWeight
		return other
	}
}

// IsEmpty reports whether no call waits.
func (q *Queue) IsEmpty() bool {
	return len(q.calls[LeasePriority])+len(q.calls[ReplicationPriority])+len(q.calls[ClientPriority]) == 0
}

// GetSize returns the total size of the calls of one priority.
func (q *Queue) GetSize(priority Priority) int { return q.sizes[priority] }

// GetDelay returns how long the oldest call has waited.
func (q *Queue) GetDelay(now time.Duration) (delay time.Duration) {
	for _, calls := range q.calls {
		if len(calls) > 0 {
			delay = max(delay, now-calls[0].QueuedAt)
		}
	}
	return delay
}

// IsBatchComplete reports whether the engine should advance, after it has run calls for duration.
func (q *Queue) IsBatchComplete(duration time.Duration) bool {
	if len(q.calls[LeasePriority]) > 0 {
		return duration >= maxLeaseBatchDuration
	}
	return q.IsEmpty() || duration >= maxBatchDuration
}
