package faultsuite

import (
	"context"
	"errors"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/dev/history"
	"github.com/leasekv/leasekv/internal/dev/workload"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// replyTimeout is far above the guaranteed answer time, so that a late answer is measured.
const replyTimeout = 15 * time.Second

// reply is what a client learned about one command.
type reply struct {
	outcome history.Outcome
	// values holds the scalars of the reply, with arrays flattened. Null is the empty string.
	values []string
	// unexpectedError is an error reply that no guarantee allows.
	unexpectedError string
	latency         time.Duration
}

// connection sends each command to address at most once.
type connection struct {
	dial    workload.DialFunc
	address string
	socket  net.Conn
	reader  protocol.Reader
}

// sendCommands pipelines commands, whose arguments are separated by spaces. After a failure of the socket or a
// malformed reply, the remaining replies are indeterminate and the next call reconnects.
func (c *connection) sendCommands(ctx context.Context, commands ...string) []reply {
	start, replies := time.Now(), make([]reply, len(commands))
	if c.socket == nil {
		// A paused node does not answer the TLS handshake. A canceled dial would count as a failure of the node.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), replyTimeout)
		defer cancel()
		socket, err := c.dial(ctx, c.address)
		if err != nil {
			for index := range replies {
				replies[index].outcome = history.Refused
			}
			return replies
		}
		c.socket, c.reader = socket, protocol.Reader{Source: socket}
	}
	err := c.socket.SetDeadline(start.Add(replyTimeout))
	if err == nil {
		_, err = c.socket.Write(protocol.EncodePipeline(commands...))
	}
	for index := range replies {
		if err == nil {
			err = replies[index].readValue(&c.reader)
		}
		if err != nil {
			replies[index].outcome = history.Indeterminate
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

func (r *reply) readValue(reader *protocol.Reader) error {
	var value protocol.Reply
	err := reader.ReadReply(&value)
	if err == nil {
		r.addValue(value)
	} else if errors.Is(err, protocol.ErrMalformedReply) {
		r.outcome, r.unexpectedError = history.Indeterminate, err.Error()
	}
	return err
}

func (r *reply) addValue(value protocol.Reply) {
	switch value.Kind {
	case protocol.KindError:
		r.classifyError(value.GetOutcome(), string(value.Data))
	case protocol.KindInteger:
		r.values = append(r.values, strconv.FormatInt(value.Integer, 10))
	case protocol.KindArray:
		for _, element := range value.Elements {
			r.addValue(element)
		}
	default:
		r.values = append(r.values, string(value.Data))
	}
}

func (r *reply) classifyError(outcome protocol.Outcome, text string) {
	switch {
	case outcome.IsTransient(), outcome == protocol.Aborted,
		strings.Contains(text, "clock has no error bound"):
		r.outcome = history.Refused
	case outcome == protocol.Uncertain:
		r.outcome = history.Indeterminate
	default:
		r.outcome, r.unexpectedError = history.Indeterminate, text
	}
}
