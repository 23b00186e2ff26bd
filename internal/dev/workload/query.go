package workload

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// ReplyError is an error reply of the server, such as "TRYAGAIN ...".
type ReplyError string

func (e ReplyError) Error() string { return string(e) }

// Query runs one command on a connection of its own, and returns its string reply, which is empty for null.
func Query(ctx context.Context, dial DialFunc, address string, arguments ...string) (string, error) {
	response, err := query(ctx, dial, address, arguments)
	if err != nil {
		return "", err
	}
	return string(response.Data), nil
}

func query(ctx context.Context, dial DialFunc, address string, arguments []string) (*protocol.Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	socket, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	response, err := exchangeCommand(socket, arguments...)
	if _, isReply := errors.AsType[ReplyError](err); err == nil || isReply {
		return response, err
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return nil, fmt.Errorf("%s at %s: %w", arguments[0], address, err)
}

func exchangeCommand(stream io.ReadWriter, arguments ...string) (*protocol.Reply, error) {
	if _, err := stream.Write(protocol.AppendCommand(nil, arguments...)); err != nil {
		return nil, err
	}
	var response protocol.Reply
	if err := (&protocol.Reader{Source: stream}).ReadReply(&response); err != nil {
		return nil, err
	}
	if response.Kind == protocol.KindError {
		return nil, ReplyError(response.Data)
	}
	return &response, nil
}
