// Package config reads, validates and writes cluster.toml.
//
// To add a setting, give it a field in File and in Config, a default in NewFile, and a line in File.Build.
package config

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// ClockSource selects the provider of the error bound of the wall clock.
type ClockSource string

// The values of clock.source.
const (
	ClockSourceNone   ClockSource = "none"   // The error is unbounded.
	ClockSourceStated ClockSource = "stated" // The operator guarantees Clock.Bound.
	ClockSourceChrony ClockSource = "chrony" // chronyd reports its error.
	ClockSourceKernel ClockSource = "kernel" // adjtimex reports a coarser bound.
)

// VisibilityMode selects the writes that get a scheduled visibility time.
type VisibilityMode string

// The values of visibility.mode.
const (
	VisibilityAll    VisibilityMode = "all"
	VisibilityRecent VisibilityMode = "recent" // Only writes to recently written keys.
	VisibilityNone   VisibilityMode = "none"
)

// The values of lease_transport.
const (
	LeaseTransportAuto = "auto"
	LeaseTransportTCP  = "tcp"
)

// Config is a validated cluster.toml.
type Config struct {
	// DeploymentID is zero if the file has no deployment_id. The cluster ID then stands for it.
	DeploymentID uint64
	// Cluster is the membership and placement that the file describes. A running cluster may have a later version.
	Cluster     *topology.Cluster
	LeasePeriod time.Duration
	// StandbyDelay is zero if the file has no standby_delay.
	StandbyDelay time.Duration
	LeaderSites  []string
	ShardCount   int   // Zero leaves the choice to bootstrap.
	MemoryLimit  int64 // Bytes per node.
	// ChangeHistoryLimit bounds the bytes of a node's files for readers of the change stream.
	ChangeHistoryLimit int64
	Clock              Clock
	Visibility         Visibility
	LeaseTransport     string
	UsesRegionalRelays bool
	// ClusterClientPortOffset is added to a client port to get the port for cluster clients. Zero turns that port off.
	ClusterClientPortOffset int
	// CredentialsDirectory is the directory of package security, or empty for a cluster without TLS and users.
	// Load makes it absolute.
	CredentialsDirectory string

	file            File
	listenAddresses map[string]Addresses
}

// Clock configures the wall clock. Bound is zero unless Source is ClockSourceStated.
type Clock struct {
	Source ClockSource
	Bound  time.Duration
	// ChronyAddress is the command socket of chronyd, or empty for the default.
	ChronyAddress string
	// ChronyAllowLocal accepts a chronyd whose reference is its own clock, which all other nodes must then follow.
	ChronyAllowLocal bool
	// SiteAsymmetries has, by site name, the known delay of messages from the site minus that of messages to it.
	SiteAsymmetries map[string]time.Duration
}

// FreezeKeyPattern is the element of Visibility.UrgentKeys in a new cluster.
const FreezeKeyPattern = "*:freeze"

// Visibility configures scheduled visibility.
type Visibility struct {
	Mode             VisibilityMode `json:"mode" toml:"mode" comment:"Which writes become visible at a scheduled time: all, recent or none."`
	UnscheduledKeys  []string       `json:"unscheduled_keys" toml:"unscheduled_keys" comment:"Glob patterns of keys that are never scheduled."`
	LeadCoversExpiry bool           `json:"lead_covers_expiry" toml:"lead_covers_expiry" comment:"Schedule far enough ahead to cover the expiry of a failed holder's lease."`
	// UrgentKeys is omitted if empty, because release b1d367f refuses a file with it.
	UrgentKeys []string `json:"urgent_keys,omitempty" toml:"urgent_keys,omitempty" comment:"Glob patterns of keys whose writes are admitted first."`
}

// Addresses holds the host:port of each server of a node.
type Addresses struct {
	Peer, Client, Admin string
	ClusterClient       string // Empty if Config.ClusterClientPortOffset is zero.
}

// Load reads and validates the file at path.
func Load(path string) (*Config, error) {
	file, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	built, err := file.BuildAt(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return built, nil
}

// LoadKnownKeys is Load for a tool that drives a cluster of another version: it skips the keys that it does not know.
func LoadKnownKeys(path string) (*Config, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	file := NewFile()
	if err := toml.Unmarshal(content, file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file.BuildAt(path)
}

// GetListenAddresses returns the addresses that a node of Cluster binds. They default to the advertised ones.
func (c *Config) GetListenAddresses(nodeName string) Addresses { return c.listenAddresses[nodeName] }

// GetDigest returns a hash of the settings that all nodes must share when the cluster is created.
func (c *Config) GetDigest() string {
	encoded := fmt.Appendf(c.Cluster.Encode(), "%d %s %q %t",
		c.LeasePeriod, c.Visibility.Mode, c.Visibility.UnscheduledKeys, c.Visibility.LeadCoversExpiry)
	if c.ShardCount != 0 { // An earlier release has no such key, and must compute the same digest.
		encoded = fmt.Append(encoded, c.ShardCount)
	}
	if len(c.Visibility.UrgentKeys) > 0 {
		encoded = fmt.Appendf(encoded, " %q", c.Visibility.UrgentKeys)
	}
	if len(c.LeaderSites) > 0 {
		encoded = fmt.Appendf(encoded, " leaders %q", c.LeaderSites)
	}
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:8])
}
