// Package audit counts and logs the events of the client and admin ports. No record has a key, a value or a password.
package audit

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// MaxRecordRate bounds the records of one kind per second, so that no client can flood a log.
const MaxRecordRate = 100

// Limiter admits MaxRecordRate records in each second.
type Limiter struct {
	mutex                       sync.Mutex
	windowStart                 time.Time
	admittedCount, omittedCount int
}

// AdmitRecord also returns the number of records that were omitted since the last admitted one.
func (l *Limiter) AdmitRecord(now time.Time) (omittedCount int, isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.windowStart) >= time.Second {
		l.windowStart, l.admittedCount = now, 0
	}
	if l.admittedCount == MaxRecordRate {
		l.omittedCount++
		return 0, false
	}
	l.admittedCount++
	omittedCount, l.omittedCount = l.omittedCount, 0
	return omittedCount, true
}

// Recorder records one kind of event, so that a flood of one kind does not hide the others.
type Recorder struct {
	limiter    Limiter
	eventCount atomic.Uint64
}

// RecordEvent counts every event, and logs those that its Limiter admits.
func (r *Recorder) RecordEvent(logger *slog.Logger, level slog.Level, message string, attributes ...any) {
	r.eventCount.Add(1)
	omittedCount, isAdmitted := r.limiter.AdmitRecord(time.Now())
	if !isAdmitted {
		return
	}
	if omittedCount > 0 {
		attributes = append(attributes, "omitted_count", omittedCount)
	}
	logger.Log(context.Background(), level, message, attributes...)
}

// GetEventCount includes the events that were not logged.
func (r *Recorder) GetEventCount() uint64 { return r.eventCount.Load() }
