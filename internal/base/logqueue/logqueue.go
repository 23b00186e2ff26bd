// Package logqueue decouples a process from the reader of its log.
package logqueue

import (
	"io"
	"sync"
	"time"
)

const (
	// maxQueuedBytes bounds the lines that wait.
	maxQueuedBytes = 1 << 20
	// flushTimeout bounds the delay that a blocked reader adds to the exit.
	flushTimeout = time.Second
)

// Writer passes lines to an output in the background. It drops a whole line if the queue is full or the output fails.
type Writer struct {
	output io.Writer

	mutex        sync.Mutex
	lines        [][]byte
	queuedBytes  int
	droppedCount uint64
	isDrained    chan struct{} // Nil unless drainQueue runs.
}

// NewWriter returns a Writer for output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// Write implements io.Writer for one line. It neither blocks nor fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.lines, w.queuedBytes = append(w.lines, append([]byte(nil), line...)), w.queuedBytes+len(line)
	if w.isDrained == nil {
		w.isDrained = make(chan struct{})
		go w.drainQueue()
	}
	return len(line), nil
}

// drainQueue makes one write for each line, so that the lines of processes that share a pipe do not mix.
func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 {
		line := w.lines[0]
		w.mutex.Unlock()
		_, err := w.output.Write(line)
		w.mutex.Lock()
		w.lines[0], w.lines, w.queuedBytes = nil, w.lines[1:], w.queuedBytes-len(line)
		if err != nil {
			w.droppedCount++
		}
	}
	close(w.isDrained)
	w.isDrained = nil
}

// GetDroppedCount returns the number of lines that were lost.
func (w *Writer) GetDroppedCount() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedCount
}

// Flush waits until the queue is empty, for at most flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	isDrained := w.isDrained
	w.mutex.Unlock()
	if isDrained != nil {
		select {
		case <-isDrained:
		case <-time.After(flushTimeout):
		}
	}
}
