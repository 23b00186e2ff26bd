package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// maxEncodedReplySize allows for the headers, which MaxReplySize may not count.
	maxEncodedReplySize = 2 * MaxReplySize
	// MaxLineLength bounds a status, an error or a header, with its line break.
	MaxLineLength = 16 << 10
	minReadSize   = 16 << 10
	// MaxBorrowedReplySize is the largest reply that ReadBorrowedReply does not copy.
	MaxBorrowedReplySize = 16 << 10
	// maxRetainedBufferSize bounds the memory of an idle Reader.
	maxRetainedBufferSize = 128 << 10
)

// ErrMalformedReply makes the stream of a Reader unusable.
var ErrMalformedReply = errors.New("malformed reply")

// Reader splits Source into replies. A call that Source ends with an error can be repeated.
type Reader struct {
	Source       io.Reader
	AcceptsRESP3 bool // Otherwise the RESP3 encodings are malformed.
	buffer       []byte
	start        int
	// An incomplete reply is valid for scannedSize bytes, where remainingCount values follow.
	// Resuming there keeps the cost linear when a reply arrives in many segments.
	scannedSize, remainingCount int
}

// ReadReply overwrites reply, which is valid until the next call.
func (r *Reader) ReadReply(reply *Reply) error {
	encoded, err := r.readFrame()
	if err != nil {
		return err
	}
	return reply.Decode(encoded)
}

// ReadEncodedReply returns the bytes of the next reply, which belong to the caller.
func (r *Reader) ReadEncodedReply() ([]byte, error) {
	encoded, err := r.ReadBorrowedReply()
	return RetainReply(encoded), err
}

// ReadBorrowedReply is ReadEncodedReply, except that a reply of up to MaxBorrowedReplySize bytes is valid only until the
// next call.
func (r *Reader) ReadBorrowedReply() ([]byte, error) {
	encoded, err := r.readFrame()
	if len(encoded) <= MaxBorrowedReplySize || len(encoded) > maxRetainedBufferSize { // readFrame has given up a large buffer.
		return encoded, err
	}
	return bytes.Clone(encoded), err
}

// RetainReply returns a result of ReadBorrowedReply in memory that belongs to the caller.
func RetainReply(reply []byte) []byte {
	if len(reply) <= MaxBorrowedReplySize {
		return bytes.Clone(reply)
	}
	return reply
}

// GetUnparsedBytes returns the bytes that were read from Source beyond the last reply.
func (r *Reader) GetUnparsedBytes() []byte { return r.buffer[r.start:] }

// readFrame returns the bytes of the next reply, which are valid until the next call.
func (r *Reader) readFrame() ([]byte, error) {
	for r.remainingCount = max(r.remainingCount, 1); r.remainingCount > 0; {
		isComplete, err := r.scanValue()
		if err == nil && !isComplete {
			err = r.fillBuffer()
		}
		if err != nil {
			return nil, err
		}
	}
	frame := slices.Clip(r.GetUnparsedBytes()[:r.scannedSize])
	r.start, r.scannedSize = r.start+r.scannedSize, 0
	if cap(r.buffer) > maxRetainedBufferSize && (len(frame) > maxRetainedBufferSize || r.start == len(r.buffer)) {
		r.buffer, r.start = bytes.Clone(r.GetUnparsedBytes()), 0
	}
	return frame, nil
}

func (r *Reader) fillBuffer() error {
	if r.start > 0 {
		r.buffer, r.start = append(r.buffer[:0], r.GetUnparsedBytes()...), 0
	}
	r.buffer = slices.Grow(r.buffer, minReadSize)
	count, err := r.Source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
	if r.buffer = r.buffer[:len(r.buffer)+count]; count > 0 {
		return nil
	}
	return err
}

// scanValue advances past one scalar value, or the header of an aggregate, if all its bytes have arrived.
func (r *Reader) scanValue() (isComplete bool, err error) {
	input := r.GetUnparsedBytes()[r.scannedSize:]
	size := bytes.IndexByte(input, '\n') + 1
	if size == 0 && len(input) <= MaxLineLength {
		return false, nil
	}
	if size < len("_\r\n") || size > MaxLineLength || input[size-2] != '\r' {
		return false, fmt.Errorf("%w: line %.40q", ErrMalformedReply, input)
	}
	line := input[:size]
	contentSize, elementCount, isValid := parseHeader(line, r.AcceptsRESP3)
	if size += contentSize; !isValid || r.scannedSize+size+elementCount > maxEncodedReplySize {
		return false, fmt.Errorf("%w: invalid or oversized header %.40q", ErrMalformedReply, line)
	}
	if len(input) < size {
		return false, nil
	}
	if !bytes.HasSuffix(input[:size], lineEnd) {
		return false, fmt.Errorf("%w: no CRLF after the content of %.40q", ErrMalformedReply, line)
	}
	r.scannedSize += size
	r.remainingCount += elementCount - 1
	return true, nil
}

// parseHeader returns how many bytes and how many values follow the first line of a value.
func parseHeader(line []byte, acceptsRESP3 bool) (contentSize, elementCount int, isValid bool) {
	kind := Kind(line[0])
	length, end := parseLength(line, 1)
	switch {
	case kind == KindStatus || kind == KindError || kind == KindInteger:
		return 0, 0, true
	case kind == KindNull:
		return 0, 0, acceptsRESP3 && len(line) == len("_\r\n")
	case kind == KindBoolean || kind == KindDouble || kind == KindBigNumber:
		return 0, 0, acceptsRESP3
	case end <= 0:
		return 0, 0, (kind == KindBulk || kind == KindArray) && string(line[1:]) == "-1\r\n"
	case kind == KindBulk || acceptsRESP3 && kind == KindVerbatim:
		return length + len(lineEnd), 0, true
	case kind == KindArray || acceptsRESP3 && kind == KindSet:
		return 0, length, true
	default:
		return 0, 2 * length, acceptsRESP3 && kind == KindMap
	}
}
