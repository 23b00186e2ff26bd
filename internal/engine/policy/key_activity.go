package policy

import (
	"math"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
)

const (
	// recentWriteWindow is the time after a write for which its key is not cold.
	recentWriteWindow = time.Minute
	// A key is read often from hotReadCount reads on, each of which decays with the time constant readDecayTime. That is a
	// lasting read every 3 s in the whole cluster, so an unscheduled write of a cold key delays a read once in ten times at most.
	hotReadCount  = 10
	readDecayTime = 30 * time.Second
	// maxReadCount lets any key become cold within recentWriteWindow of its last read.
	maxReadCount = 6 * hotReadCount
	// maxSampleWeight keeps one or two samples of a busy node from making a key hot.
	maxSampleWeight = hotReadCount * 0.4
	// minHotDuration excludes the reads that poll for a single write.
	minHotDuration = time.Second

	// A rise of the read traffic is measured over riseDecayTime, in samples of cold keys. One below minRiseRate, in samples
	// per second, is that of a few clients, whose reads count as they are.
	riseDecayTime = 500 * time.Millisecond
	minRiseRate   = 50

	// KeyLearningTime is how long a new leader collects samples before it takes any key of the range as cold.
	KeyLearningTime = 5 * time.Second
)

// KeyActivity has the keys of a leader's ranges that were recently written or read, by their hashes. A key that it
// misjudges only makes reads wait, or a write slower.
type KeyActivity struct {
	writes recentMap[clock.Instant]
	reads  recentMap[readHistory]
	// These count the samples of cold keys, and decay with riseDecayTime and readDecayTime.
	recentSamples, usualSamples decayingCount
}

type readHistory struct {
	decayingCount
	hotSince clock.Instant // When the count last reached hotReadCount.
}

type decayingCount struct {
	count     float64 // As of updatedAt.
	updatedAt clock.Instant
}

func (c decayingCount) getCount(now clock.Instant, decayTime time.Duration) float64 {
	return c.count * math.Exp(-float64(now.Sub(c.updatedAt))/float64(decayTime))
}

// addEvent returns the events per second.
func (c *decayingCount) addEvent(now clock.Instant, decayTime time.Duration) float64 {
	*c = decayingCount{c.getCount(now, decayTime) + 1, now}
	return c.count / decayTime.Seconds()
}

// NewKeyActivity returns a KeyActivity that uses at most about memoryBytes. With more keys, it forgets the oldest early.
func NewKeyActivity(memoryBytes int64) KeyActivity {
	const bytesPerKey = 160 // For both generations of both maps.
	maxKeyCount := int(memoryBytes / bytesPerKey)
	return KeyActivity{writes: recentMap[clock.Instant]{maxKeyCount: maxKeyCount}, reads: recentMap[readHistory]{maxKeyCount: maxKeyCount}}
}

// RecordWrite notes a write of a key.
func (a *KeyActivity) RecordWrite(now clock.Instant, keyHash uint32) {
	a.writes.setValue(now, keyHash, now)
}

// RecordReads notes a sample that stands for weight reads of a key.
func (a *KeyActivity) RecordReads(now clock.Instant, keyHash uint32, weight uint64) {
	history, _ := a.reads.findValue(keyHash)
	count, increment := history.getCount(now, readDecayTime), min(float64(weight), maxSampleWeight)
	if count < hotReadCount {
		history.hotSince = now
		// Traffic that has just begun has had less time to raise the counts, so its samples weigh more.
		recentRate, usualRate := a.recentSamples.addEvent(now, riseDecayTime), a.usualSamples.addEvent(now, readDecayTime)
		if recentRate >= minRiseRate {
			increment *= max(recentRate/usualRate, 1)
		}
	}
	history.decayingCount = decayingCount{min(count+increment, maxReadCount), now}
	a.reads.setValue(now, keyHash, history)
}

// IsWrittenRecently reports whether the key was written within the last minute.
func (a *KeyActivity) IsWrittenRecently(now clock.Instant, keyHash uint32) bool {
	writtenAt, isFound := a.writes.findValue(keyHash)
	return isFound && now.Sub(writtenAt) < recentWriteWindow
}

// GetHotWriteAge returns the time since the last write of a key that has been read often for minHotDuration. For any other key,
// or a write before maxAge, it returns maxAge.
func (a *KeyActivity) GetHotWriteAge(now clock.Instant, keyHash uint32, maxAge time.Duration) time.Duration {
	writtenAt, isFound := a.writes.findValue(keyHash)
	if !isFound || now.Sub(writtenAt) >= maxAge {
		return maxAge
	}
	if history, _ := a.reads.findValue(keyHash); history.getCount(now, readDecayTime) < hotReadCount || now.Sub(history.hotSince) < minHotDuration {
		return maxAge
	}
	return now.Sub(writtenAt)
}

// IsCold reports whether the key of a write is neither written recently nor read often. Reads that began after the
// client sent the write, at sentAt, do not count: they may be polls for that write.
func (a *KeyActivity) IsCold(now, sentAt clock.Instant, keyHash uint32) bool {
	history, _ := a.reads.findValue(keyHash)
	return !a.IsWrittenRecently(now, keyHash) && (history.getCount(now, readDecayTime) < hotReadCount || history.hotSince > sentAt)
}

// recentMap keeps each value for recentWriteWindow, or until maxKeyCount other keys have been set.
type recentMap[V any] struct {
	current, previous map[uint32]V
	rotatedAt         clock.Instant
	maxKeyCount       int
}

func (m *recentMap[V]) findValue(keyHash uint32) (value V, isFound bool) {
	if value, isFound = m.current[keyHash]; !isFound {
		value, isFound = m.previous[keyHash]
	}
	return value, isFound
}

func (m *recentMap[V]) setValue(now clock.Instant, keyHash uint32, value V) {
	if m.current == nil || len(m.current) >= m.maxKeyCount || now.Sub(m.rotatedAt) >= recentWriteWindow {
		m.current, m.previous, m.rotatedAt = map[uint32]V{}, m.current, now
	}
	m.current[keyHash] = value
}
