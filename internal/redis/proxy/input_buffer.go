package proxy

import (
	"net"
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// readBufferSize is the input that a connection may have without a charge, and before its login.
const readBufferSize = protocol.MaxBorrowedReplySize

// bufferPool has the buffers that connections use only while they have input or output.
var bufferPool = sync.Pool{New: func() any { return new([readBufferSize]byte) }}

func acquireBuffer() []byte { return bufferPool.Get().(*[readBufferSize]byte)[:0] }

// releaseBuffer takes a buffer to which no other reference remains.
func releaseBuffer(buffer []byte) {
	if cap(buffer) == readBufferSize {
		bufferPool.Put((*[readBufferSize]byte)(buffer[:readBufferSize]))
	}
}

// inputBuffer holds a client's unparsed bytes.
type inputBuffer struct {
	proxy *Proxy
	data  []byte
	// chargedSize is the part of the proxy's memory usage that stands for data.
	chargedSize int
}

// readFrom appends to data.
func (b *inputBuffer) readFrom(client net.Conn) (size int, err error) {
	if b.data == nil {
		b.data = acquireBuffer()
	}
	size, err = client.Read(b.data[len(b.data):cap(b.data)])
	b.data = b.data[:len(b.data)+size]
	return size, err
}

func (b *inputBuffer) releaseIfEmpty() {
	if len(b.data) == 0 {
		b.replaceData(nil)
	}
}

// retainUnparsed reduces data to its suffix unparsed, and makes room for the next read.
func (b *inputBuffer) retainUnparsed(unparsed []byte) error {
	switch {
	case cap(b.data) > readBufferSize && len(unparsed) < readBufferSize:
		b.replaceData(append(acquireBuffer(), unparsed...))
	case len(unparsed) == cap(b.data):
		if err := b.proxy.reserveMemory(len(unparsed), b.chargedSize); err != nil {
			return err
		}
		b.data, b.chargedSize = slices.Grow(b.data, len(unparsed)), b.chargedSize+len(unparsed)
	case len(unparsed) < len(b.data):
		b.data = append(b.data[:0], unparsed...)
	}
	return nil
}

func (b *inputBuffer) replaceData(data []byte) {
	releaseBuffer(b.data)
	b.proxy.memorySize.Add(int64(-b.chargedSize))
	b.data, b.chargedSize = data, 0
}
