package protocol

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
)

// Kind is the type of a reply: the first byte of its encoding.
type Kind byte

// The kinds of replies. KindNull stands for every null encoding. Those after it exist only in RESP3.
const (
	KindStatus    Kind = '+'
	KindError     Kind = '-'
	KindInteger   Kind = ':'
	KindBulk      Kind = '$'
	KindArray     Kind = '*'
	KindNull      Kind = '_'
	KindVerbatim  Kind = '='
	KindMap       Kind = '%'
	KindSet       Kind = '~'
	KindBoolean   Kind = '#'
	KindDouble    Kind = ','
	KindBigNumber Kind = '('
)

// maxReplyDepth exceeds the depth of a script's reply in a transaction.
const maxReplyDepth = 64

var lineEnd = []byte("\r\n")

// Reply is one RESP value.
type Reply struct {
	Kind     Kind
	Integer  int64
	Data     []byte  // Points into the encoding.
	Elements []Reply // In a map, keys and values alternate.
}

// Decode overwrites r with a reply that Reader.ReadEncodedReply has returned. It reuses the array of r.Elements.
func (r *Reply) Decode(encoded []byte) error {
	_, err := r.decodeValue(encoded, 0)
	return err
}

// DecodeFirst is Decode for the first of several concatenated replies. It returns the others.
func (r *Reply) DecodeFirst(encoded []byte) (rest []byte, err error) {
	return r.decodeValue(encoded, 0)
}

func (r *Reply) decodeValue(input []byte, depth int) (rest []byte, err error) {
	if depth > maxReplyDepth {
		return nil, fmt.Errorf("%w: depth exceeds %d", ErrMalformedReply, maxReplyDepth)
	}
	lineSize := bytes.IndexByte(input, '\n') + 1
	text, rest := slices.Clip(input[1:lineSize-len(lineEnd)]), input[lineSize:]
	r.Kind, r.Data, r.Elements = Kind(input[0]), nil, r.Elements[:0]
	switch r.Kind {
	case KindStatus, KindError, KindBoolean, KindDouble, KindBigNumber:
		r.Data = text
		return rest, nil
	case KindNull:
		return rest, nil
	}
	if r.Integer, err = strconv.ParseInt(string(text), 10, 64); err != nil {
		return nil, fmt.Errorf("%w: header %.40q", ErrMalformedReply, input[:lineSize])
	}
	switch length := int(r.Integer); {
	case r.Kind == KindInteger:
	case length < 0:
		r.Kind = KindNull
	case r.Kind == KindBulk || r.Kind == KindVerbatim:
		r.Data, rest = rest[:length:length], rest[length+len(lineEnd):]
	default:
		if r.Kind == KindMap {
			length *= 2
		}
		r.Elements = slices.Grow(r.Elements, length)[:length]
		for index := 0; index < length && err == nil; index++ {
			rest, err = r.Elements[index].decodeValue(rest, depth+1)
		}
	}
	return rest, err
}

// HasErrorCode reports whether the reply is an error whose first word is one of codes.
func (r *Reply) HasErrorCode(codes ...string) bool {
	return r.Kind == KindError && slices.Contains(codes, string(getErrorCode(r.Data)))
}

// GetOutcome is ClassifyReply for a decoded reply.
func (r *Reply) GetOutcome() Outcome {
	if r.Kind != KindError {
		return Succeeded
	}
	return classifyError(r.Data)
}

// SplitArrayReply returns the encoded elements of a well-formed array.
func SplitArrayReply(reply []byte) [][]byte {
	count, offset := parseLength(reply, 1)
	elements := make([][]byte, count)
	for index := range elements {
		end := findReplyEnd(reply, offset)
		elements[index], offset = reply[offset:end], end
	}
	return elements
}

// findReplyEnd returns the offset after the well-formed reply at offset.
func findReplyEnd(data []byte, offset int) int {
	length, end := parseLength(data, offset+1)
	switch {
	case end > 0 && (data[offset] == '$' || data[offset] == '='):
		return end + length + 2
	case end > 0 && (data[offset] == '*' || data[offset] == '~' || data[offset] == '%'):
		if data[offset] == '%' {
			length *= 2
		}
		for range length {
			end = findReplyEnd(data, end)
		}
		return end
	default:
		return offset + bytes.IndexByte(data[offset:], '\n') + 1
	}
}

// ParseIntegerReply returns the value of a well-formed reply that is a non-negative integer.
func ParseIntegerReply(reply []byte) int {
	value, _ := parseLength(reply, 1)
	return value
}
