package resp

import (
	"log/slog"

	"github.com/leasekv/leasekv/internal/cluster/audit"
	"github.com/leasekv/leasekv/internal/redis/command"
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

// AuditLog counts events and limits the rate of their records. Its zero value is usable, and its methods are safe for concurrent use.
type AuditLog struct {
	recorders [auditEventCount]audit.Recorder
}

// recordEvent counts and logs an event. attributes contains no key, value or password.
func (l *AuditLog) recordEvent(logger *slog.Logger, event auditEvent, attributes ...any) {
	level := slog.LevelWarn
	if event == loginEvent {
		level = slog.LevelInfo
	}
	l.recorders[event].RecordEvent(logger, level, auditMessages[event], attributes...)
}

func (l *AuditLog) getEventCount(event auditEvent) uint64 { return l.recorders[event].GetEventCount() }

// RecordDeniedScriptWrite is for the leader that has run request, because a script can hide the error from its reply.
func (l *AuditLog) RecordDeniedScriptWrite(logger *slog.Logger, request *command.Request, originName string) {
	l.recordEvent(logger, deniedCommandEvent, "user", request.User, "origin", originName, "command", request.GetName(), "error", command.ErrKeyPermission)
}

func (s *Server) recordEvent(event auditEvent, attributes ...any) {
	s.options.AuditLog.recordEvent(s.options.Logger, event, attributes...)
}

func (c *connection) recordEvent(event auditEvent, userName string, attributes ...any) {
	c.server.recordEvent(event, append([]any{"user", userName, "address", c.socket.RemoteAddr().String()}, attributes...)...)
}
