package runner

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/engine/replica"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/redis/command"
)

func TestQueuedLargeMessageLeavesCapacityForCommands(t *testing.T) {
	d := NewDriver(&replica.Options{MemoryBytes: 64 << 20})
	require.True(t, d.ReceiveMessage(2, transport.RequestChannel, make([]byte, command.MaxReplySize), false))
	require.False(t, d.ReceiveMessage(2, transport.RequestChannel, nil, false), "the queue is full for messages")
	require.True(t, d.hasCapacityForCommand())
}

func TestCallsOnABusyProcessorDoNotFillItsRunQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	d := NewDriver(&replica.Options{})
	d.utilization.utilization = 1
	initialCount := runtime.NumGoroutine()
	for range 1000 {
		d.wakePoller()
	}
	require.Less(t, runtime.NumGoroutine(), initialCount+10)
}
