package callqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallsRunByPriorityUntilOneStarves(t *testing.T) {
	var queue Queue
	var order []string
	pushCall := func(name string, priority Priority, queuedAt time.Duration) {
		queue.PushCall(Call{Run: func() { order = append(order, name) }, Priority: priority, Size: 10, QueuedAt: queuedAt})
	}
	pushCall("starved read", ClientPriority, 0)
	pushCall("read", ClientPriority, time.Second)
	pushCall("first entry", ReplicationPriority, 1100*time.Millisecond)
	pushCall("second entry", ReplicationPriority, 1100*time.Millisecond)
	pushCall("grant", LeasePriority, 1200*time.Millisecond)
	require.Equal(t, 20, queue.GetSize(ClientPriority))
	require.Equal(t, 1200*time.Millisecond, queue.GetDelay(1200*time.Millisecond))
	require.False(t, queue.IsBatchComplete(time.Millisecond), "a tick would precede the grant")
	for !queue.IsEmpty() {
		queue.PopCall(1200 * time.Millisecond).Run()
		require.True(t, queue.IsBatchComplete(time.Millisecond))
	}
	require.Equal(t, []string{"grant", "starved read", "first entry", "second entry", "read"}, order)
	require.Zero(t, queue.GetSize(ClientPriority))
}

func TestGrantPassesBacklogOfAnyAge(t *testing.T) {
	var queue Queue
	queue.PushCall(Call{Priority: ClientPriority})
	queue.PushCall(Call{Priority: ReplicationPriority})
	queue.PushCall(Call{Priority: LeasePriority, QueuedAt: time.Minute})
	require.Equal(t, LeasePriority, queue.PopCall(time.Minute).Priority)
}

func TestLeaseMessagesLeaveAThirdOfTheTime(t *testing.T) {
	const duration = time.Minute
	var queue Queue
	var totals [priorityCount]time.Duration
	costs := [...]time.Duration{LeasePriority: time.Millisecond, ReplicationPriority: 20 * time.Millisecond}
	queue.PushCall(Call{Priority: LeasePriority})
	queue.PushCall(Call{Priority: ReplicationPriority})
	for now := priorityStep; now < priorityStep+duration; {
		priority := queue.PopCall(now).Priority
		now, totals[priority] = now+costs[priority], totals[priority]+costs[priority]
		queue.PushCall(Call{Priority: priority})
	}
	require.InEpsilon(t, duration/3, totals[ReplicationPriority], 0.01)
}
