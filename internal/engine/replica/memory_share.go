package replica

import "sync/atomic"

// memoryUsageStep is the precision of the published usage. It keeps the engines from writing one cache line in every step.
const memoryUsageStep = 64 << 10

// memoryShare lets the commands of an engine use the memory that the node's other engines leave. Options.MemoryBytes is its floor.
// The zero value lends nothing.
type memoryShare struct {
	// lendableBytes is half of the other engines' floors, so that all together take at most 3/2 of a limit if they start at once.
	lendableBytes int64
	// nodeUsedBytes is the sum of publishedBytes over the node's engines.
	nodeUsedBytes  *atomic.Int64
	publishedBytes int64
}

// getCommandMemoryLimit returns the limit of a queue that has shareCount 64ths of the memory.
func (e *Engine) getCommandMemoryLimit(shareCount int64) int64 {
	limit := e.options.MemoryBytes / 64 * shareCount
	if m := &e.memory; m.lendableBytes > 0 {
		limit += max(m.lendableBytes/64*shareCount-(m.nodeUsedBytes.Load()-m.publishedBytes), 0)
	}
	return limit
}

func (e *Engine) publishMemoryUsage() {
	usedBytes := max(e.origin.operationBytes, e.leadership.proposalBytes, e.stateWriter.unstoredBytes) / memoryUsageStep * memoryUsageStep
	if m := &e.memory; m.nodeUsedBytes != nil && usedBytes != m.publishedBytes {
		m.nodeUsedBytes.Add(usedBytes - m.publishedBytes)
		m.publishedBytes = usedBytes
	}
}
