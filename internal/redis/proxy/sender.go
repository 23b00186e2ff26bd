package proxy

import "sync"

// sender lets goroutines that hold a lock send without blocking. It has a goroutine and buffers only while it has
// output. Its methods are safe for concurrent use.
type sender struct {
	goroutine sync.WaitGroup

	mutex sync.Mutex
	write func([]byte) // Nil until startSending.
	// One growing buffer would occupy several times the size that the memory limits count.
	chunks    queue[[]byte]
	isSending bool
}

// startSending sets the function that gets all output, in order. It must not retain its argument.
func (s *sender) startSending(write func([]byte)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.write = write
	s.startGoroutineIfNeeded()
}

// enqueueBytes retains data if it exceeds readBufferSize. It then must not change.
func (s *sender) enqueueBytes(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch chunks := s.chunks.elements; {
	case len(data) == 0:
	case len(data) > readBufferSize:
		s.chunks.pushBack(data)
	case len(chunks) > 0 && len(chunks[len(chunks)-1])+len(data) <= readBufferSize:
		chunks[len(chunks)-1] = append(chunks[len(chunks)-1], data...)
	default:
		s.chunks.pushBack(append(acquireBuffer(), data...))
	}
	s.startGoroutineIfNeeded()
}

func (s *sender) startGoroutineIfNeeded() {
	if !s.isSending && s.write != nil && len(s.chunks.elements) > 0 {
		s.isSending = true
		s.goroutine.Go(s.sendChunks)
	}
}

func (s *sender) sendChunks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.chunks.elements) > 0 {
		chunk := s.chunks.popFront()
		s.mutex.Unlock()
		s.write(chunk)
		releaseBuffer(chunk)
		s.mutex.Lock()
	}
	s.isSending = false
}

// waitUntilSent follows the last enqueueBytes.
func (s *sender) waitUntilSent() { s.goroutine.Wait() }
