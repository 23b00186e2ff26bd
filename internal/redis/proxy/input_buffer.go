package proxy

import (
	"slices"
	"sync"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

const (
	// idleInputSize holds a usual command, and is all that an idle connection keeps.
	idleInputSize = 2 << 10
	// readBufferSize is the input that a connection may have without a charge, and before its login.
	readBufferSize = protocol.MaxBorrowedReplySize
)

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
	idleData    []byte
}

func newInputBuffer(p *Proxy) inputBuffer {
	data := make([]byte, 0, idleInputSize)
	return inputBuffer{proxy: p, data: data, idleData: data}
}

// retainUnparsed reduces data to its suffix unparsed, and makes room for the next read.
func (b *inputBuffer) retainUnparsed(unparsed []byte) error {
	switch isFull := len(b.data) == cap(b.data); {
	case len(unparsed) == 0 && (!isFull || cap(b.data) > readBufferSize):
		b.replaceData(b.idleData)
	case cap(b.data) != readBufferSize && len(unparsed) < readBufferSize && (isFull || len(unparsed) >= idleInputSize):
		b.replaceData(append(acquireBuffer(), unparsed...))
	case !isFull && len(unparsed) < idleInputSize:
		b.replaceData(append(b.idleData, unparsed...))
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
