package faultsuite

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"leasekv/internal/history"
	"leasekv/internal/workload"
)

const (
	// replyTimeout is far above the promised answer time, so that a late answer is measured.
	replyTimeout   = 15 * time.Second
	maxReplyLength = 1 << 10
)

// reply is what a client learned about one command.
type reply struct {
	outcome history.Outcome
	// values holds the scalars of the reply, with arrays flattened. Null is the empty string.
	values []string
	// unexpectedError is an error reply that no promise allows.
	unexpectedError string
	latency         time.Duration
}

// connection is a minimal RESP2 client. Unlike a client library, it never resends and sends nothing of its own.
type connection struct {
	dial    workload.DialFunc
	address string
	socket  net.Conn
	reader  *bufio.Reader
}

// sendCommands pipelines commands, whose arguments are separated by spaces. After a failure of the socket, the
// remaining replies are indeterminate and the next call reconnects.
func (c *connection) sendCommands(ctx context.Context, commands ...string) []reply {
	start, replies := time.Now(), make([]reply, len(commands))
	if c.socket == nil {
		ctx, cancel := context.WithTimeout(ctx, replyTimeout) // A paused node does not answer the TLS handshake.
		defer cancel()
		socket, err := c.dial(ctx, c.address)
		if err != nil {
			for index := range replies {
				replies[index].outcome = history.Refused
			}
			return replies
		}
		c.socket, c.reader = socket, bufio.NewReader(socket)
	}
	var payload []byte
	for _, command := range commands {
		arguments := strings.Fields(command)
		payload = fmt.Appendf(payload, "*%d\r\n", len(arguments))
		for _, argument := range arguments {
			payload = fmt.Appendf(payload, "$%d\r\n%s\r\n", len(argument), argument)
		}
	}
	err := c.socket.SetDeadline(start.Add(replyTimeout))
	if err == nil {
		_, err = c.socket.Write(payload)
	}
	for index := range replies {
		if err == nil {
			err = replies[index].readValue(c.reader)
		}
		if err != nil {
			replies[index] = reply{outcome: history.Indeterminate}
			c.closeSocket()
		}
		replies[index].latency = time.Since(start)
	}
	return replies
}

func (c *connection) closeSocket() {
	if c.socket != nil {
		_ = c.socket.Close() // Every reply has been read or is recorded as indeterminate.
		c.socket = nil
	}
}

func (r *reply) readValue(reader *bufio.Reader) error {
	line, err := reader.ReadString('\n')
	if err != nil {
		return err
	}
	text := strings.TrimSpace(line[1:])
	length, err := strconv.Atoi(text)
	switch kind := line[0]; {
	case kind == '+' || kind == ':':
		r.values = append(r.values, text)
	case kind == '-':
		r.classifyError(text)
	case err != nil || length > maxReplyLength || kind != '$' && kind != '*':
		r.outcome, r.unexpectedError = history.Indeterminate, fmt.Sprintf("malformed reply %q", line)
	case length < 0:
		r.values = append(r.values, "")
	case kind == '$':
		content := make([]byte, length+2)
		_, err = io.ReadFull(reader, content)
		r.values = append(r.values, string(content[:length]))
		return err
	default:
		for ; length > 0 && err == nil; length-- {
			err = r.readValue(reader)
		}
		return err
	}
	return nil
}

func (r *reply) classifyError(text string) {
	switch code, _, _ := strings.Cut(text, " "); {
	case code == "TRYAGAIN" || code == "CLUSTERDOWN" || code == "LOADING" || code == "EXECABORT",
		strings.Contains(text, "clock has no error bound"):
		r.outcome = history.Refused
	case code == "UNCERTAIN":
		r.outcome = history.Indeterminate
	default:
		r.outcome, r.unexpectedError = history.Indeterminate, text
	}
}
