// Package respclient is one connection to a client port. Unlike a client library, it never resends a command.
package respclient

import (
	"context"
	"fmt"
	"net"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// Connection is an authenticated connection to a client port.
type Connection struct {
	net.Conn
	Reader protocol.Reader
}

// Dial connects to address and logs in. ctx limits only the call.
func Dial(ctx context.Context, address string, access security.ClientAccess) (*Connection, error) {
	socket, err := access.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connection := &Connection{Conn: socket, Reader: protocol.Reader{Source: socket}}
	if access.UserName != "" {
		if _, err := connection.RunCommand(ctx, "AUTH", access.UserName, access.Password); err != nil {
			_ = socket.Close()
			return nil, fmt.Errorf("log in as user %q: %w", access.UserName, err)
		}
	}
	return connection, nil
}

// RunCommand sends one command and returns its reply, or a protocol.Error. If ctx ends first, it closes the connection.
func (c *Connection) RunCommand(ctx context.Context, arguments ...string) (reply protocol.Reply, err error) {
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	if _, err = c.Write(protocol.AppendCommand(nil, arguments...)); err == nil {
		err = c.Reader.ReadReply(&reply)
	}
	if !stop() {
		return reply, context.Cause(ctx)
	}
	if err == nil && reply.Kind == protocol.KindError {
		err = protocol.Error(reply.Data)
	}
	return reply, err
}
