// Package proxy presents a site as one standalone Redis server. It routes by the slot map, sends a late read to a
// second node, and uses another site when its own cannot answer. It never repeats a write that may have run.
//
// It holds no secret and decides no permission: each command runs on a connection with its client's own credentials.
package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/eventloop"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

const (
	maxSessionCount = 16384
	// maxTotalMemory is the size in bytes of all unanswered commands and unsent replies above which each session is
	// limited to minSessionMemory.
	maxTotalMemory = 512 << 20
)

// Options configures a Proxy. A duration of zero selects its default.
type Options struct {
	routing.Options
	// ListenerTLSConfig, if not nil, makes every client use TLS.
	ListenerTLSConfig *tls.Config
	// AnswerTimeout is how long a node may leave a command unanswered. It defaults to 4 s, which the nodes promise.
	AnswerTimeout time.Duration
}

// Proxy serves the clients of one listener.
type Proxy struct {
	options      Options
	router       *routing.Router
	reader       *routing.Reader
	poller       *eventloop.Poller // Of the clients' sockets and the read links.
	linkPools    sync.Map          // From *routing.Node to *linkPool.
	memorySize   atomic.Int64
	sessionCount atomic.Int32
	scripts      command.ScriptRegistry
	inputMonitor resp.InputMonitor
	// startedAt is zero on the clock of CLIENT DEADLINE.
	startedAt time.Time
}

// New starts the health checks of the nodes, which run until Serve returns.
func New(options Options) (*Proxy, error) {
	options.AnswerTimeout, options.Logger = cmp.Or(options.AnswerTimeout, protocol.AnswerTimeout), slog.Default()
	router, err := routing.StartRouter(options.Options)
	if err != nil {
		return nil, err
	}
	p := &Proxy{options: options, router: router, startedAt: time.Now()}
	if p.poller, err = eventloop.NewPoller(); err != nil {
		router.Close()
		return nil, err
	}
	if p.reader, err = routing.NewReaderOnLoops(router, p.poller); err != nil {
		p.poller.Close()
		router.Close()
		return nil, err
	}
	p.inputMonitor.AwaitReaders = p.poller.AwaitDispatch
	return p, nil
}

func (p *Proxy) acceptSocket(listener net.Listener) (*eventloop.Socket, error) {
	connection, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	return p.poller.AdoptConnection(connection.(*net.TCPConn))
}

func (p *Proxy) closeNodeConnections() {
	p.reader.Close()
	p.router.Close()
	for _, pool := range p.linkPools.Range {
		pool.(*linkPool).closeIdleLinks()
	}
}

// Serve accepts clients from a TCP listener until ctx ends. It then closes listener, answers the commands that it has read, and returns nil.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) error {
	defer p.poller.Close()
	defer p.closeNodeConnections()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	group.Go(func() { p.inputMonitor.SampleSockets(ctx) })
	for id := int64(1); ; id++ {
		client, err := p.acceptSocket(listener)
		switch {
		case err == nil:
			group.Go(func() {
				defer p.sessionCount.Add(-1)
				newSession(p, client, id).serve(ctx, p.sessionCount.Add(1) <= maxSessionCount)
			})
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // The usual cause is a lack of file descriptors, which ends when clients disconnect.
			slog.Warn("cannot accept a client connection", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}
