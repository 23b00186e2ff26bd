// Package respclient encodes commands and parses replies for the bulk writer, the load generator, the fault suite and
// tests. The proxy uses its encoding.
// Unlike a client library, it never resends a command. It shares no code with the server that those callers verify.
package respclient

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
)

// Kind is the type of a reply: the first byte of its encoding.
type Kind byte

// The kinds of replies. Null stands for every null encoding. Verbatim and Map exist only in RESP3.
const (
	Status   Kind = '+'
	Error    Kind = '-'
	Integer  Kind = ':'
	Bulk     Kind = '$'
	Array    Kind = '*'
	Null     Kind = '_'
	Verbatim Kind = '='
	Map      Kind = '%'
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
	ErrMalformedReply  = errors.New("malformed reply")
	errIncompleteReply = errors.New("incomplete reply")
	lineEnd            = []byte("\r\n")
)

// Reply is one RESP value.
type Reply struct {
	Kind     Kind
	Integer  int64
	Data     []byte  // Points into the buffer of the Reader.
	Elements []Reply // In a Map, keys and values alternate.
}

// Reader splits Source into replies. A call that Source ends with an error can be repeated.
type Reader struct {
	Source       io.Reader
	AcceptsRESP3 bool // Otherwise the RESP3 encodings are malformed.
	buffer       []byte
	start        int
}

// ReadReply overwrites reply, which is valid until the next call. After ErrMalformedReply, the stream is unusable.
func (r *Reader) ReadReply(reply *Reply) error {
	for {
		rest, err := reply.parseValue(r.GetUnparsedBytes(), 0, r.AcceptsRESP3)
		if !errors.Is(err, errIncompleteReply) {
			r.start = len(r.buffer) - len(rest)
			return err
		}
		r.buffer, r.start = slices.Grow(append(r.buffer[:0], r.GetUnparsedBytes()...), minReadSize), 0
		count, err := r.Source.Read(r.buffer[len(r.buffer):cap(r.buffer)])
		r.buffer = r.buffer[:len(r.buffer)+count]
		if count == 0 && err != nil {
			return err
		}
	}
}

// GetUnparsedBytes returns the bytes that were read from Source beyond the last reply.
func (r *Reader) GetUnparsedBytes() []byte { return r.buffer[r.start:] }

func (r *Reply) parseValue(input []byte, depth int, acceptsRESP3 bool) (rest []byte, err error) {
	line, rest, isComplete := bytes.Cut(input, lineEnd)
	if !isComplete && len(input) <= maxLineLength {
		return nil, errIncompleteReply
	}
	if len(line) == 0 || len(line) > maxLineLength || depth > maxReplyDepth {
		return nil, fmt.Errorf("%w: line of %d bytes at depth %d", ErrMalformedReply, len(line), depth)
	}
	r.Kind, r.Data, r.Elements = Kind(line[0]), nil, r.Elements[:0]
	if r.Kind == Status || r.Kind == Error {
		r.Data = line[1:]
		return rest, nil
	}
	if acceptsRESP3 && r.Kind == Null && len(line) == 1 {
		return rest, nil
	}
	r.Integer, err = strconv.ParseInt(string(line[1:]), 10, 64)
	length := int(r.Integer)
	switch {
	case err != nil:
	case r.Kind == Integer:
		return rest, nil
	case (r.Kind == Bulk || r.Kind == Array) && length == -1:
		r.Kind = Null
		return rest, nil
	case (r.Kind == Bulk || acceptsRESP3 && r.Kind == Verbatim) && length >= 0 && length <= maxBulkLength:
		if len(rest) < length+len(lineEnd) {
			return nil, errIncompleteReply
		}
		r.Data = rest[:length]
		if rest, isTerminated := bytes.CutPrefix(rest[length:], lineEnd); isTerminated {
			return rest, nil
		}
	case (r.Kind == Array || acceptsRESP3 && r.Kind == Map) && length >= 0 && length <= maxArrayLength:
		if r.Kind == Map {
			length *= 2
		}
		r.Elements = slices.Grow(r.Elements, length)[:length]
		for index := 0; index < length && err == nil; index++ {
			rest, err = r.Elements[index].parseValue(rest, depth+1, acceptsRESP3)
		}
		return rest, err
	}
	return nil, fmt.Errorf("%w: header %.40q", ErrMalformedReply, line)
}

// HasErrorCode reports whether the reply is an error whose first word is one of codes.
func (r *Reply) HasErrorCode(codes ...string) bool {
	if r.Kind != Error {
		return false
	}
	code, _, _ := bytes.Cut(r.Data, []byte(" "))
	return slices.Contains(codes, string(code))
}
