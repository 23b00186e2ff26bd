package resp

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/leasekv/leasekv/internal/redis/command"
)

const (
	// minLargeReadSize is the size of the stored records from which a read needs a permit.
	minLargeReadSize = 64 << 10
	// maxLargeReadSize bounds the values of one Backend.ReadLocal, which declines a larger read.
	maxLargeReadSize = 2 * command.MaxValueSize

	errLargeReadTimeout command.Error = "TRYAGAIN timeout while the read waited for memory"
)

// newLargeReadPermits bounds the bytes that connections have loaded and not yet sent or counted in the memoryBudget.
// Each value takes up to three times its size, with its reply and the TLS records of that.
func newLargeReadPermits(maxTotalMemory int) *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(maxTotalMemory/4, maxLargeReadSize)))
}

// getPermitSize returns zero for a read that needs no permit.
func (s *Server) getPermitSize(keys [][]byte) int64 {
	if s.options.GetStoredSize == nil {
		return 0
	}
	if size := s.options.GetStoredSize(keys); size >= minLargeReadSize {
		return int64(min(size, maxLargeReadSize))
	}
	return 0
}

// acquirePermit takes a positive result of getPermitSize. The caller holds no other permit, so the waits cannot form a cycle.
func (s *Server) acquirePermit(deadline time.Time, size int64) error {
	if s.largeReadPermits.TryAcquire(size) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), max(time.Until(deadline), minDiskReadTimeout))
	defer cancel()
	if s.largeReadPermits.Acquire(ctx, size) != nil {
		return errLargeReadTimeout
	}
	return nil
}

// finishRead follows the last use of the records of a command.
func (c *connection) finishRead() {
	// No budget counts these buffers, and workspacePool passes them on. So they are kept only if every connection can have as much.
	// Those of a pipeline of small reads are not large: it would allocate them again for each batch of replies.
	isLarge := cap(c.values) >= minLargeReadSize || cap(c.output) > maxRetainedSize
	if isLarge && (cap(c.values)+cap(c.output)+cap(c.tlsRecords))*int(c.server.connectionCount.Load()) > c.server.memory.limit {
		c.dropBuffersAbove(0)
	}
	if c.permitSize > 0 {
		c.server.largeReadPermits.Release(c.permitSize)
		c.permitSize = 0
	}
}

// finishCommand follows each command. It sends a large reply, or discards it. Only commands without effect have large ones.
func (c *connection) finishCommand(commandName []byte) {
	size := len(c.output) - c.replyOffset
	if size > outputBatchSize {
		if err := c.server.memory.checkMemoryLimit(size, 0); err != nil {
			c.output = append(c.output[:c.replyOffset], encodeDiscardedReply(true, err)...)
		}
	}
	if c.guardImmediateReply(commandName); size <= outputBatchSize {
		c.finishRead()
		return
	}
	// A reply from cached records has no permit yet. Without one it stays on the event loop, which would otherwise build
	// further replies faster than they are sent.
	if permitSize := int64(min(size, maxLargeReadSize)); c.permitSize == 0 && c.server.largeReadPermits.TryAcquire(permitSize) {
		c.permitSize = permitSize
	}
	if c.permitSize > 0 {
		c.socket.LeaveLoop()
	}
	c.sendOutput()
	c.finishRead()
	c.socket.LeaveLoop()
	c.yieldProcessor()
}
