package devcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// Defaults for a new directory.
const (
	DefaultTopology   = "world8"
	DefaultRangeCount = 512
)

const (
	loopbackHost = "127.0.0.1"
	// Free ports are taken from below the ephemeral range, so that no outgoing connection occupies the port
	// of a node while it restarts.
	minFreePort        = 10000
	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
	maxPortAttempts    = 500
	maxMemoryLimit     = 1 << 30
)

// HasCluster reports whether Start would reuse a cluster in directory.
func HasCluster(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, manifestFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

func loadTopology(nameOrPath string, voterSites []string) (*wan.Topology, error) {
	loaded, err := wan.LoadTopology(nameOrPath)
	if err != nil || len(voterSites) == 0 {
		return loaded, err
	}
	return loaded.WithVoters(voterSites)
}

// createLayout writes the topology of a new cluster and returns its configuration.
func (m *Manifest) createLayout(options Options) (*config.File, error) {
	if _, err := os.Stat(m.getPath("data")); err == nil {
		return nil, fmt.Errorf("%s exists but %s does not; use another directory", m.getPath("data"), manifestFileName)
	}
	topology, err := loadTopology(cmp.Or(options.Topology, DefaultTopology), options.VoterSites)
	if err != nil {
		return nil, err
	}
	if options.AsymmetrySeed > 0 {
		topology.Asymmetries = topology.DrawAsymmetries(uint64(options.AsymmetrySeed))
	}
	nodesPerSite := cmp.Or(options.NodesPerSite, 1)
	if maximum := config.PortSpacing / len(topology.Sites); nodesPerSite < 1 || nodesPerSite > maximum {
		return nil, fmt.Errorf("nodes per site is %d, expected 1 to %d for %d sites", nodesPerSite, maximum, len(topology.Sites))
	}
	nodeCount := nodesPerSite * len(topology.Sites)
	if options.BasePort == 0 {
		if options.BasePort, err = FindFreeBasePort(nodeCount); err != nil {
			return nil, err
		}
	} else if maximum := 65536 - 2*config.PortSpacing - nodeCount; options.BasePort < 0 || options.BasePort > maximum {
		return nil, fmt.Errorf("base port is %d, expected 0 to %d for %d nodes", options.BasePort, maximum, nodeCount)
	}
	memorySize, err := getMemorySize()
	if err != nil {
		return nil, fmt.Errorf("get the memory size: %w", err)
	}
	// The nodes share half of the memory; the rest is for the page cache and the clients.
	memoryLimit := memorySize / 2 / uint64(nodeCount)

	file := config.NewFile()
	file.Visibility.UrgentKeys = []string{config.FreezeKeyPattern}
	file.ClusterClientPortOffset = getClusterClientPortOffset(nodeCount)
	file.DeploymentID = config.GenerateDeploymentID()
	file.RangeCount = cmp.Or(options.RangeCount, DefaultRangeCount)
	file.MemoryLimit = fmt.Sprintf("%dMiB", min(max(memoryLimit, config.MinMemoryLimit), maxMemoryLimit)>>20)
	file.Clock = config.ClockSection{Source: config.ClockSourceStated, Bound: "1ms"}
	if options.UsesTLS {
		file.CredentialsDirectory = "."
	}
	for _, site := range topology.Sites {
		file.AddSite(site, slices.Repeat([]string{loopbackHost}, nodesPerSite), config.NewPorts(options.BasePort))
	}
	file.ChooseStandbys()
	file.Keyspaces = options.Keyspaces
	return file, writeJSON(m.GetTopologyPath(), topology)
}

// getClusterClientPortOffset uses the ports below the client ports if those before the admin ports do not suffice.
func getClusterClientPortOffset(nodeCount int) int {
	if nodeCount > config.StandardClusterClientPortOffset {
		return -config.PortSpacing
	}
	return config.StandardClusterClientPortOffset
}

// reuseLayout returns the configuration of the existing cluster, or an error if an option contradicts it.
func (m *Manifest) reuseLayout(options Options) (*config.File, error) {
	file, err := config.ReadFile(m.GetConfigPath())
	if err != nil {
		return nil, err
	}
	_, basePort, err := net.SplitHostPort(m.Nodes[0].ClientAddress)
	if err != nil {
		return nil, err
	}
	var errs []error
	compare := func(name string, isSet bool, given, existing string) {
		if isSet && given != existing {
			errs = append(errs, fmt.Errorf("%s is %s, but the cluster in %s was created with %s", name, given, m.Directory, existing))
		}
	}
	compare("nodes per site", options.NodesPerSite != 0, strconv.Itoa(options.NodesPerSite), strconv.Itoa(len(file.Nodes)/max(1, len(file.Sites))))
	compare("range count", options.RangeCount != 0, strconv.Itoa(options.RangeCount), strconv.Itoa(file.RangeCount))
	compare("keyspace list", options.Keyspaces != nil, fmt.Sprint(options.Keyspaces), fmt.Sprint(file.Keyspaces))
	compare("base port", options.BasePort != 0, strconv.Itoa(options.BasePort), basePort)
	compare("TLS", options.UsesTLS && file.CredentialsDirectory == "", "on", "TLS off")
	compare("non-voter directory", options.NonVoterDirectory != "", options.NonVoterDirectory,
		filepath.Dir(cmp.Or(m.NonVoterDirectory, m.getPath("data", "none"))))
	existing, err := wan.LoadTopology(m.GetTopologyPath())
	if err != nil {
		return nil, err
	}
	if options.AsymmetrySeed > 0 {
		isDifferent := !slices.Equal(existing.DrawAsymmetries(uint64(options.AsymmetrySeed)), existing.Asymmetries)
		compare("asymmetry seed", isDifferent, strconv.Itoa(options.AsymmetrySeed), "another seed or none")
	}
	if options.Topology != "" || len(options.VoterSites) > 0 {
		given, err := loadTopology(cmp.Or(options.Topology, m.GetTopologyPath()), options.VoterSites)
		if err != nil {
			return nil, err
		}
		if len(given.Asymmetries) == 0 || options.AsymmetrySeed > 0 {
			given.Asymmetries = existing.Asymmetries
		}
		compare("topology", !reflect.DeepEqual(given, existing), cmp.Or(options.Topology, "changed by the voter sites"), "another topology or other voter sites")
	}
	return file, errors.Join(errs...)
}

// ensureMemoryLimit raises the default memory_limit of a new cluster to what its voters need, and refuses a lower one in settings.
func (m *Manifest) ensureMemoryLimit(file *config.File, configuration *config.Config, settings []string) (*config.Config, error) {
	requiredBytes := config.FindMaxMemoryRequirement(configuration.Cluster).GetBytes()
	if configuration.MemoryLimit >= requiredBytes {
		return configuration, nil
	}
	file.MemoryLimit = fmt.Sprintf("%dMiB", requiredBytes>>20)
	if err := file.ApplySettings(settings); err != nil {
		return nil, err
	}
	configuration, err := file.BuildAt(m.GetConfigPath())
	if err != nil {
		return nil, err
	}
	return configuration, configuration.CheckMemoryLimit()
}

// prepareDirectory writes everything that the nodes need, for a new or an existing cluster, except the manifest.
func (m *Manifest) prepareDirectory(options Options) (*config.Config, error) {
	prepareLayout := m.reuseLayout
	if len(m.Nodes) == 0 {
		prepareLayout = m.createLayout
	}
	file, err := prepareLayout(options)
	if err != nil {
		return nil, err
	}
	original, err := file.Build()
	if err != nil {
		return nil, err
	}
	if err := file.ApplySettings(options.Settings); err != nil {
		return nil, err
	}
	configuration, err := file.BuildAt(m.GetConfigPath())
	if err == nil && len(m.Nodes) == 0 {
		configuration, err = m.ensureMemoryLimit(file, configuration, options.Settings)
	}
	if err != nil {
		return nil, err
	}
	if len(m.Nodes) > 0 && !bytes.Equal(original.Cluster.Encode(), configuration.Cluster.Encode()) {
		return nil, fmt.Errorf("settings %q change the placement of the existing cluster in %s", options.Settings, m.Directory)
	}
	for _, node := range configuration.Cluster.Nodes {
		// A node of another cluster on one of these ports would otherwise be mistaken for ours.
		clusterClientAddress := cmp.Or(configuration.GetListenAddresses(node.Name).ClusterClient, node.ClientAddress)
		if err := checkFree(node.ClientAddress, clusterClientAddress, node.AdminAddress, node.PeerAddress); err != nil {
			return nil, fmt.Errorf("a port of node %s is not available: %w", node.Name, err)
		}
	}
	if err := m.prepareCredentials(configuration); err != nil {
		return nil, err
	}
	if err := m.describeNodes(configuration, options); err != nil {
		return nil, err
	}
	return configuration, errors.Join(
		file.Write(m.GetConfigPath()),
		writeJSON(m.getPath(faultsFileName), wan.Faults{}),
		os.MkdirAll(m.getPath("logs"), 0o755))
}

// prepareCredentials creates the certificates and users unless they exist, and lists them in the manifest.
func (m *Manifest) prepareCredentials(configuration *config.Config) error {
	directory := configuration.CredentialsDirectory
	if m.TLS = nil; directory == "" {
		return nil
	}
	if _, err := os.Stat(security.GetBundlePath(directory)); errors.Is(err, fs.ErrNotExist) {
		if err := security.CreateDirectory(directory, configuration.Cluster.Nodes); err != nil {
			return err
		}
	}
	users, err := security.ReadUsersFile(directory)
	if err != nil {
		return err
	}
	m.TLS = &TLSFiles{CredentialsDirectory: directory, BundlePath: security.GetBundlePath(directory), PasswordPaths: make(map[string]string)}
	for _, entry := range users.Entries {
		m.TLS.PasswordPaths[entry.Name] = security.GetPasswordPath(directory, entry.Name)
	}
	return nil
}

// describeNodes fills the manifest from the configuration.
func (m *Manifest) describeNodes(configuration *config.Config, options Options) error {
	runtimeDirectory, err := config.GetDefaultRuntimeDirectory(m.Directory)
	if err != nil {
		return err
	}
	if len(m.Nodes) == 0 {
		if err := os.RemoveAll(runtimeDirectory); err != nil { // Left by a deleted cluster of the same path.
			return err
		}
		if options.NonVoterDirectory != "" {
			if err = os.MkdirAll(options.NonVoterDirectory, 0o755); err == nil {
				m.NonVoterDirectory, err = os.MkdirTemp(options.NonVoterDirectory, "leasekv-")
			}
			if err != nil {
				return fmt.Errorf("create the non-voter directory: %w", err)
			}
		}
	}
	cluster := configuration.Cluster
	nodeCount := len(cluster.Nodes)
	m.FormatVersion = manifestFormatVersion
	m.LeasePeriodMs = float64(configuration.LeasePeriod) / float64(time.Millisecond)
	m.ClockBoundMs = float64(configuration.Clock.Bound) / float64(time.Millisecond)
	m.RangeCount = cluster.RangeCount
	m.Executable = options.Executable
	// Twice an equal share lets a busy node use what idle ones leave.
	processorCount := runtime.GOMAXPROCS(0)
	m.ProcessorCount = cmp.Or(options.ProcessorCount, max(2, min(processorCount, 2*processorCount/nodeCount)))
	m.Nodes = make([]Node, nodeCount)
	for index, node := range cluster.Nodes {
		site := cluster.FindSite(node.Site)
		dataParent := m.getPath("data")
		if !site.IsVoter && !slices.ContainsFunc(cluster.Keyspaces, func(keyspace topology.Keyspace) bool { return slices.Contains(keyspace.VoterSites, site.Name) }) {
			dataParent = cmp.Or(m.NonVoterDirectory, dataParent)
		}
		// Offsets are distinct, alternate in sign and reach 80% of the bound.
		offsetFraction := 0.8 * float64(index+1) / float64(nodeCount) * float64(1-index%2*2)
		m.Nodes[index] = Node{
			Name: node.Name, Site: site.Name, Region: site.Region, IsVoter: site.IsVoter,
			ClientAddress: node.ClientAddress, AdminAddress: node.AdminAddress, PeerAddress: node.PeerAddress,
			DataDirectory:    filepath.Join(dataParent, node.Name),
			RuntimeDirectory: filepath.Join(runtimeDirectory, node.Name),
			LogPath:          m.getPath("logs", node.Name+".log"),
			ClockOffsetMs:    offsetFraction * m.ClockBoundMs,
		}
	}
	return nil
}

// parseMaxFreePort returns the port below ephemeralRange ("FIRST LAST"), limited to 16383 through 32767.
func parseMaxFreePort(ephemeralRange string) int {
	const lowerLimit, upperLimit = 16383, 32767
	var firstPort int
	if _, err := fmt.Sscan(ephemeralRange, &firstPort); err != nil {
		return upperLimit
	}
	return min(max(firstPort-1, lowerLimit), upperLimit)
}

// FindFreeBasePort returns a random base port for which the ports of nodeCount nodes on loopback are free.
func FindFreeBasePort(nodeCount int) (int, error) {
	ephemeralRange, _ := os.ReadFile(ephemeralRangePath) // Absent on macOS, whose range starts at 49152.
	maxFreePort := parseMaxFreePort(string(ephemeralRange))
	var err error
	for range maxPortAttempts {
		ports := config.NewPorts(minFreePort + rand.IntN(maxFreePort-minFreePort-3*config.PortSpacing))
		var addresses []string
		for index := range nodeCount {
			for _, port := range []int{ports.Client, ports.Client + getClusterClientPortOffset(nodeCount), ports.Admin, ports.Peer} {
				addresses = append(addresses, net.JoinHostPort(loopbackHost, strconv.Itoa(port+index)))
			}
		}
		if err = reserveAddresses(addresses); err == nil {
			return ports.Client, nil
		}
	}
	return 0, fmt.Errorf("found no free ports for %d nodes from %d to %d: %w", nodeCount, minFreePort, maxFreePort, err)
}

// reservations has the addresses that FindFreeBasePort has returned. They stay free until their nodes start, so clusters
// that one process starts together could otherwise overlap.
var reservations struct {
	sync.Mutex
	addresses []string
}

func reserveAddresses(addresses []string) error {
	reservations.Lock()
	defer reservations.Unlock()
	for _, address := range addresses {
		if slices.Contains(reservations.addresses, address) {
			return fmt.Errorf("address %s is reserved for another cluster", address)
		}
	}
	if err := checkFree(addresses...); err != nil {
		return err
	}
	reservations.addresses = append(reservations.addresses, addresses...)
	return nil
}

func checkFree(addresses ...string) error {
	// A concurrent fork would keep a copy of the listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		if err := listener.Close(); err != nil {
			return err
		}
	}
	return nil
}
