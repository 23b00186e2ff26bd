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
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/base/revocation"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/resp"
)

const (
	maxSessionCount = 16384
	// maxTotalMemory is the size in bytes of all unanswered commands and unsent replies above which each session is
	// limited to minSessionMemory.
	maxTotalMemory = 512 << 20
	dialTimeout    = 2 * time.Second
)

// Options configures a Proxy. A duration of zero selects its default.
type Options struct {
	// Cluster gives the first routes. The nodes supply later ones.
	Cluster *topology.Cluster
	Site    string
	// FallbackSites, if not nil, replaces the nearest sites as those that answer when Site cannot.
	FallbackSites []string
	// GetTLSConfig returns a new configuration for each connection to a node. It is nil for a cluster without TLS and users.
	GetTLSConfig func() (*tls.Config, error)
	// ListenerTLSConfig, if not nil, makes every client use TLS.
	ListenerTLSConfig *tls.Config
	// HedgeDelay is the age at which a read is also sent to another copy in the site. It defaults to 1 ms.
	HedgeDelay time.Duration
	// FallbackDelay is the same for any other node, and the timeout of a health check in the site. It defaults to 250 ms.
	FallbackDelay time.Duration
	// AnswerTimeout is how long a node may leave a command unanswered. It defaults to 4 s, which the nodes promise.
	AnswerTimeout time.Duration
}

// Proxy serves the clients of one listener.
type Proxy struct {
	options      Options
	router       *router
	budget       hedgeBudget
	memorySize   atomic.Int64
	inputMonitor resp.InputMonitor
	// startedAt is zero on the clock of CLIENT DEADLINE.
	startedAt time.Time
}

// New validates options. It opens no connection.
func New(options Options) (*Proxy, error) {
	options.HedgeDelay = cmp.Or(options.HedgeDelay, time.Millisecond)
	options.FallbackDelay = cmp.Or(options.FallbackDelay, 250*time.Millisecond)
	options.AnswerTimeout = cmp.Or(options.AnswerTimeout, protocol.AnswerTimeout)
	for _, name := range append([]string{options.Site}, options.FallbackSites...) {
		if len(options.Cluster.HolderIntervals[name]) == 0 {
			return nil, fmt.Errorf("site %q is not in the cluster, expected a name such as %q", name, options.Cluster.Sites[0].Name)
		}
	}
	p := &Proxy{options: options, startedAt: time.Now()}
	p.router = newRouter(&p.options)
	return p, nil
}

// Serve accepts clients from a TCP listener until ctx ends. It then closes listener, answers the commands that it has read, and returns nil.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) error {
	defer p.router.closeIdleLinks()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	group.Go(func() { p.router.monitorNodes(ctx) })
	group.Go(func() { p.inputMonitor.SampleSockets(ctx) })
	if p.options.FallbackSites == nil {
		group.Go(func() { p.router.maintainFallbackSites(ctx) })
	}
	var sessionCount atomic.Int32
	for id := int64(1); ; id++ {
		client, err := listener.Accept()
		switch {
		case err == nil:
			group.Go(func() {
				defer sessionCount.Add(-1)
				newSession(p, client, id).serve(ctx, sessionCount.Add(1) <= maxSessionCount)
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

func (o *Options) dialNode(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if connection = wrapSocket(connection, nil); o.GetTLSConfig == nil {
		return connection, nil
	}
	configuration, err := o.GetTLSConfig()
	if err == nil {
		configuration.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
		encrypted := tls.Client(connection, configuration)
		if err = encrypted.HandshakeContext(ctx); err == nil {
			revocation.CloseWhenRevoked(encrypted, configuration.VerifyConnection)
			return encrypted, nil
		}
	}
	_ = connection.Close()
	return nil, err
}
