package transport

import (
	"bufio"
	"net"
	"sync"
)

// readBufferSize is the size of a TLS record, which is the most that one read returns. It also holds any datagram segment.
const readBufferSize = 16 << 10

// inboundReader delivers the messages of one connection and of its datagram session in order. It reads
// one of the two up to a switchMarker and then the other, which is the order in which the messages were sent.
type inboundReader struct {
	socket  *stream
	reader  *bufio.Reader
	session *datagramSession // Nil if the dialler requested none.
	// deliver reports whether it took payload, which it always does if mayWait is set.
	deliver   func(payload []byte, mayWait bool) bool
	hasFrames chan struct{}

	// mutex guards the delivery and the fields below. The connection's goroutine holds it except while it waits for
	// the session's messages, and so also after it has returned.
	mutex     sync.Mutex
	payloads  [][]byte // Taken from session. Those before nextIndex are delivered.
	nextIndex int
}

func newInboundReader(socket *stream, deliver func(payload []byte, mayWait bool) bool) *inboundReader {
	r := &inboundReader{socket: socket, reader: bufio.NewReaderSize(socket, readBufferSize), deliver: deliver, hasFrames: make(chan struct{}, 1)}
	r.mutex.Lock()
	return r
}

// deliverMessages returns the error that ended the connection.
func (r *inboundReader) deliverMessages() error {
	for {
		payload, err := readFrame(r.reader)
		switch {
		case err != nil:
			return err
		case payload != nil:
			r.deliver(payload, true)
		case r.session == nil:
			return frameSizeError(switchMarker)
		default:
			if err := r.deliverDatagramMessages(); err != nil {
				return err
			}
		}
	}
}

// deliverDatagramMessages returns nil after the session's next switchMarker, when r.reader has data.
func (r *inboundReader) deliverDatagramMessages() error {
	peekResult := make(chan error, 1)
	go func() { peekResult <- r.session.readControlFrames(r.reader) }()
	var err error
	for r.deliverQueuedMessages(true) {
		if err != nil {
			return err
		}
		r.mutex.Unlock()
		select {
		case <-r.hasFrames:
		case err = <-peekResult:
			peekResult = nil
		case <-r.socket.closed:
			err = net.ErrClosed
		}
		r.mutex.Lock()
	}
	r.nextIndex++
	if peekResult != nil {
		return <-peekResult
	}
	return err
}

// deliverQueuedMessages reports false if it stopped before a switchMarker, or before a message that has to wait.
func (r *inboundReader) deliverQueuedMessages(mayWait bool) (isFinished bool) {
	for {
		for ; r.nextIndex < len(r.payloads); r.nextIndex++ {
			if payload := r.payloads[r.nextIndex]; payload == nil || !r.deliver(payload, mayWait) {
				return false
			}
			r.payloads[r.nextIndex] = nil
		}
		if r.payloads, r.nextIndex = r.session.takePayloads(r.payloads), 0; len(r.payloads) == 0 {
			return true
		}
		select {
		case <-r.socket.closed:
			return true
		default:
		}
	}
}

// deliverNewMessages runs on the goroutine that received their packets, and wakes that of the connection only if it must.
// A wake-up costs more than most messages do.
func (r *inboundReader) deliverNewMessages() {
	isFinished := false
	if r.mutex.TryLock() {
		isFinished = r.deliverQueuedMessages(false)
		r.mutex.Unlock()
	}
	if !isFinished {
		sendSignal(r.hasFrames)
	}
}
