package workload

import (
	"bufio"
	"context"
	"fmt"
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
	return string(response.data), nil
}

func query(ctx context.Context, dial DialFunc, address string, arguments []string) (*reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	socket, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	var response reply
	if _, err = socket.Write(encodeCommand(arguments...)); err == nil {
		err = response.read(bufio.NewReader(socket), 0)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, fmt.Errorf("%s at %s: %w", arguments[0], address, context.Cause(ctx))
	case err != nil:
		return nil, fmt.Errorf("%s at %s: %w", arguments[0], address, err)
	case response.kind == errorReply:
		return nil, ReplyError(response.data)
	}
	return &response, nil
}
