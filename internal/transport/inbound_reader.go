package transport

import (
	"bufio"
	"net"
	"time"
)

const (
	readBufferSize = 64 << 10
	// receiveQueueLimit bounds the messages of a datagram session that wait for the Handler.
	receiveQueueLimit = 8 << 20
	// overloadCheckInterval separates two checks for local drops, and so two overload reports on a connection.
	overloadCheckInterval = 250 * time.Millisecond
	// overloadReport is the byte with which an acceptor requests TCP.
	overloadReport = 1
)

// inboundReader delivers the messages of one connection and of its datagram session from one goroutine. It reads
// one of the two up to a switchMarker and then the other, which is the order in which the messages were sent.
type inboundReader struct {
	socket  *stream
	reader  *bufio.Reader
	session *datagramSession // Nil if the dialler requested none.
	deliver func(payload []byte)

	payloads    [][]byte // Taken from session. Those before nextIndex are delivered.
	nextIndex   int
	dropCount   uint32 // Of the UDP socket, at the last check.
	nextCheckAt time.Duration
}

func newInboundReader(socket *stream, deliver func(payload []byte)) *inboundReader {
	return &inboundReader{socket: socket, reader: bufio.NewReaderSize(socket, readBufferSize), deliver: deliver}
}

// deliverMessages returns the error that ended the connection.
func (r *inboundReader) deliverMessages() error {
	for {
		payload, err := readFrame(r.reader)
		switch {
		case err != nil:
			return err
		case payload != nil:
			r.deliver(payload)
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
	r.dropCount = r.session.peer.transport.packetSocket.GetDropCount()
	peekResult := make(chan error, 1)
	go func() {
		_, err := r.reader.Peek(1)
		peekResult <- err
	}()
	var err error
	for !r.deliverQueuedMessages() {
		if err != nil {
			return err
		}
		select {
		case <-r.session.hasFrames:
		case err = <-peekResult:
			peekResult = nil
		case <-r.socket.closed:
			err = net.ErrClosed
		}
	}
	if peekResult != nil {
		return <-peekResult
	}
	return err
}

// deliverQueuedMessages reports whether it stopped at a switchMarker.
func (r *inboundReader) deliverQueuedMessages() bool {
	for hasTaken := false; ; {
		for r.nextIndex < len(r.payloads) {
			payload := r.payloads[r.nextIndex]
			r.payloads[r.nextIndex] = nil
			if r.nextIndex++; payload == nil {
				return true
			}
			r.deliver(payload)
		}
		if hasTaken {
			return false
		}
		peer, frames := r.session.peer, &r.session.frames
		peer.mutex.Lock()
		wasFull := frames.queuedBytes >= receiveQueueLimit
		r.payloads, frames.payloads, frames.queuedBytes = frames.payloads, r.payloads[:0], 0
		peer.mutex.Unlock()
		r.nextIndex, hasTaken = 0, true
		r.reportOverload(wasFull)
	}
}

// reportOverload asks the dialler to use TCP if this node drops datagrams. Parity and retransmissions would add
// to the load that causes the drops, whereas TCP's flow control stops the sender.
func (r *inboundReader) reportOverload(wasQueueFull bool) {
	t := r.session.peer.transport
	now := t.scheduler.GetTime()
	if now < r.nextCheckAt && !wasQueueFull {
		return
	}
	previousCount := r.dropCount
	r.dropCount, r.nextCheckAt = t.packetSocket.GetDropCount(), now+overloadCheckInterval
	if wasQueueFull || r.dropCount > previousCount {
		if _, err := r.socket.Write([]byte{overloadReport}); err != nil {
			r.socket.closeConnection()
		}
	}
}
