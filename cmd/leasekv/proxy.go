package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"runtime"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/redis/proxy"
	"github.com/leasekv/leasekv/internal/redis/routing"
)

// defaultProxyThreadCount serves 25,000 checks a second (journal/proxy-routing.md).
const defaultProxyThreadCount = 4

// proxyBallastSize is the least garbage between two collections. Each delays reads for milliseconds, and the proxy's
// small heap would need several a second (journal/proxy-event-loops.md). The ballast itself is never resident.
const proxyBallastSize = 64 << 20

type proxyCommand struct {
	ConfigPath      string        `name:"config" default:"cluster.toml" help:"Configuration of the cluster. Of the credentials, only ca.crt and ca.crl are needed."`
	Site            string        `required:"" placeholder:"SITE" help:"Site whose nodes answer."`
	ListenAddress   string        `name:"listen" default:"127.0.0.1:6379" placeholder:"ADDRESS" help:"[HOST]:PORT for the application (default: ${default})."`
	FallbackSites   []string      `name:"fallback" xor:"fallback" placeholder:"SITE" help:"Sites that answer when --site cannot, in order (default: the two nearest)."`
	HasNoFallback   bool          `name:"no-fallback" xor:"fallback" help:"Never connect to another site."`
	HedgeDelay      time.Duration `placeholder:"DURATION" help:"Age at which a read is also sent to the site's other copy (default: twice the usual latency)."`
	ThreadCount     int           `name:"threads" placeholder:"N" help:"CPUs to use (default: up to 4). One uses the least CPU time for each command."`
	CertificatePath string        `name:"tls-cert" and:"tls" placeholder:"FILE" help:"Certificate with which to serve TLS on --listen."`
	KeyPath         string        `name:"tls-key" and:"tls" placeholder:"FILE" help:"Key of --tls-cert."`
	IsInsecure      bool          `name:"insecure" help:"Allow a --listen address other than loopback without TLS or without users."`
}

func (c *proxyCommand) Run(ctx context.Context, output io.Writer) error {
	options, err := c.buildOptions()
	if err != nil {
		return err
	}
	server, err := proxy.New(options)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	if isSecured := c.CertificatePath != "" && options.TLSConfig != nil; !isSecured && !c.IsInsecure && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return fmt.Errorf("--listen %q is not loopback, which needs --tls-cert and a cluster with users; pass --insecure on a trusted network", c.ListenAddress)
	}
	runtime.GOMAXPROCS(cmp.Or(c.ThreadCount, min(runtime.GOMAXPROCS(0), defaultProxyThreadCount)))
	defer runtime.KeepAlive(make([]byte, proxyBallastSize))
	fmt.Fprintf(output, "ready: site %s at %s\n", c.Site, listener.Addr())
	return server.Serve(ctx, listener)
}

// loadCertificate reads the files at each handshake, so a renewal needs no restart.
func (c *proxyCommand) loadCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(c.CertificatePath, c.KeyPath)
	return &certificate, err
}

func (c *proxyCommand) buildOptions() (options proxy.Options, err error) {
	if c.HedgeDelay < 0 || c.HedgeDelay > time.Second {
		return options, fmt.Errorf("--hedge-delay is %v, expected a duration from 0 to 1s", c.HedgeDelay)
	}
	if c.ThreadCount < 0 || c.ThreadCount > runtime.NumCPU() {
		return options, fmt.Errorf("--threads is %d, expected 1 to %d, the number of CPUs", c.ThreadCount, runtime.NumCPU())
	}
	configuration, err := config.Load(c.ConfigPath)
	if err != nil {
		return options, err
	}
	options.Options = routing.Options{Cluster: configuration.Cluster, Site: c.Site, FallbackSites: c.FallbackSites, HedgeDelay: c.HedgeDelay}
	if c.CertificatePath != "" {
		if _, err := c.loadCertificate(nil); err != nil {
			return options, fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
		options.ListenerTLSConfig = &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: c.loadCertificate}
	}
	if c.HasNoFallback {
		options.FallbackSites = []string{}
	}
	if directory := configuration.CredentialsDirectory; directory != "" {
		options.TLSConfig, err = security.LoadClientTLSConfig(directory)
	}
	return options, err
}
