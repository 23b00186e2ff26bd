package resp

import (
	"net"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/redis/command"
)

// A write that outlasts its client's timeout can overwrite a later one. docs/clients.md gives a timeout above
// AnswerTimeout and retryPeriod only to a client that sends this many write commands, or bytes of them, at once.
const (
	MinBulkWriteCount = minBulkDepth
	MinBulkWriteSize  = 256 << 10
)

// mayExtendWrite reports whether a write with clientDeadline may end later than AnswerTimeout after its arrival, through
// resubmission or backpressure. isBulk alone is not enough, since it also counts reads, and each slot of one command.
func (p *pipeline) mayExtendWrite(clientDeadline clock.Instant) bool {
	return p.isBulk() && (p.isLowPriority || p.hasBulkBacklog || clientDeadline != 0 || p.writeBurst.hasDetectedBurst() || p.writeSize >= MinBulkWriteSize)
}

// getWriteSize returns at most the size of the command that consists of requests.
func getWriteSize(requests []*command.Request) (size int) {
	if len(requests) == 1 {
		return requests[0].GetSize()
	}
	for _, request := range requests {
		for _, key := range request.Keys {
			size += len(key)
		}
	}
	return size
}

// HasBulkBacklog reports whether unanswered writes of writeSize bytes and the unread input reach MinBulkWriteSize.
// It is for writes of many slots, which would overload the leaders before that size had been read.
func HasBulkBacklog(socket net.Conn, writeSize int) bool {
	unreadSize := readSocketState(socket).unreadSize
	if unreadSize < minFullSocketSize {
		return false
	}
	growReceiveBuffer(socket, 2*MinBulkWriteSize)
	return writeSize+unreadSize >= MinBulkWriteSize
}

func (p *pipeline) getUnansweredWriteSize() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.writeSize
}
