package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// recentMapRetention exceeds the time for which a write outside bulk mode can be accepted.
	recentMapRetention = clientTimeout + time.Second
	// memoryPerRecentEntry is the part of Options.MemoryBytes that allows a recentMap one entry in each generation.
	memoryPerRecentEntry = 16 << 10
)

// recentMap keeps each entry for one to two recentMapRetention, unless it is full. The zero value is empty.
type recentMap[Key comparable, Value any] struct {
	current, previous map[Key]Value
	rotatedAt         clock.Instant
}

func (m *recentMap[Key, Value]) isEmpty() bool { return len(m.current)+len(m.previous) == 0 }

func (m *recentMap[Key, Value]) findValue(key Key) (value Value, isFound bool) {
	if value, isFound = m.current[key]; !isFound {
		value, isFound = m.previous[key]
	}
	return value, isFound
}

func (m *recentMap[Key, Value]) isFull(e *Engine) bool {
	return int64(len(m.current)) > e.options.MemoryBytes/memoryPerRecentEntry
}

// rotateGenerations drops the previous generation.
func (m *recentMap[Key, Value]) rotateGenerations(now clock.Instant) {
	m.current, m.previous, m.rotatedAt = nil, m.current, now
}

func (m *recentMap[Key, Value]) setValue(e *Engine, key Key, value Value) {
	if m.isFull(e) {
		m.rotateGenerations(e.clock.now)
	}
	if m.current == nil {
		m.current, m.rotatedAt = map[Key]Value{}, e.clock.now
	}
	m.current[key] = value
}

func (m *recentMap[Key, Value]) dropOldEntries(now clock.Instant) {
	if now.Sub(m.rotatedAt) >= recentMapRetention {
		m.rotateGenerations(now)
	}
}
