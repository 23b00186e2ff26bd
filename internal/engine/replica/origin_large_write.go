package replica

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/network/transport"
)

// A redundant copy of a small write saves time after a fault. One of a large write delays every later message on a slow link.
const (
	// minLargeWriteSize is the lower of the two, because a timer would repeat the copy.
	minLargeWriteSize = 16 << 10
	minLargeEntrySize = 128 << 10
)

func isLargeWrite(op *operation) bool { return op.request.GetSize() >= minLargeWriteSize }

func isLargeEntry(entry *rangelog.Entry) bool { return len(entry.Data) >= minLargeEntrySize }

// mayHaveLargeWriteInTransit reports whether a slow link would explain why the oldest of r.writes is unanswered.
func (r *replica) mayHaveLargeWriteInTransit() bool {
	if !slices.ContainsFunc(r.writes, isLargeWrite) {
		return false
	}
	e, oldest := r.engine, r.writes[0]
	// All operations share the link, and operationBytes counts each twice.
	transferTime := time.Duration(e.origin.operationBytes/2) * transferTimePerByte
	// The first limit leaves a lost write time to commit within a lease period. Each further one is longer.
	maxDelay := e.timing.Period*3/4 + oldest.sentAt.Sub(oldest.firstSentAt)
	return e.clock.now.Sub(oldest.sentAt) < min(transferTime, maxDelay) ||
		r.writeTarget != nil && e.options.Network.GetQueuedBytes(r.writeTarget.id, transport.RequestChannel) >= minLargeEntrySize
}
