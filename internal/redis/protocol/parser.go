package protocol

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
)

const (
	maxInlineSize = 64 << 10
	// maxLengthDigits keeps a length from overflowing, and its header from growing without bound.
	maxLengthDigits = 18

	errArrayLength Error = "ERR Protocol error: invalid multibulk length"
	errBulkLength  Error = "ERR Protocol error: invalid bulk length"
	errBulkEnd     Error = "ERR Protocol error: expected CRLF after bulk string"
	errQuotes      Error = "ERR Protocol error: unbalanced quotes in request"
)

// Parser splits a byte stream into commands.
type Parser struct {
	// Arguments is the last complete command. It aliases the input, and is empty for a blank line.
	Arguments [][]byte
	// An incomplete command is valid up to resumeOffset, where remainingCount arguments follow.
	// Resuming there keeps the cost linear when a command arrives in many segments.
	resumeOffset, remainingCount int
}

// ParseCommand parses the command at the start of data, which is not empty, and returns its size. The size is
// zero if the command is incomplete; the next call must then pass the same bytes followed by more.
func (p *Parser) ParseCommand(data []byte) (int, error) {
	p.Arguments = p.Arguments[:0]
	if data[0] != '*' {
		return p.parseInline(data)
	}
	if p.resumeOffset > 0 {
		if size, err := p.parseArguments(data, p.resumeOffset, p.remainingCount); size == 0 {
			return 0, err
		}
		p.Arguments = p.Arguments[:0]
	}
	isNegative, start := len(data) > 1 && data[1] == '-', 1
	if isNegative {
		start++
	}
	count, offset := parseLength(data, start)
	switch {
	case offset < 0:
		return 0, errArrayLength
	case offset == 0 || isNegative: // Redis ignores an array of negative length.
		return offset, nil
	case count > MaxArgumentCount:
		return 0, NewLimitError("Protocol error: invalid multibulk length: argument count", count, MaxArgumentCount)
	}
	return p.parseArguments(data, offset, count)
}

func (p *Parser) parseArguments(data []byte, offset, count int) (int, error) {
	for ; count > 0 && offset < len(data); count-- {
		if data[offset] != '$' {
			return 0, fmt.Errorf("ERR Protocol error: expected '$', got '%c'", data[offset])
		}
		length, start := parseLength(data, offset+1)
		if start < 0 {
			return 0, errBulkLength
		}
		end := start + length
		if end+2 > MaxRequestSize {
			return 0, NewLimitError("Protocol error: invalid bulk length: request size", end+2, MaxRequestSize)
		}
		if start == 0 || end+2 > len(data) {
			break
		}
		if data[end] != '\r' || data[end+1] != '\n' {
			return 0, errBulkEnd
		}
		p.Arguments = append(p.Arguments, data[start:end:end])
		offset = end + 2
	}
	if count > 0 {
		p.resumeOffset, p.remainingCount = offset, count
		return 0, nil
	}
	p.resumeOffset = 0
	return offset, nil
}

// parseLength parses the digits and CRLF at start. next is the offset after them, zero if they are
// incomplete, or negative if they are malformed.
func parseLength(data []byte, start int) (length, next int) {
	for offset := start; offset < len(data); offset++ {
		switch digit := data[offset] - '0'; {
		case digit <= 9 && offset-start < maxLengthDigits:
			length = length*10 + int(digit)
		case data[offset] != '\r' || offset == start:
			return 0, -1
		case offset+1 == len(data):
			return 0, 0
		case data[offset+1] != '\n':
			return 0, -1
		default:
			return length, offset + 2
		}
	}
	return 0, 0
}

// parseInline parses a line of words, which it unquotes in place.
func (p *Parser) parseInline(data []byte) (int, error) {
	end := bytes.IndexByte(data[:min(len(data), maxInlineSize)], '\n')
	if end < 0 {
		if len(data) > maxInlineSize {
			return 0, NewLimitError("Protocol error: inline request size", len(data), maxInlineSize)
		}
		return 0, nil
	}
	if bytes.IndexByte(data[:end], 0) >= 0 {
		return 0, Error("ERR Protocol error: NUL byte in inline request")
	}
	for line := data[:end]; len(line) > 0; {
		if isSpace(line[0]) {
			line = line[1:]
			continue
		}
		word, rest, err := parseWord(line)
		if err != nil {
			return 0, err
		}
		p.Arguments, line = append(p.Arguments, word), rest
	}
	// A web page can make a browser send an HTTP request whose body would otherwise run as commands.
	if len(p.Arguments) > 0 &&
		(bytes.EqualFold(p.Arguments[0], []byte("POST")) || bytes.EqualFold(p.Arguments[0], []byte("Host:"))) {
		return 0, Error("ERR Protocol error: this port serves the Redis protocol, not HTTP")
	}
	return end + 1, nil
}

func isSpace(character byte) bool { return character == ' ' || '\t' <= character && character <= '\r' }

func parseWord(line []byte) (word, rest []byte, err error) {
	word = line[:0]
	var quote byte
	for index := 0; index < len(line); index++ {
		character, following := line[index], line[index+1:]
		switch {
		case quote == 0 && isSpace(character):
			return word, following, nil
		case quote == 0 && (character == '"' || character == '\''):
			quote = character
		case quote != 0 && character == quote:
			if len(following) > 0 && !isSpace(following[0]) {
				return nil, nil, errQuotes
			}
			return word, following, nil
		case character == '\\' && len(following) > 0 && (quote == '"' || quote == '\'' && following[0] == '\''):
			value, size := parseEscape(following)
			word = append(word, value)
			index += size
		default:
			word = append(word, character)
		}
	}
	if quote != 0 {
		return nil, nil, errQuotes
	}
	return word, nil, nil
}

// parseEscape decodes the text after a backslash.
func parseEscape(text []byte) (value byte, size int) {
	if text[0] == 'x' && len(text) >= 3 {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[1:3]); err == nil {
			return decoded[0], 3
		}
	}
	if index := strings.IndexByte("nrtba", text[0]); index >= 0 {
		return "\n\r\t\b\a"[index], 1
	}
	return text[0], 1
}
