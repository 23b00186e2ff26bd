package routing

import (
	"cmp"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// minBlockingSize is below the default receive window of a socket. Behind more unanswered bytes, a write can still wait in its
// sender after it is encoded.
const minBlockingSize = 32 << 10

// StartReporter tells one connection's node when its writes have started, with CLIENT START. The node then refuses a renewal
// whose key has expired during a wait in the sender. It reports only the writes that may wait, so that a delay between the
// nodes causes no refusal.
type StartReporter struct {
	nodeStart int64 // The argument of the last CLIENT START.
}

// AppendStart precedes each write, behind unansweredSize bytes. startedAt is zero if the write needs no protection. The caller
// skips the reply, which is an error at release ef148fdb.
func (r *StartReporter) AppendStart(buffer []byte, clock *DeadlineClock, startedAt time.Time, unansweredSize int) (_ []byte, isAppended bool) {
	var nodeStart int64
	if !startedAt.IsZero() && clock.HasSample() && (unansweredSize >= minBlockingSize || time.Since(startedAt) >= protocol.MinReportedWait) {
		nodeStart = cmp.Or(clock.sample.getBound(startedAt.Sub(clockOrigin)).Milliseconds(), -1)
	}
	if nodeStart == r.nodeStart {
		return buffer, false
	}
	r.nodeStart = nodeStart
	return appendNumber(append(buffer, "*3\r\n$6\r\nCLIENT\r\n$5\r\nSTART\r\n"...), nodeStart), true
}
