package resp

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// maxRecordRate bounds the records of one kind per second, so that no client can flood a log.
const maxRecordRate = 100

// recordLimiter admits maxRecordRate records in each second.
type recordLimiter struct {
	mutex                       sync.Mutex
	windowStart                 time.Time
	admittedCount, omittedCount int
}

// admitRecord also returns the number of records that were omitted since the last admitted one.
func (l *recordLimiter) admitRecord(now time.Time) (omittedCount int, isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.windowStart) >= time.Second {
		l.windowStart, l.admittedCount = now, 0
	}
	if l.admittedCount == maxRecordRate {
		l.omittedCount++
		return 0, false
	}
	l.admittedCount++
	omittedCount, l.omittedCount = l.omittedCount, 0
	return omittedCount, true
}

// auditEvent is a kind of audit record. Each has its own limiter, so that a flood of one does not hide the others.
type auditEvent uint8

const (
	loginEvent auditEvent = iota
	failedLoginEvent
	deniedCommandEvent
	rejectedConnectionEvent
	killedConnectionEvent
	auditEventCount
)

var auditMessages = [auditEventCount]string{
	loginEvent:              "audit: login",
	failedLoginEvent:        "audit: login failed",
	deniedCommandEvent:      "audit: command denied",
	rejectedConnectionEvent: "audit: client refused at the connection limit, which grows with memory_limit",
	killedConnectionEvent:   "audit: connection killed",
}

// recordEvent counts and logs an event. attributes contains no key, value or password.
func (s *Server) recordEvent(event auditEvent, attributes ...any) {
	s.eventCounts[event].Add(1)
	omittedCount, isAdmitted := s.auditLimiters[event].admitRecord(time.Now())
	if !isAdmitted {
		return
	}
	if omittedCount > 0 {
		attributes = append(attributes, "omitted_count", omittedCount)
	}
	level := slog.LevelWarn
	if event == loginEvent {
		level = slog.LevelInfo
	}
	s.options.Logger.Log(context.Background(), level, auditMessages[event], attributes...)
}

func (c *connection) recordEvent(event auditEvent, userName string, attributes ...any) {
	c.server.recordEvent(event, append([]any{"user", userName, "address", c.socket.RemoteAddr().String()}, attributes...)...)
}
