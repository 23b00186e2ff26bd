package workload

import (
	"bufio"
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

var errMalformedReply = errors.New("malformed reply")

// reply is one RESP2 value. Reading into it reuses its memory.
type reply struct {
	kind     byte
	integer  int64
	data     []byte
	elements []reply
}

func (r *reply) read(reader *bufio.Reader, depth int) error {
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return err
	}
	if len(line) < 3 || line[len(line)-2] != '\r' || depth > maxReplyDepth {
		return fmt.Errorf("%w: line of %d bytes at depth %d", errMalformedReply, len(line), depth)
	}
	r.kind, line = line[0], line[1:len(line)-2]
	r.data, r.elements = r.data[:0], r.elements[:0]
	if r.kind == statusReply || r.kind == errorReply {
		r.data = append(r.data, line...)
		return nil
	}
	var isValid bool
	r.integer, isValid = parseInteger(line)
	length := int(r.integer)
	switch {
	case !isValid:
	case r.kind == integerReply:
		return nil
	case (r.kind == bulkReply || r.kind == arrayReply) && length == -1:
		r.kind = nullReply
		return nil
	case r.kind == bulkReply && length >= 0 && length <= maxBulkLength:
		r.data = slices.Grow(r.data, length+2)[:length+2]
		if _, err := io.ReadFull(reader, r.data); err != nil {
			return err
		}
		if r.data, isValid = bytes.CutSuffix(r.data, []byte("\r\n")); isValid {
			return nil
		}
	case r.kind == arrayReply && length >= 0 && length <= maxArrayLength:
		r.elements = slices.Grow(r.elements, length)[:length]
		for index := range r.elements {
			if err := r.elements[index].read(reader, depth+1); err != nil {
				return err
			}
		}
		return nil
	}
	return fmt.Errorf("%w: type %q with length %d", errMalformedReply, r.kind, length)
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
