// Package devcluster runs a cluster of local processes with emulated WAN delay, and injects faults into it.
//
// All state is in the cluster's directory, so any process can inject faults:
//
//	cluster.json     the manifest
//	cluster.toml     the configuration of the nodes
//	topology.json    the emulated round-trip times
//	faults.json      the faults in force, which a node reads when it starts
//	data/NODE        the data directory of a node
//	logs/NODE.log    its output
//	locks/           see lock.go
//
// With TLS it is also the credentials directory of package security.
package devcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

const (
	manifestFormatVersion = 1
	manifestFileName      = "cluster.json"
	configFileName        = "cluster.toml"
	topologyFileName      = "topology.json"
	faultsFileName        = "faults.json"
)

// Manifest is cluster.json. A value is a snapshot: its fault methods act on the current file and do not
// modify the receiver, so they are safe for concurrent use. Call LoadManifest again for new process IDs.
type Manifest struct {
	// Directory is the absolute path of the directory that contains the file.
	Directory string `json:"-"`

	FormatVersion int     `json:"format_version"`
	LeasePeriodMs float64 `json:"lease_period_ms"`
	ClockBoundMs  float64 `json:"clock_bound_ms"`
	RangeCount    int     `json:"range_count"`
	Nodes         []Node  `json:"nodes"`

	IsBootstrapped    bool   `json:"bootstrapped"`
	Executable        string `json:"executable"`
	ProcessorCount    int    `json:"gomaxprocs"`
	NonVoterDirectory string `json:"non_voter_dir,omitempty"` // Parent of the non-voters' data directories.
	// TLS is nil for a cluster without TLS and users.
	TLS *TLSFiles `json:"tls,omitempty"`
}

// TLSFiles holds the absolute paths of the credentials.
type TLSFiles struct {
	CredentialsDirectory string            `json:"credentials_dir"`
	BundlePath           string            `json:"ca_file"`
	PasswordPaths        map[string]string `json:"password_files"` // By user name.
}

// Node is one process of the cluster.
type Node struct {
	Name          string `json:"name"`
	Site          string `json:"site"`
	Region        string `json:"region"`
	IsVoter       bool   `json:"voter"`
	ClientAddress string `json:"client_addr"`
	AdminAddress  string `json:"admin_addr"`
	PeerAddress   string `json:"peer_addr"`
	// PID is that of the most recent process, which may have exited.
	PID              int     `json:"pid"`
	IsPaused         bool    `json:"paused"`
	DataDirectory    string  `json:"data_dir"`
	RuntimeDirectory string  `json:"runtime_dir"`
	LogPath          string  `json:"log_file"`
	ClockOffsetMs    float64 `json:"clock_offset_ms"`
}

// LoadManifest reads cluster.json from directory.
func LoadManifest(directory string) (*Manifest, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{Directory: directory}
	if err := readJSON(manifest.getPath(manifestFileName), manifest); err != nil {
		return nil, fmt.Errorf("%s is not the directory of a dev cluster: %w", directory, err)
	}
	if manifest.FormatVersion != manifestFormatVersion || len(manifest.Nodes) == 0 {
		return nil, fmt.Errorf("%s has format_version %d and %d nodes, expected version %d and at least 1 node",
			manifest.getPath(manifestFileName), manifest.FormatVersion, len(manifest.Nodes), manifestFormatVersion)
	}
	return manifest, nil
}

// GetConfigPath returns the path of cluster.toml.
func (m *Manifest) GetConfigPath() string { return m.getPath(configFileName) }

// GetTopologyPath returns the path of the topology file, for wan.LoadTopology.
func (m *Manifest) GetTopologyPath() string { return m.getPath(topologyFileName) }

// LoadClientAccess returns the TLS configuration and password of a user, such as security.ApplicationUserName.
// The result is the zero value for a cluster without TLS.
func (m *Manifest) LoadClientAccess(userName string) (security.ClientAccess, error) {
	if m.TLS == nil {
		return security.ClientAccess{}, nil
	}
	return security.LoadClientAccess(m.TLS.CredentialsDirectory, userName)
}

// NewAdminClient returns a client for the admin port of node. It has the node's certificate, with which it can heal a partition.
func (m *Manifest) NewAdminClient(node *Node) (*admin.Client, error) {
	access, err := m.LoadClientAccess(security.AdminUserName)
	if err != nil {
		return nil, err
	}
	if m.TLS != nil {
		nodeAccess, err := security.LoadNodeAccess(m.TLS.CredentialsDirectory, node.Name)
		if err != nil {
			return nil, err
		}
		access.TLSConfig = nodeAccess.TLSConfig
	}
	return admin.NewUserClient(access, node.AdminAddress), nil
}

// GetNodeStatus returns the /status of node.
func (m *Manifest) GetNodeStatus(ctx context.Context, node *Node) (admin.Status, error) {
	client, err := m.NewAdminClient(node)
	if err != nil {
		return admin.Status{}, err
	}
	return client.GetStatus(ctx)
}

// FindNode returns the element of Nodes with the given name.
func (m *Manifest) FindNode(name string) (*Node, error) {
	for index := range m.Nodes {
		if m.Nodes[index].Name == name {
			return &m.Nodes[index], nil
		}
	}
	return nil, fmt.Errorf("node %q is not in %s, expected a name such as %q", name, m.getPath(manifestFileName), m.Nodes[0].Name)
}

func (m *Manifest) getPath(elements ...string) string {
	return filepath.Join(m.Directory, filepath.Join(elements...))
}

func (m *Manifest) writeFile() error { return writeJSON(m.getPath(manifestFileName), m) }

func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeJSON replaces the file atomically, because readers take no lock.
func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return disk.ReplaceFile(disk.OS{}, path, append(content, '\n'), 0o644)
}
