package proxy

import (
	"bytes"
	"time"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

// isBulkMode changes only while the session has no unanswered command.
func (s *session) isBulkMode() bool {
	return s.identity.IsLowPriority || !s.identity.IsNormalPriority && s.isBulkUser
}

// queryBulkMode asks a node for the mode of the session's identity. The client gets no reply.
func (s *session) queryBulkMode() bool {
	query := s.addCall(1, func([][]byte) []byte { return nil })
	s.submitRequest(request{call: query, slot: noSlot, payload: protocol.AppendCommand(nil, "CLIENT", "PRIORITY")}, nil)
	return s.waitForSuccess(query) && bytes.Equal(query.replies[0], resp.AppendPriority(nil, true, false))
}

func (s *session) handleClientPriority(arguments [][]byte) (err error) {
	switch requested := s.identity; len(arguments) {
	case 2:
		s.answerLocally(resp.AppendPriority(nil, s.isBulkMode(), s.identity.IsHighPriority))
	case 3:
		var priority resp.ClientPriority
		if priority, err = resp.ParseClientPriority(arguments[2]); err == nil {
			requested.IsLowPriority, requested.IsNormalPriority = priority == resp.LowClientPriority, priority != resp.LowClientPriority
			requested.IsHighPriority = priority == resp.HighClientPriority
			s.changeIdentity(requested, arguments)
		}
	default:
		err = command.NewArityError("client|priority")
	}
	return err
}

const (
	// minBulkWindowSize is the size of the writes that an idle leader admits in a second. Each counts writeOverhead more.
	minBulkWindowSize = 2 << 20
	writeOverhead     = 2 << 10
)

// bulkWindow is the flow control of bulk mode. A write's deadline runs while a node's backpressure holds it in a link,
// so the window limits the unanswered writes to what the nodes complete in a third of their timeout.
type bulkWindow struct{ usedSize, extraSize int }

func (w *bulkWindow) hasCapacity() bool { return w.usedSize < minBulkWindowSize+w.extraSize }

func (w *bulkWindow) addWrite(r request) { w.usedSize += len(r.payload) + writeOverhead }

func (w *bulkWindow) removeWrite(r request) {
	size := len(r.payload) + writeOverhead
	switch w.usedSize -= size; {
	case w.usedSize == 0:
		w.extraSize = 0
	case time.Since(r.startedAt) > r.timeout/3:
		w.extraSize = max(w.extraSize-size/2, 0)
	default:
		w.extraSize = min(w.extraSize+size, max(w.extraSize, 2*w.usedSize))
	}
}
