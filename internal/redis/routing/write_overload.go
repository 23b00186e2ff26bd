package routing

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// The excess writes of a hot slot wait in the client until their deadlines. At several times the capacity, their goroutines and
// timers then keep the links from reading replies in time, which makes writes uncertain. So a slot whose load stays well above
// its best rate of successes gets a limit on its unfinished writes (journal/bugs/hot-key-overload-makes-writes-uncertain.md).
const (
	slotSampleDuration = time.Second
	// An overload is minExcessSampleCount successive samples with excess load. A burst or a pause of the client gives one.
	minExcessSampleCount = 2
	// Fewer than minOverloadWriteCount unfinished writes cost the client little.
	minOverloadWriteCount = 1 << 15
	// minOverloadDelay covers the latency of a write and the wait in a node's queue, so the limit leaves no capacity unused.
	minOverloadDelay = maxAttemptDelay + 500*time.Millisecond
	// peakRateDecayDivisor is the number of samples in which peakRate falls to about a third.
	peakRateDecayDivisor = 16
)

// ErrWriteBacklog is the result of an excess write, before StartWrite returns. A caller that repeats it must block first.
var ErrWriteBacklog = fmt.Errorf("%w: %w", ErrRefused,
	protocol.Error("TRYAGAIN the client has not sent the write, because far more writes of its slot arrive than succeed"))

// slotLoad exists while a slot has over maxFreeWriteCount unfinished writes.
type slotLoad struct {
	// The holder of entryMutex is the only caller or timer of the slot that waits for the mutex of the Writer. Otherwise each
	// reply, and each write of another slot, would wait for all of them.
	entryMutex sync.Mutex
	// enteringCount is the number of new writes that wait for entryMutex, and unfinishedCount that of the earlier ones.
	enteringCount, unfinishedCount atomic.Int64
	// overloadRate is the recent mean of the successes a second during an overload, and otherwise zero.
	overloadRate atomic.Int64
	// These describe the current sample.
	arrivedCount, refusedCount atomic.Int64

	// The mutex of the Writer guards the other fields.
	sampleStartedAt instant
	successCount    int
	// peakRate is the recent maximum of the successes a second, and lastRate is that of the last sample. An outage changes neither.
	peakRate, lastRate float64
	excessSampleCount  int
}

// getSlotLoad needs no mutex. It returns nil unless slot is hot.
func (w *Writer) getSlotLoad(slot Slot) *slotLoad {
	value, _ := w.slotLoads.Load(slot)
	s, _ := value.(*slotLoad)
	return s
}

// addSlotWrites follows the start or the end of a write.
func (w *Writer) addSlotWrites(slot Slot, change int, now instant) {
	count := w.slotWriteCounts[slot] + change
	if w.slotWriteCounts[slot] = count; count == 0 {
		delete(w.slotWriteCounts, slot)
	}
	s := w.getSlotLoad(slot)
	if s == nil && count > maxFreeWriteCount {
		s = &slotLoad{sampleStartedAt: now}
		w.slotLoads.Store(slot, s)
	}
	if s != nil {
		s.unfinishedCount.Store(int64(count))
	}
}

// acquireMutexFor locks the mutex of the Writer for a step of write.
func (w *Writer) acquireMutexFor(write *Write) {
	if s := w.getSlotLoad(write.Slot); s != nil && write.hasRetryBudget() {
		s.entryMutex.Lock()
		defer s.entryMutex.Unlock()
	}
	w.mutex.Lock()
}

// acquireMutexForNewWrite is acquireMutexFor, unless write is excess load.
func (w *Writer) acquireMutexForNewWrite(write *Write) (isAdmitted bool) {
	if s := w.getSlotLoad(write.Slot); s != nil {
		if s.refuseExcessWrite(write, readClock()) {
			return false
		}
		s.enteringCount.Add(1)
		defer s.enteringCount.Add(-1)
	}
	w.acquireMutexFor(write)
	return true
}

func (s *slotLoad) getWriteCount() float64 {
	return float64(s.enteringCount.Load() + s.unfinishedCount.Load())
}

// refuseExcessWrite counts a new write, and reports whether it is to be refused. A write with a long timeout may wait longer.
func (s *slotLoad) refuseExcessWrite(write *Write, now instant) bool {
	s.arrivedCount.Add(1)
	rate, maxDelay := float64(s.overloadRate.Load()), max(minOverloadDelay, (write.getDeadline()-now)/5)
	if rate == 0 || !write.hasRetryBudget() || s.getWriteCount() <= max(rate*maxDelay.Seconds(), maxRetryTokenCount) {
		return false
	}
	s.refusedCount.Add(1)
	return true
}

// maintainSlotLoads runs periodically.
func (w *Writer) maintainSlotLoads(now instant) {
	for slot, value := range w.slotLoads.Range {
		if s := value.(*slotLoad); now-s.sampleStartedAt < slotSampleDuration {
			continue
		} else if s.getWriteCount() <= maxFreeWriteCount {
			w.slotLoads.Delete(slot)
		} else {
			s.endSample(now)
		}
	}
}

func (s *slotLoad) endSample(now instant) {
	seconds := (now - s.sampleStartedAt).Seconds()
	arrivalRate, successRate, hasRefused := float64(s.arrivedCount.Swap(0))/seconds, float64(s.successCount)/seconds, s.refusedCount.Swap(0) > 0
	meanRate := s.lastRate
	if s.sampleStartedAt, s.successCount = now, 0; successRate > 0 {
		meanRate = (s.lastRate + successRate) / 2
		s.peakRate, s.lastRate = max(s.peakRate-s.peakRate/peakRateDecayDivisor, successRate), successRate
	}
	isOverloaded := s.overloadRate.Load() > 0 && hasRefused && arrivalRate > meanRate
	if s.excessSampleCount++; successRate == 0 || arrivalRate <= 1.5*s.peakRate {
		s.excessSampleCount = 0
	}
	if isOverloaded || s.excessSampleCount >= minExcessSampleCount && s.getWriteCount() > max(s.peakRate*protocol.AnswerTimeout.Seconds(), minOverloadWriteCount) {
		s.overloadRate.Store(int64(meanRate) + 1)
	} else {
		s.overloadRate.Store(0)
	}
}
