package transport

import (
	"bufio"
	"net"
)

const (
	readBufferSize = 64 << 10
	// overloadReport is the byte with which an acceptor of wire version 6 requests TCP.
	overloadReport = 1
)

// inboundReader delivers the messages of one connection and of its datagram session from one goroutine. It reads
// one of the two up to a switchMarker and then the other, which is the order in which the messages were sent.
type inboundReader struct {
	socket  *stream
	reader  *bufio.Reader
	session *datagramSession // Nil if the dialler requested none.
	deliver func(payload []byte)

	payloads  [][]byte // Taken from session. Those before nextIndex are delivered.
	nextIndex int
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
	peekResult := make(chan error, 1)
	go func() { peekResult <- r.session.readControlFrames(r.reader) }()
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
	for {
		for r.nextIndex < len(r.payloads) {
			payload := r.payloads[r.nextIndex]
			r.payloads[r.nextIndex] = nil
			if r.nextIndex++; payload == nil {
				return true
			}
			r.deliver(payload)
		}
		if r.payloads, r.nextIndex = r.session.takePayloads(r.payloads), 0; len(r.payloads) == 0 {
			return false
		}
		select {
		case <-r.socket.closed:
			return false
		default:
		}
	}
}
