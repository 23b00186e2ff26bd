package proxy

import (
	"bytes"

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
