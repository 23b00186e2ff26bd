package config

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// File is cluster.toml as written, before validation.
type File struct {
	DeploymentID            string             `toml:"deployment_id,omitempty" comment:"Random. Nodes and commands with different values refuse each other. Do not edit it or copy it to another cluster."`
	BootstrapBefore         time.Time          `toml:"bootstrap_before,omitempty" comment:"leasekv bootstrap refuses after this time, so that emptied nodes never become a second cluster."`
	RangeCount              int                `toml:"range_count" comment:"A power of two, at most 16384. Fixed when the cluster is created."`
	ShardCount              int                `toml:"shard_count,omitempty" comment:"Engines per node, each of which can use one CPU. Equal on all nodes. By default, bootstrap chooses it."`
	CopiesPerSite           int                `toml:"copies_per_site" comment:"How many nodes of each site hold each range."`
	SeparatesCopyHosts      bool               `toml:"separate_copy_hosts,omitempty" comment:"The copies of a range in a site start on different hosts. Fixed when the cluster is created."`
	LeasePeriod             string             `toml:"lease_period" comment:"After a failure, writes resume within this period plus the clock bound."`
	StandbyDelay            string             `toml:"standby_delay,omitempty" comment:"A standby replaces a voter site that is silent for this long."`
	LeaderSites             []string           `toml:"leader_sites,omitempty" comment:"Voter sites that lead all ranges while they are healthy. leasekv advise proposes them."`
	MemoryLimit             string             `toml:"memory_limit" comment:"Memory per node."`
	ChangeHistoryLimit      string             `toml:"change_history_limit,omitempty"`
	LeaseTransport          string             `toml:"lease_transport"`
	UsesRegionalRelays      bool               `toml:"regional_relays,omitempty"`
	ClusterClientPortOffset int                `toml:"cluster_client_port_offset" comment:"The slot map sends cluster clients to each client port plus this. 0 turns that port off."`
	CredentialsDirectory    string             `toml:"credentials_dir" comment:"Directory of the certificates and users, relative to this file. Empty turns TLS and authentication off."`
	Clock                   ClockSection       `toml:"clock"`
	Visibility              Visibility         `toml:"visibility"`
	Sites                   []SiteEntry        `toml:"sites"`
	Nodes                   []NodeEntry        `toml:"nodes"`
	Keyspaces               []KeyspaceEntry    `toml:"keyspaces,omitempty"`
	Membership              *MembershipSection `toml:"membership,omitempty" comment:"Written by the node and site commands. Do not edit."`
}

// ClockSection is the [clock] table.
type ClockSection struct {
	Source           ClockSource       `toml:"source" comment:"chrony, kernel, none, or stated together with a maximum wall-clock error such as bound = '1ms'."`
	Bound            string            `toml:"bound,omitempty"`
	ChronyAddress    string            `toml:"chrony_addr,omitempty"`
	ChronyAllowLocal bool              `toml:"chrony_allow_local,omitempty"`
	Asymmetries      map[string]string `toml:"asymmetry,omitempty"`
}

// SiteEntry is one [[sites]] table.
type SiteEntry struct {
	Name    string `toml:"name"`
	Region  string `toml:"region"`
	IsVoter bool   `toml:"voter"`
	// These are omitted if unset, because release b1d367f refuses a file with them.
	IsStandby    bool   `toml:"standby,omitempty"`
	ReplacedSite string `toml:"replaces,omitempty"`
}

// NodeEntry is one [[nodes]] table. Each listen address defaults to the advertised address.
type NodeEntry struct {
	ID                   topology.NodeID `toml:"id"`
	Name                 string          `toml:"name"`
	Site                 string          `toml:"site"`
	PeerAddress          string          `toml:"peer_addr"`
	ClientAddress        string          `toml:"client_addr"`
	AdminAddress         string          `toml:"admin_addr"`
	PeerListenAddress    string          `toml:"peer_listen_addr,omitempty"`
	ClientListenAddress  string          `toml:"client_listen_addr,omitempty"`
	AdminListenAddress   string          `toml:"admin_listen_addr,omitempty"`
	ClusterClientAddress string          `toml:"cluster_client_addr,omitempty"`
}

// Ports holds the ports of the first node on a host. Further nodes on that host take the following ports.
type Ports struct {
	Client, Admin, Peer int
}

// PortSpacing is the distance from a client port to the admin port, and from that to the peer port.
const PortSpacing = 1000

// StandardClusterClientPortOffset is the cluster_client_port_offset of a new cluster. NewFile leaves the setting zero,
// because a file without it may belong to a cluster whose firewalls block that port.
const StandardClusterClientPortOffset = PortSpacing / 2

// NewPorts returns the standard layout for the client port basePort.
func NewPorts(basePort int) Ports {
	return Ports{Client: basePort, Admin: basePort + PortSpacing, Peer: basePort + 2*PortSpacing}
}

// NewFile returns the default settings, with no sites or nodes.
func NewFile() *File {
	return &File{
		RangeCount:     4096,
		CopiesPerSite:  1,
		LeasePeriod:    "2s",
		MemoryLimit:    "2GiB",
		LeaseTransport: LeaseTransportAuto,
		Clock:          ClockSection{Source: ClockSourceNone},
		Visibility:     Visibility{Mode: VisibilityAll},
	}
}

// GenerateDeploymentID returns the deployment_id of a new cluster.
func GenerateDeploymentID() string { return topology.FormatID(max(rand.Uint64(), 1)) }

// ReadFile parses the file at path over the defaults. It refuses unknown keys; Build checks the values.
func ReadFile(path string) (*File, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	file := NewFile()
	if err := file.decode(content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// decode overwrites the settings that content names. Its errors quote the line, for the key and the value.
func (f *File) decode(content []byte) error {
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(f)
	if missing, isMissing := errors.AsType[*toml.StrictMissingError](err); isMissing {
		first := &missing.Errors[0]
		return fmt.Errorf("%s: unknown key %q", quoteLine(content, first), strings.Join(first.Key(), "."))
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		return fmt.Errorf("%s: %w", quoteLine(content, invalid), err)
	}
	return err
}

// passwordLinePattern matches the line of a password file, a URL with credentials, and the assignment of a password.
var passwordLinePattern = regexp.MustCompile(`(?i)^[^=\[]*=*$|@|pass|secret`)

func quoteLine(content []byte, err *toml.DecodeError) string {
	lineNumber, _ := err.Position()
	lines := bytes.Split(content, []byte("\n"))
	line := bytes.TrimSpace(lines[min(max(lineNumber, 1), len(lines))-1])
	if passwordLinePattern.Match(line) {
		return fmt.Sprint("line ", lineNumber)
	}
	return fmt.Sprintf("line %d (%.120s)", lineNumber, bytes.ReplaceAll(line, []byte("\r"), []byte(`\r`)))
}

// ApplySettings applies assignments such as "visibility.mode=all". A value that is not valid TOML is a string.
func (f *File) ApplySettings(assignments []string) error {
	for _, assignment := range assignments {
		key, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue {
			return fmt.Errorf("setting %q is not of the form KEY=VALUE", assignment)
		}
		if toml.Unmarshal([]byte("value = "+value), new(map[string]any)) != nil {
			value = strconv.Quote(value)
		}
		if err := f.decode([]byte(key + " = " + value)); err != nil {
			return fmt.Errorf("setting %q: %w", assignment, err)
		}
	}
	return nil
}

// FormatNodeName returns the default name of a node, such as london-0.
func FormatNodeName(site string, index int) string { return fmt.Sprintf("%s-%d", site, index) }

// AddSite appends a site with one node for each element of hosts.
func (f *File) AddSite(site topology.Site, hosts []string, ports Ports) {
	f.Sites = append(f.Sites, SiteEntry(site))
	for index, host := range hosts {
		portOffset, lastID := 0, topology.NodeID(0)
		for _, node := range f.Nodes {
			lastID = max(lastID, node.ID)
			if strings.HasPrefix(node.PeerAddress, net.JoinHostPort(host, "")) {
				portOffset++
			}
		}
		formatAddress := func(port int) string { return net.JoinHostPort(host, strconv.Itoa(port+portOffset)) }
		f.Nodes = append(f.Nodes, NodeEntry{
			ID:            lastID + 1,
			Name:          FormatNodeName(site.Name, index),
			Site:          site.Name,
			PeerAddress:   formatAddress(ports.Peer),
			ClientAddress: formatAddress(ports.Client),
			AdminAddress:  formatAddress(ports.Admin),
		})
	}
}

// ChooseStandbys marks the default standby sites, unless the file has any.
func (f *File) ChooseStandbys() {
	if slices.ContainsFunc(f.Sites, func(site SiteEntry) bool { return site.IsStandby }) {
		return
	}
	names := topology.SelectStandbySites(f.listSites(), f.listNodes())
	for index, site := range f.Sites {
		f.Sites[index].IsStandby = slices.Contains(names, site.Name)
	}
}

// Write stores the file at path, with a comment on each setting.
func (f *File) Write(path string) error {
	content, err := toml.Marshal(f)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return disk.ReplaceFile(disk.OS{}, path, content, 0o644)
}
