package transport

import (
	"container/heap"
	"sync"
	"time"
)

// delayScheduler releases the delayed messages of all links with one timer.
// It has one entry for each link with delayed messages. A link's mutex is acquired before the scheduler's.
type delayScheduler struct {
	origin  time.Time
	mutex   sync.Mutex
	entries delayHeap
	timer   *time.Timer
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

func newDelayScheduler() *delayScheduler {
	return &delayScheduler{origin: time.Now(), timer: time.NewTimer(0)}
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
		s.timer.Reset(dueTime - s.getTime())
	}
}

func (s *delayScheduler) releaseDueLinks(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-s.timer.C:
			for link := s.popDueLink(); link != nil; link = s.popDueLink() {
				link.releaseDueMessages()
			}
		}
	}
}

// popDueLink returns a link that is due, or sets the timer and returns nil.
func (s *delayScheduler) popDueLink() *link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isReleasing = false
	if len(s.entries) == 0 {
		return nil
	}
	if remaining := s.entries[0].dueTime - s.getTime(); remaining > 0 {
		s.timer.Reset(remaining)
		return nil
	}
	s.isReleasing = true
	return heap.Pop(&s.entries).(*delayEntry).link
}
