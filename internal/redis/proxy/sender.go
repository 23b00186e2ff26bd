package proxy

import "sync"

// maxRetainedSize is the largest capacity that an idle buffer keeps.
const maxRetainedSize = 64 << 10

// sender lets goroutines that hold a lock send without blocking. Its methods are safe for concurrent use.
type sender struct {
	mutex   sync.Mutex
	hasWork sync.Cond
	// chunks precede buffer. One growing buffer would occupy several times the size that the memory limits count.
	chunks   [][]byte
	buffer   []byte
	isClosed bool
}

func newSender() *sender {
	s := new(sender)
	s.hasWork.L = &s.mutex
	return s
}

// enqueueBytes may retain data, which must not change.
func (s *sender) enqueueBytes(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.buffer) > 0 && len(s.buffer)+len(data) > maxRetainedSize {
		s.chunks, s.buffer = append(s.chunks, s.buffer), nil
	}
	if len(data) > maxRetainedSize {
		s.chunks = append(s.chunks, data)
	} else {
		s.buffer = append(s.buffer, data...)
	}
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
		for len(s.chunks) == 0 && len(s.buffer) == 0 && !s.isClosed {
			s.hasWork.Wait()
		}
		if len(s.chunks) > 0 {
			chunk := s.chunks[0]
			s.chunks[0], s.chunks = nil, s.chunks[1:]
			s.mutex.Unlock()
			write(chunk)
			continue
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
