package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/protocol"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

var (
	// ErrRefused means that a command had no effect, and never will.
	ErrRefused = routing.ErrRefused
	// ErrUncertain means that a write may have taken effect, or may yet, but at most once, and not after any write of its
	// keys that starts after this error.
	ErrUncertain = routing.ErrUncertain
	// ErrConflict accompanies ErrRefused if a key of [Client.RunWatchedTransaction] was written.
	ErrConflict = errors.New("a watched key was written")
	// ErrClosed is the cause of a call that [Client.Close] has ended.
	ErrClosed = routing.ErrClosed
)

// ServerError is the text of a node's error reply, starting with its code, such as NOPERM or OOM.
type ServerError = protocol.Error

const (
	defaultUserName = "app"
	// maxWarmUpDuration is how long Connect waits for the connections to a silent node.
	maxWarmUpDuration = 250 * time.Millisecond
)

// Options say which cluster to use. Set ConfigPath or Addresses.
type Options struct {
	// ConfigPath is the path of cluster.toml. Its credentials directory supplies the defaults of TLSConfig and Password.
	ConfigPath string
	// Addresses are the client ports of a few nodes, as HOST:PORT. The client learns the others from them.
	Addresses []string
	// Site is the home site. The default is the nearest one.
	Site string
	// TLSConfig is nil for a cluster without TLS. Otherwise use [LoadTLSConfig]. Its VerifyConnection is called again
	// each second, and an error closes the connection.
	TLSConfig *tls.Config
	// UserName is "app" by default, in a cluster with users.
	UserName, Password string
	// ResendsAllWrites gives even a plain SET or MSET a deduplication record, so that the failure of a node does not end it with
	// ErrUncertain. It is off because the leader then reads before each such write, and every node applies two records in place of one
	// (journal/deduplication-records.md). Turn it on in a program that writes little and does not repeat failed writes.
	ResendsAllWrites bool
	// IsHighPriority makes every write urgent: in an overload it is admitted first, up to about 500 small writes a second at
	// each leader. Use it in a second Client, for the few writes that must not wait. The nodes must support CLIENT PRIORITY HIGH.
	IsHighPriority bool
	// IsLowPriority selects bulk mode: writes use only the capacity that others leave, and wait for it instead of being refused.
	// Use it in a second Client, with RunPipeline, for loads and mass freezes. A write then has a minute by default.
	IsLowPriority bool
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	site             string
	configuration    *config.Config // Nil without Options.ConfigPath.
	identity         routing.Identity
	access           security.ClientAccess // Its TLSConfig is nil without TLS.
	router           *routing.Router
	reader           *routing.Reader
	writer           *routing.Writer
	resendsAllWrites bool
	// requiresOnce is set once a node has said that the user has require_once.
	requiresOnce  atomic.Bool
	recordSupport recordSupport
	sessions      sessionPool
	refusalDelay  refusalDelay
	readCalls     sync.Pool // Of *readCall.
	specsByName   sync.Map  // Of commandSpec.
}

// Connect returns a Client once a node has accepted its user. ctx limits only the call. The caller must close the Client.
func Connect(ctx context.Context, options Options) (*Client, error) {
	if (options.ConfigPath == "") == (len(options.Addresses) == 0) {
		return nil, errors.New("expected exactly one of Options.ConfigPath and Options.Addresses")
	}
	if options.IsHighPriority && options.IsLowPriority {
		return nil, errors.New("expected at most one of Options.IsHighPriority and Options.IsLowPriority")
	}
	c := &Client{site: options.Site, resendsAllWrites: options.ResendsAllWrites}
	c.readCalls.New = func() any { return newReadCall() }
	routerOptions := routing.Options{Addresses: slices.Clone(options.Addresses), Site: options.Site}
	var credentialsDirectory string
	var err error
	if options.ConfigPath != "" {
		if c.configuration, err = config.LoadKnownKeys(options.ConfigPath); err != nil {
			return nil, err
		}
		routerOptions.Cluster, credentialsDirectory = c.configuration.Cluster, c.configuration.CredentialsDirectory
	}
	if err := c.loadCredentials(options, credentialsDirectory); err != nil {
		return nil, err
	}
	c.identity.IsHighPriority, c.identity.IsLowPriority = options.IsHighPriority, options.IsLowPriority
	routerOptions.TLSConfig, routerOptions.GetProbeIdentity = c.access.TLSConfig, func() routing.Identity { return c.identity }
	if c.router, err = routing.Connect(ctx, routerOptions); err != nil {
		return nil, err
	}
	if c.reader, err = routing.NewReader(c.router); err != nil {
		c.router.Close()
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, maxWarmUpDuration)
	defer cancel()
	c.reader.OpenConnections(ctx, c.identity)
	var writerOptions routing.WriterOptions
	if options.IsLowPriority {
		writerOptions.AttemptLifetime = routing.BulkAttemptLifetime
	}
	c.writer = routing.NewWriter(c.router, writerOptions)
	return c, nil
}

// LoadTLSConfig returns a configuration that trusts the ca.crt in directory. It refuses the certificates that the ca.crl
// there revokes. A Client follows later changes of both files.
func LoadTLSConfig(directory string) (*tls.Config, error) {
	return security.LoadClientTLSConfig(directory)
}

// loadCredentials takes from directory, unless it is empty, what options lack.
func (c *Client) loadCredentials(options Options, directory string) (err error) {
	c.access = security.ClientAccess{TLSConfig: options.TLSConfig, UserName: cmp.Or(options.UserName, defaultUserName), Password: options.Password}
	switch {
	case directory != "" && options.Password == "":
		c.access, err = security.LoadClientAccess(directory, c.access.UserName)
		c.access.TLSConfig = cmp.Or(options.TLSConfig, c.access.TLSConfig)
	case options.TLSConfig != nil:
	case directory != "":
		c.access.TLSConfig, err = security.LoadClientTLSConfig(directory)
	case options.UserName != "" || options.Password != "":
		err = errors.New("a user or password is set without TLS, expected Options.TLSConfig: only a cluster with TLS has users")
	default:
		c.access.UserName = ""
	}
	c.identity = routing.Identity{UserName: c.access.UserName, Password: c.access.Password}
	return err
}

// Close ends the calls in progress as if their contexts were canceled, and closes the connections.
func (c *Client) Close() {
	c.reader.Close()
	c.writer.Close()
	c.router.Close()
}

// Statistics count from the creation of a Client.
type Statistics struct {
	ReadCount int64
	// HedgeCount is the number of times that an unanswered read was also sent to another node.
	HedgeCount int64
	// FallbackCount is the number of reads that another site than the home site has answered.
	FallbackCount int64
}

// GetStatistics returns the current counts.
func (c *Client) GetStatistics() Statistics { return Statistics(c.reader.GetStatistics()) }

func newRefusal(cause error) error { return fmt.Errorf("%w: %w", ErrRefused, cause) }
