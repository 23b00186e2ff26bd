package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
)

// The RESP2 reply types. nullReply stands for both null encodings.
const (
	statusReply  = '+'
	errorReply   = '-'
	integerReply = ':'
	bulkReply    = '$'
	arrayReply   = '*'
	nullReply    = '_'
)

const (
	maxBulkLength  = 1 << 20
	maxArrayLength = 1 << 14
	maxReplyDepth  = 5
)

const (
	maxLineLength = 4 << 10
	minReadSize   = 8 << 10
)

var (
	errMalformedReply  = errors.New("malformed reply")
	errIncompleteReply = errors.New("incomplete reply")
	lineEnd            = []byte("\r\n")
)

// reply is one RESP2 value. Its data points into the parsed bytes.
type reply struct {
	kind     byte
	integer  int64
	data     []byte
	elements []reply
}

// replyReader splits a stream into replies. A call that the source ends with an error can be repeated.
type replyReader struct {
	source io.Reader
	buffer []byte
	start  int
}

// read overwrites response, which is valid until the next call.
func (r *replyReader) read(response *reply) error {
	for {
		rest, err := response.parse(r.buffer[r.start:], 0)
		if !errors.Is(err, errIncompleteReply) {
			r.start = len(r.buffer) - len(rest)
			return err
		}
		r.buffer, r.start = slices.Grow(append(r.buffer[:0], r.buffer[r.start:]...), minReadSize), 0
		count, err := r.source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
		if r.buffer = r.buffer[:len(r.buffer)+count]; count == 0 && err != nil {
			return err
		}
	}
}

func (r *reply) parse(input []byte, depth int) (rest []byte, err error) {
	line, rest, isComplete := bytes.Cut(input, lineEnd)
	if !isComplete && len(input) <= maxLineLength {
		return nil, errIncompleteReply
	}
	if len(line) == 0 || len(line) > maxLineLength || depth > maxReplyDepth {
		return nil, fmt.Errorf("%w: line of %d bytes at depth %d", errMalformedReply, len(line), depth)
	}
	r.kind, r.data, r.elements = line[0], nil, r.elements[:0]
	if r.kind == statusReply || r.kind == errorReply {
		r.data = line[1:]
		return rest, nil
	}
	var isValid bool
	r.integer, isValid = parseInteger(line[1:])
	length := int(r.integer)
	switch {
	case !isValid:
	case r.kind == integerReply:
		return rest, nil
	case (r.kind == bulkReply || r.kind == arrayReply) && length == -1:
		r.kind = nullReply
		return rest, nil
	case r.kind == bulkReply && length >= 0 && length <= maxBulkLength:
		if len(rest) < length+len(lineEnd) {
			return nil, errIncompleteReply
		}
		r.data = rest[:length]
		if rest, isValid = bytes.CutPrefix(rest[length:], lineEnd); isValid {
			return rest, nil
		}
	case r.kind == arrayReply && length >= 0 && length <= maxArrayLength:
		r.elements = slices.Grow(r.elements, length)[:length]
		for index := 0; index < length && err == nil; index++ {
			rest, err = r.elements[index].parse(rest, depth+1)
		}
		return rest, err
	}
	return nil, fmt.Errorf("%w: type %q with length %d", errMalformedReply, r.kind, length)
}

// hasErrorCode reports whether the reply is an error whose first word is one of codes.
func (r *reply) hasErrorCode(codes ...string) bool {
	if r.kind != errorReply {
		return false
	}
	code, _, _ := bytes.Cut(r.data, []byte(" "))
	return slices.Contains(codes, string(code))
}

func parseInteger(text []byte) (int64, bool) {
	integer, err := strconv.ParseInt(string(text), 10, 64)
	return integer, err == nil
}

func appendHeader(buffer []byte, kind byte, length int) []byte {
	return append(strconv.AppendInt(append(buffer, kind), int64(length), 10), "\r\n"...)
}

func appendBulk[T string | []byte](buffer []byte, argument T) []byte {
	return append(append(appendHeader(buffer, bulkReply, len(argument)), argument...), "\r\n"...)
}

func encodeCommand(arguments ...string) []byte {
	buffer := appendHeader(nil, arrayReply, len(arguments))
	for _, argument := range arguments {
		buffer = appendBulk(buffer, argument)
	}
	return buffer
}
