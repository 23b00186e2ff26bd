package proxy

import "sync"

// maxRetainedSize is the largest capacity that an idle buffer keeps.
const maxRetainedSize = 64 << 10

// sender lets goroutines that hold a lock send without blocking. Its methods are safe for concurrent use.
type sender struct {
	mutex    sync.Mutex
	hasWork  sync.Cond
	buffer   []byte
	isClosed bool
}

func newSender() *sender {
	s := new(sender)
	s.hasWork.L = &s.mutex
	return s
}

func (s *sender) enqueueBytes(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buffer = append(s.buffer, data...)
	s.hasWork.Signal()
}

// closeQueue makes sendQueuedBytes return once it has sent everything.
func (s *sender) closeQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.hasWork.Signal()
}

func (s *sender) sendQueuedBytes(write func([]byte)) {
	var data []byte
	for {
		s.mutex.Lock()
		for len(s.buffer) == 0 && !s.isClosed {
			s.hasWork.Wait()
		}
		data, s.buffer = s.buffer, data[:0]
		s.mutex.Unlock()
		if len(data) == 0 {
			return
		}
		if write(data); cap(data) > maxRetainedSize {
			data = nil
		}
	}
}
