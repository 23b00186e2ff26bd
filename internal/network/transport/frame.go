package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/leasekv/leasekv/internal/base/bufferpool"
)

// frameHeaderSize is the size of the little-endian payload length that precedes each payload.
const frameHeaderSize = 4

// Markers are frame headers without a payload.
const (
	// switchMarker says that the next frame is on the other stream: the connection or its datagram session.
	switchMarker = math.MaxUint32 - 1
	// probeMarker is ignored. Its acknowledgement proves that datagrams pass in both directions.
	probeMarker = math.MaxUint32 - 2

	// The other markers travel on a connection while its frames are on an extended datagram session.

	// pingMarker requests a pingReport.
	pingMarker = math.MaxUint32 - 3
	// segmentMarker precedes the number (4 bytes), the length (2) and the bytes of a segment of the session.
	segmentMarker = math.MaxUint32 - 4
)

var (
	switchFrame = binary.LittleEndian.AppendUint32(nil, switchMarker)
	probeFrame  = binary.LittleEndian.AppendUint32(nil, probeMarker)
)

func encodeFrame(prefix, payload []byte) *bufferpool.Buffer {
	size := len(prefix) + len(payload)
	frame := bufferpool.AllocateBuffer(frameHeaderSize + size)
	binary.LittleEndian.PutUint32(frame.Bytes, uint32(size))
	copy(frame.Bytes[frameHeaderSize:], prefix)
	copy(frame.Bytes[frameHeaderSize+len(prefix):], payload)
	return frame
}

// frameSizeError is a payload length above MaxMessageSize.
type frameSizeError uint32

func (e frameSizeError) Error() string {
	return fmt.Sprintf("payload length %d exceeds the limit of %d bytes", uint32(e), MaxMessageSize)
}

// readFrame returns the next payload in a new slice, or nil for a switchMarker.
func readFrame(reader *bufio.Reader) ([]byte, error) {
	header, err := reader.Peek(frameHeaderSize)
	if err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(header) == switchMarker {
		_, err := reader.Discard(frameHeaderSize)
		return nil, err
	}
	payload, err := allocatePayload(header)
	if err != nil {
		return nil, err
	}
	if _, err := reader.Discard(frameHeaderSize); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, err
	}
	return payload, nil
}

// frameAssembler decodes frames from the pieces of a stream, where readFrame would block.
type frameAssembler struct {
	header      [frameHeaderSize]byte
	headerSize  int
	payload     []byte   // The incomplete payload, whose capacity is its final length.
	payloads    [][]byte // Complete, for the caller to remove. Nil is a switchMarker.
	queuedBytes int      // The size of payloads, with messageOverhead for each.
	err         error
}

func (a *frameAssembler) addBytes(data []byte) {
	for len(data) > 0 && a.err == nil {
		if a.headerSize < frameHeaderSize {
			byteCount := copy(a.header[a.headerSize:], data)
			if data, a.headerSize = data[byteCount:], a.headerSize+byteCount; a.headerSize < frameHeaderSize {
				return
			}
			if marker := binary.LittleEndian.Uint32(a.header[:]); marker == switchMarker {
				a.finishFrame()
				continue
			} else if marker == probeMarker {
				a.headerSize = 0
				continue
			}
			if a.payload, a.err = allocatePayload(a.header[:]); a.err != nil {
				return
			}
			a.payload = a.payload[:0]
		}
		byteCount := min(len(data), cap(a.payload)-len(a.payload))
		if a.payload, data = append(a.payload, data[:byteCount]...), data[byteCount:]; len(a.payload) == cap(a.payload) {
			a.finishFrame()
		}
	}
}

func (a *frameAssembler) finishFrame() {
	a.queuedBytes += len(a.payload) + messageOverhead
	a.payloads, a.payload, a.headerSize = append(a.payloads, a.payload), nil, 0
}

// removePayloads moves payloads to destination until their size reaches sizeLimit.
func (a *frameAssembler) removePayloads(destination [][]byte, sizeLimit int) (_ [][]byte, size int) {
	count := 0
	for ; count < len(a.payloads) && size < sizeLimit; count++ {
		size += len(a.payloads[count]) + messageOverhead
	}
	destination = append(destination, a.payloads[:count]...)
	a.payloads, a.queuedBytes = slices.Delete(a.payloads, 0, count), a.queuedBytes-size
	return destination, size
}

func allocatePayload(header []byte) ([]byte, error) {
	length := binary.LittleEndian.Uint32(header)
	if length > MaxMessageSize {
		return nil, frameSizeError(length)
	}
	return make([]byte, length), nil
}
