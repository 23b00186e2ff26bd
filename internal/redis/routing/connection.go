package routing

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/base/revocation"
	"github.com/leasekv/leasekv/internal/base/tcpdial"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/protocol"
)

// Identity is the state that the requests of one connection share.
type Identity struct {
	UserName, Password string // UserName is empty in a cluster without users.
	UsesRESP3          bool
	// IsLowPriority selects the bulk mode of CLIENT PRIORITY LOW.
	IsLowPriority bool
	// IsNormalPriority overrides the bulk attribute of the user.
	IsNormalPriority bool
	// IsHighPriority makes writes urgent, as CLIENT PRIORITY HIGH does. It overrides only IsNormalPriority.
	IsHighPriority bool
	// refusesWaitingReads selects CLIENT NO-WAIT ON. Only a readPool sets it.
	refusesWaitingReads bool
}

// rejectionError is a failure of a handshake that another attempt or another node would repeat.
type rejectionError struct{ error }

func (e rejectionError) Unwrap() error { return e.error }

// IsRejection reports whether err is a node's rejection of an Identity. It then wraps a protocol.Error.
func IsRejection(err error) bool {
	_, isFound := errors.AsType[rejectionError](err)
	return isFound
}

// poolKey selects the connections that can carry a request to a node.
type poolKey struct {
	identity Identity
	node     *Node
}

// connection has completed its handshake.
type connection struct {
	net.Conn
	socket net.Conn // Below TLS.
	reader protocol.Reader
	// hasClock is clear if the node's release lacks CLIENT CLOCK.
	hasClock bool
}

func newConnection(socket net.Conn, poller *eventloop.Poller) (*connection, error) {
	if poller == nil {
		return &connection{Conn: wrapSocket(socket), socket: socket}, nil
	}
	adopted, err := poller.AdoptConnection(socket.(*net.TCPConn))
	socket = &loopSocket{Socket: adopted}
	return &connection{Conn: socket, socket: socket}, err
}

// closeSocket never blocks, unlike the Close of a TLS connection.
func (c *connection) closeSocket() {
	if c != nil {
		_ = c.socket.Close()
	}
}

// dialNode returns a connection whose socket is a loopSocket, unless poller is nil.
func (r *Router) dialNode(ctx context.Context, key poolKey, poller *eventloop.Poller) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.DialTimeout+protocol.AnswerTimeout)
	defer cancel()
	socket, err := tcpdial.NewDialer(r.options.DialTimeout).DialContext(ctx, "tcp", key.node.address)
	if err != nil {
		return nil, classifyDialError(ctx, err)
	}
	c, err := newConnection(socket, poller)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, c.closeSocket)
	if r.options.TLSConfig != nil {
		err = c.startTLS(r.options.TLSConfig, key.node.address)
	}
	if c.reader = (protocol.Reader{Source: c.Conn, AcceptsRESP3: key.identity.UsesRESP3}); err == nil {
		sentAt := readClock()
		if err = c.runHandshake(key); IsRejection(err) && r.options.GetProbeIdentity == nil {
			r.recordRejectedLogin(key.node.site, readClock()-sentAt)
		}
	}
	if !stop() {
		err = fmt.Errorf("handshake: %w", context.Cause(ctx))
	}
	if err != nil {
		c.closeSocket()
		return nil, classifyDialError(ctx, err)
	}
	return c, nil
}

// dialForRequests also offers an accepted identity to the probes, and does not wait for them to use it.
func (r *Router) dialForRequests(ctx context.Context, key poolKey, poller *eventloop.Poller) (*connection, error) {
	c, err := r.dialNode(ctx, key, poller)
	if err != nil {
		return nil, err
	}
	if !key.identity.refusesWaitingReads {
		r.identities.addIdentity(key.identity)
	}
	if err := r.confirmRoutes(ctx, c, key.node); err != nil {
		c.closeSocket()
		return nil, err
	}
	return c, nil
}

func (c *connection) startTLS(configuration *tls.Config, address string) error {
	if configuration = security.RefreshTLSConfig(configuration); configuration.ServerName == "" {
		configuration = configuration.Clone()
		configuration.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
	}
	encrypted := tls.Client(c.Conn, configuration)
	if err := encrypted.Handshake(); err != nil {
		return err
	}
	c.Conn = encrypted
	revocation.CloseWhenRevoked(encrypted, configuration.VerifyConnection)
	return nil
}

// errUnknownHighPriority is the reply of release b1d367f, at whose nodes the writes are ordinary.
const errUnknownHighPriority = protocol.Error("ERR priority is 'HIGH', expected LOW or NORMAL")

func (c *connection) runHandshake(key poolKey) error {
	var commands [][]string
	if key.identity.UserName != "" {
		commands = append(commands, []string{"AUTH", key.identity.UserName, key.identity.Password})
	}
	if key.identity.UsesRESP3 {
		commands = append(commands, []string{"HELLO", "3"})
	}
	if key.identity.IsLowPriority {
		commands = append(commands, []string{"CLIENT", "PRIORITY", "LOW"})
	} else if key.identity.IsHighPriority {
		commands = append(commands, []string{"CLIENT", "PRIORITY", "HIGH"})
	} else if key.identity.IsNormalPriority {
		commands = append(commands, []string{"CLIENT", "PRIORITY", "NORMAL"})
	}
	if key.identity.refusesWaitingReads {
		commands = append(commands, []string{"CLIENT", "NO-WAIT", "ON"})
	}
	var encoded []byte
	for _, arguments := range commands {
		encoded = protocol.AppendCommand(encoded, arguments...)
	}
	if _, err := c.Write(protocol.AppendCommand(encoded, "CLIENT", "CLOCK")); err != nil {
		return err
	}
	var reply protocol.Reply
	for range commands {
		if err := c.readResult(&reply); err != nil && !errors.Is(err, errUnknownHighPriority) {
			return fmt.Errorf("log in as user %q: %w", key.identity.UserName, err)
		}
	}
	if err := c.readResult(&reply); err != nil && !isUnknownSubcommand(err) {
		return err
	}
	c.hasClock = key.node.clock.RecordReply(&reply, readClock())
	return nil
}

// readResult converts an error reply to an error.
func (c *connection) readResult(reply *protocol.Reply) error {
	switch err := c.reader.ReadReply(reply); {
	case err != nil || reply.Kind != protocol.KindError:
		return err
	case reply.HasErrorCode("WRONGPASS", "NOAUTH", "NOPERM"), bytes.HasPrefix(reply.Data, []byte("ERR AUTH")): // The last is from a cluster without users.
		return rejectionError{protocol.Error(reply.Data)}
	default:
		return protocol.Error(reply.Data)
	}
}

// runCommand returns a reply that is valid until the next read.
func (c *connection) runCommand(arguments ...string) (reply protocol.Reply, err error) {
	if _, err = c.Write(protocol.AppendCommand(nil, arguments...)); err == nil {
		err = c.readResult(&reply)
	}
	return reply, err
}

func isUnknownSubcommand(err error) bool {
	text, _ := errors.AsType[protocol.Error](err)
	return strings.HasPrefix(string(text), "ERR unknown subcommand")
}

// decodeError takes an encoded error reply.
func decodeError(reply []byte) protocol.Error {
	text, _, _ := bytes.Cut(reply[1:], []byte("\r\n"))
	return protocol.Error(text)
}
