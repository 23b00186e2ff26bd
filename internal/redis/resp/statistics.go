package resp

import "github.com/leasekv/leasekv/internal/admin/status"

// GetStatistics returns the counters of the client ports. Its cost is proportional to the number of connections.
func (s *Server) GetStatistics() status.Clients {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := status.Clients{
		ClientConnections: len(s.connections), MaxClientConnections: s.options.MaxConnections, ClientMemoryBytes: s.memory.used.Load(),
		AcceptedConnectionCount: uint64(s.lastConnectionID), RejectedConnectionCount: s.options.AuditLog.getEventCount(rejectedConnectionEvent),
		LoginCount: s.options.AuditLog.getEventCount(loginEvent), FailedLoginCount: s.options.AuditLog.getEventCount(failedLoginEvent),
		ClientCommandCount: s.closedCommandCount, DeniedCommandCount: s.options.AuditLog.getEventCount(deniedCommandEvent),
	}
	for client := range s.connections {
		if result.ClientCommandCount += client.commandCount.Load(); client.pipeline.isBusy.Load() {
			result.WaitingClientConnections++
		}
	}
	return result
}
