package routing

import (
	"cmp"
	"time"
)

// StartReporter tells one connection's node when its writes have started, with CLIENT START. The node then refuses a renewal
// whose key has expired during a wait in the sender, or on the way to the node. The sender cannot foresee the latter, so it
// reports every write. A node ignores a wait below protocol.MinReportedWait.
type StartReporter struct {
	nodeStart int64 // The argument of the last CLIENT START.
}

// AppendStart precedes each write. startedAt is zero if the write needs no protection. The caller
// skips the reply, which is an error at release ef148fdb.
func (r *StartReporter) AppendStart(buffer []byte, clock *DeadlineClock, startedAt time.Time) (_ []byte, isAppended bool) {
	var nodeStart int64
	if !startedAt.IsZero() && clock.HasSample() {
		nodeStart = cmp.Or(clock.sample.getBound(startedAt.Sub(clockOrigin)).Milliseconds(), -1)
	}
	if nodeStart == r.nodeStart {
		return buffer, false
	}
	r.nodeStart = nodeStart
	return appendNumber(append(buffer, "*3\r\n$6\r\nCLIENT\r\n$5\r\nSTART\r\n"...), nodeStart), true
}
