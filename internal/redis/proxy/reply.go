package proxy

import (
	"bytes"
	"io"

	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

func newReplyReader(source io.Reader) *protocol.Reader {
	return &protocol.Reader{Source: source, AcceptsRESP3: true}
}

// isRefusal reports whether the command had no effect, and another node may be able to answer it.
func isRefusal(reply []byte) bool {
	return protocol.ClassifyReply(reply).IsTransient()
}

// removedLoginReply answers the commands of a session whose credentials a node no longer accepts.
var removedLoginReply = command.AppendError(nil, protocol.Error("NOAUTH the user or password of this connection is no longer valid"))

// selectReply takes the reply to the last command of r, and the first error among the skipped replies, or nil.
func (r request) selectReply(last, firstError []byte) []byte {
	switch {
	case firstError != nil && r.isDryRun:
		return firstError
	case firstError != nil && protocol.ClassifyReply(last) == protocol.Aborted:
		return resp.EncodeAbort(firstError)
	default:
		return last
	}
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
