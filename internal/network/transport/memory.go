package transport

import (
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/network/transport/datagram"
)

const (
	defaultMemoryBytes = 1 << 30
	// A queue accepts a message of any size while it holds less than its limit. Every queue may use
	// reservedQueueBytes, and more only while the node's budget lasts.
	reservedQueueBytes = 8 << 20
	leaseQueueLimit    = 4 << 20
	bulkQueueLimit     = 128 << 20
	receiveQueueLimit  = datagram.MaxWindow
	// messageOverhead is charged for each message, so that empty ones are bounded too.
	messageOverhead = 48
)

// memoryBudget is shared by the queues of one direction.
type memoryBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// getFreeBytes returns the bytes that a queue may add to its queuedBytes.
func (b *memoryBudget) getFreeBytes(queuedBytes, queueLimit int) int {
	sharedBytes := int(b.limitBytes - b.usedBytes.Load())
	return max(min(max(sharedBytes, reservedQueueBytes-queuedBytes), queueLimit-queuedBytes), 0)
}
