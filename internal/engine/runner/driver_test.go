package runner

import (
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
