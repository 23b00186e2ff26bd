package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

// frameHeaderSize is the size of the little-endian payload length that precedes each payload.
const frameHeaderSize = 4

func encodeFrame(payload []byte) []byte {
	frame := make([]byte, frameHeaderSize+len(payload))
	copy(frame[frameHeaderSize:], payload)
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	return frame
}

// frameSizeError is a payload length above MaxMessageSize.
type frameSizeError uint32

func (e frameSizeError) Error() string {
	return fmt.Sprintf("payload length %d exceeds the limit of %d bytes", uint32(e), MaxMessageSize)
}

// readFrame returns the next payload in a new slice.
func readFrame(reader *bufio.Reader) ([]byte, error) {
	header, err := reader.Peek(frameHeaderSize)
	if err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header)
	if length > MaxMessageSize {
		return nil, frameSizeError(length)
	}
	if _, err := reader.Discard(frameHeaderSize); err != nil {
		return nil, err
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, err
	}
	return payload, nil
}
