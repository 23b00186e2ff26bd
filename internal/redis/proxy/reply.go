package proxy

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/leasekv/leasekv/internal/redis/command"
)

// maxEncodedReplySize allows for the headers, which command.MaxReplySize may not count.
const maxEncodedReplySize = 2 * command.MaxReplySize

// readReply returns the encoding of the next reply, in RESP2 or RESP3.
func readReply(reader *bufio.Reader) (reply []byte, err error) {
	for remainingCount := 1; remainingCount > 0; remainingCount-- {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return nil, err
		}
		if len(line) < len("_\r\n") {
			return nil, fmt.Errorf("malformed reply line %q", line)
		}
		length := 0
		if kind := line[0]; kind == '$' || kind == '=' || kind == '*' || kind == '%' {
			length, err = strconv.Atoi(string(line[1 : len(line)-2]))
		}
		if err != nil || length > maxEncodedReplySize-len(reply) {
			return nil, fmt.Errorf("malformed or oversized reply line %.40q", line)
		}
		contentSize := 0
		switch {
		case length < 0:
		case line[0] == '*':
			remainingCount += length
		case line[0] == '%':
			remainingCount += 2 * length
		case line[0] == '$' || line[0] == '=':
			contentSize = length + len("\r\n")
		}
		// Elements of similar sizes then need one allocation.
		expectedSize := max(contentSize, min(remainingCount*(len(line)+contentSize)-len(line), reader.Buffered()))
		reply = append(slices.Grow(reply, len(line)+expectedSize), line...)
		reply = reply[:len(reply)+contentSize]
		if _, err := io.ReadFull(reader, reply[len(reply)-contentSize:]); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

func isErrorReply(reply []byte) bool { return reply[0] == '-' }

func hasErrorCode(reply []byte, code string) bool {
	return isErrorReply(reply) && bytes.HasPrefix(reply[1:], []byte(code))
}

// isRefusal reports whether the command had no effect, and another node may be able to answer it.
func isRefusal(reply []byte) bool {
	return isOverloadRefusal(reply) || hasErrorCode(reply, "CLUSTERDOWN") || hasErrorCode(reply, "LOADING")
}

func isOverloadRefusal(reply []byte) bool { return hasErrorCode(reply, "TRYAGAIN") }

const abortPrefix = "EXECABORT Transaction discarded because of: "

func encodeAbort(errorReply []byte) []byte {
	return append([]byte("-"+abortPrefix), errorReply[1:]...)
}

// getBulkContent returns the content of a bulk or verbatim string.
func getBulkContent(reply []byte) []byte {
	_, content, _ := bytes.Cut(reply, []byte("\r\n"))
	return bytes.TrimSuffix(content, []byte("\r\n"))
}

func appendCommand(buffer []byte, arguments [][]byte) []byte {
	buffer = command.AppendArrayHeader(buffer, len(arguments))
	for _, argument := range arguments {
		buffer = command.AppendBulk(buffer, argument)
	}
	return buffer
}
