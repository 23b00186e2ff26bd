package resp

import (
	"log/slog"
)

// auditEvent is a kind of audit record.
type auditEvent uint8

const (
	loginEvent auditEvent = iota
	failedLoginEvent
	deniedCommandEvent
	rejectedConnectionEvent
	killedConnectionEvent
	slowLogResetEvent
	auditEventCount
)

var auditMessages = [auditEventCount]string{
	loginEvent:              "audit: login",
	failedLoginEvent:        "audit: login failed",
	deniedCommandEvent:      "audit: command denied",
	rejectedConnectionEvent: "audit: client refused at the connection limit, which grows with memory_limit",
	killedConnectionEvent:   "audit: connection killed",
	slowLogResetEvent:       "audit: slow log reset",
}

// recordEvent counts and logs an event. attributes contains no key, value or password.
func (s *Server) recordEvent(event auditEvent, attributes ...any) {
	level := slog.LevelWarn
	if event == loginEvent {
		level = slog.LevelInfo
	}
	s.auditRecorders[event].RecordEvent(s.options.Logger, level, auditMessages[event], attributes...)
}

func (c *connection) recordEvent(event auditEvent, userName string, attributes ...any) {
	c.server.recordEvent(event, append([]any{"user", userName, "address", c.socket.RemoteAddr().String()}, attributes...)...)
}
