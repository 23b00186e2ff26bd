package transport

import (
	"container/heap"
	"sync"
	"time"
)

// releaseInterval is the spacing of timer expiries. Messages that are due in one interval share a wake-up.
const releaseInterval = time.Millisecond

// delayScheduler releases the delayed messages of all links with one timer.
// It has one entry for each link with delayed messages. A link's mutex is acquired before the scheduler's.
type delayScheduler struct {
	origin  time.Time
	mutex   sync.Mutex
	entries delayHeap
	timer   *delayTimer // Nil without an emulator.
	// isReleasing means that releaseDueLinks will set the timer, so scheduleLink need not.
	isReleasing bool
}

type delayEntry struct {
	dueTime time.Duration
	link    *link
}

type delayHeap []*delayEntry

func (h *delayHeap) Len() int           { return len(*h) }
func (h *delayHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }
func (h *delayHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *delayHeap) Push(entry any)     { *h = append(*h, entry.(*delayEntry)) }

func (h *delayHeap) Pop() any {
	lastIndex := len(*h) - 1
	entry := (*h)[lastIndex]
	*h = (*h)[:lastIndex]
	return entry
}

func (s *delayScheduler) getTime() time.Duration { return time.Since(s.origin) }

// scheduleLink calls link.releaseDueMessages at dueTime. The link must not be scheduled already.
func (s *delayScheduler) scheduleLink(link *link, dueTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := &link.delayEntry
	*entry = delayEntry{dueTime: dueTime, link: link}
	heap.Push(&s.entries, entry)
	if !s.isReleasing && s.entries[0] == entry {
		s.setTimer(dueTime)
	}
}

func (s *delayScheduler) setTimer(dueTime time.Duration) {
	s.timer.setDelay((dueTime + releaseInterval - 1).Truncate(releaseInterval) - s.getTime())
}

func (s *delayScheduler) releaseDueLinks() {
	now := s.getTime()
	for link := s.popDueLink(now); link != nil; link = s.popDueLink(now) {
		link.releaseDueMessages()
	}
}

// popDueLink returns a link that is due, or sets the timer and returns nil.
func (s *delayScheduler) popDueLink(now time.Duration) *link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReleasing = false
	if len(s.entries) == 0 {
		return nil
	}
	if dueTime := s.entries[0].dueTime; dueTime > now {
		s.setTimer(dueTime)
		return nil
	}
	s.isReleasing = true
	return heap.Pop(&s.entries).(*delayEntry).link
}
