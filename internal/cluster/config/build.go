package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// MinMemoryLimit is the smallest accepted memory_limit, in bytes.
const MinMemoryLimit = 64 << 20

// The limits of lease_period.
const (
	MinLeasePeriod = 100 * time.Millisecond
	MaxLeasePeriod = time.Minute
)

// The default and the limits of standby_delay.
const (
	DefaultStandbyDelay = 5 * time.Minute
	MinStandbyDelay     = time.Second
	MaxStandbyDelay     = 7 * 24 * time.Hour
)

// Build validates the file. The error names every invalid setting.
func (f *File) Build() (*Config, error) {
	var check validator
	built := &Config{
		DeploymentID:       check.parseID("deployment_id", f.DeploymentID),
		LeasePeriod:        check.parseSharedSettings(f),
		MemoryLimit:        check.parseByteSize("memory_limit", f.MemoryLimit, MinMemoryLimit),
		LeaseTransport:     checkChoice(&check, "lease_transport", f.LeaseTransport, LeaseTransportAuto, LeaseTransportTCP),
		UsesRegionalRelays: f.UsesRegionalRelays,
		Clock: Clock{
			Source:           checkChoice(&check, "clock.source", f.Clock.Source, ClockSourceNone, ClockSourceStated, ClockSourceChrony, ClockSourceKernel),
			ChronyAddress:    f.Clock.ChronyAddress,
			ChronyAllowLocal: f.Clock.ChronyAllowLocal,
			SiteAsymmetries:  check.parseAsymmetries(f),
		},
		LeaderSites:             check.parseLeaderSites(f),
		ShardCount:              f.ShardCount,
		Visibility:              f.Visibility,
		ClusterClientPortOffset: f.ClusterClientPortOffset,
		CredentialsDirectory:    f.CredentialsDirectory,
		file:                    *f,
	}
	built.ChangeHistoryLimit = check.parseByteSize("change_history_limit", cmp.Or(f.ChangeHistoryLimit, "8GiB"), 0)
	if f.StandbyDelay != "" {
		built.StandbyDelay = check.parseStandbyDelay(f)
	}
	if f.ShardCount < 0 || f.ShardCount > topology.MaxShardCount {
		check.rejectValue("shard_count", strconv.Itoa(f.ShardCount), fmt.Sprintf("1 to %d, or 0 for the default", topology.MaxShardCount))
	}
	if f.Clock.Source == ClockSourceStated {
		built.Clock.Bound = check.parseDuration("clock.bound", f.Clock.Bound, time.Microsecond, time.Second)
	}
	built.listenAddresses = check.parseAddresses(f.Nodes, f.ClusterClientPortOffset)
	var err error
	built.Cluster, err = f.buildCluster()
	if err == nil && f.Membership == nil { // A later membership may have taken the voter role from a leader site.
		err = built.Cluster.CheckLeaderSites(built.LeaderSites)
	}
	if err := errors.Join(append(check.errors, err)...); err != nil {
		return nil, err
	}
	return built, nil
}

// BuildAt is Build for a file at path: it makes Config.CredentialsDirectory absolute.
func (f *File) BuildAt(path string) (*Config, error) {
	built, err := f.Build()
	if err == nil && built.CredentialsDirectory != "" && !filepath.IsAbs(built.CredentialsDirectory) {
		built.CredentialsDirectory, err = filepath.Abs(filepath.Join(filepath.Dir(path), built.CredentialsDirectory))
	}
	return built, err
}

// ApplySharedSetting returns period and visibility after an assignment to one of their keys.
func ApplySharedSetting(assignment string, period time.Duration, visibility Visibility) (time.Duration, Visibility, error) {
	// The decoder reuses the arrays.
	visibility.UnscheduledKeys, visibility.UrgentKeys = slices.Clone(visibility.UnscheduledKeys), slices.Clone(visibility.UrgentKeys)
	file := File{LeasePeriod: period.String(), Visibility: visibility}
	check := validator{errors: []error{file.ApplySettings([]string{assignment})}}
	period = check.parseSharedSettings(&file)
	return period, file.Visibility, errors.Join(check.errors...)
}

// ParseStandbyDelayAssignment returns the value of an assignment to standby_delay.
func ParseStandbyDelayAssignment(assignment string) (time.Duration, error) {
	var file File
	check := validator{errors: []error{file.ApplySettings([]string{assignment})}}
	delay := check.parseStandbyDelay(&file)
	return delay, errors.Join(check.errors...)
}

// ParseLeaderSitesAssignment returns the value of an assignment to leader_sites, which is never nil.
func ParseLeaderSitesAssignment(assignment string) ([]string, error) {
	var file File
	check := validator{errors: []error{file.ApplySettings([]string{assignment})}}
	sites := append([]string{}, check.parseLeaderSites(&file)...)
	return sites, errors.Join(check.errors...)
}

// parseLeaderSites sorts the names, so that equal sets have equal digests.
func (v *validator) parseLeaderSites(f *File) []string {
	if slices.Contains(f.LeaderSites, "") {
		v.rejectValue("an element of leader_sites", "", "the name of a voter site")
	}
	return slices.Compact(slices.Sorted(slices.Values(f.LeaderSites)))
}

func (v *validator) parseStandbyDelay(f *File) time.Duration {
	return v.parseDuration("standby_delay", f.StandbyDelay, MinStandbyDelay, MaxStandbyDelay)
}

// parseSharedSettings checks the settings that can change online, and returns the lease period.
func (v *validator) parseSharedSettings(f *File) time.Duration {
	checkChoice(v, "visibility.mode", f.Visibility.Mode, VisibilityAll, VisibilityRecent, VisibilityNone)
	return v.parseDuration("lease_period", f.LeasePeriod, MinLeasePeriod, MaxLeasePeriod)
}

// validator collects errors, so that each setting takes one line in Build.
type validator struct {
	errors []error
}

func (v *validator) rejectValue(key, value, expectation string) {
	v.errors = append(v.errors, fmt.Errorf("%s is %q, expected %s", key, value, expectation))
}

func checkChoice[Choice ~string](v *validator, key string, value Choice, choices ...Choice) Choice {
	if !slices.Contains(choices, value) {
		v.rejectValue(key, string(value), fmt.Sprintf("one of %q", choices))
	}
	return value
}

func (v *validator) parseDuration(key, value string, minimum, maximum time.Duration) time.Duration {
	duration, err := time.ParseDuration(value)
	if err != nil || duration < minimum || duration > maximum {
		v.rejectValue(key, value, fmt.Sprintf("a duration from %v to %v", minimum, maximum))
	}
	return duration
}

// parseID returns zero for an empty value.
func (v *validator) parseID(key, value string) uint64 {
	id, err := topology.ParseID(value)
	if err != nil {
		v.rejectValue(key, value, "16 hexadecimal digits")
	}
	return id
}

var byteUnits = map[string]float64{
	"B": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30, "TiB": 1 << 40, "KB": 1e3, "MB": 1e6, "GB": 1e9, "TB": 1e12,
}

func (v *validator) parseByteSize(key, value string, minimum int64) int64 {
	unit := strings.TrimLeft(value, "0123456789.")
	number, err := strconv.ParseFloat(strings.TrimSuffix(value, unit), 64)
	size := number * byteUnits[strings.TrimSpace(unit)]
	if err != nil || size < float64(minimum) || size >= math.MaxInt64 {
		v.rejectValue(key, value, fmt.Sprintf("a size with a unit, such as 2GiB, of at least %dMiB", minimum>>20))
		return 0
	}
	return int64(size)
}

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,252}$`)

// IsValidHost reports whether host is a DNS name or an IP address that other machines can connect to.
func IsValidHost(host string) bool {
	if address := net.ParseIP(host); address != nil {
		return !address.IsUnspecified()
	}
	return hostNamePattern.MatchString(host)
}

// parseAddresses returns the listen addresses by node name.
func (v *validator) parseAddresses(nodes []NodeEntry, clusterClientPortOffset int) map[string]Addresses {
	listenAddresses := make(map[string]Addresses, len(nodes))
	keysByAddress := make(map[string]string)
	claimAddress := func(key, address string) {
		if otherKey, isUsed := keysByAddress[address]; isUsed {
			v.rejectValue(key, address, "an address other than "+otherKey)
		}
		keysByAddress[address] = key
	}
	for _, node := range nodes {
		parse := func(server, advertised, listen string) string {
			key := fmt.Sprintf("%s_addr of node %q", server, node.Name)
			host, isValid := splitHost(advertised)
			if !isValid || !IsValidHost(host) {
				v.rejectValue(key, advertised, "a HOST:PORT that other machines can connect to")
			} else {
				claimAddress(key, advertised)
			}
			if _, isValid := splitHost(listen); listen != "" && !isValid {
				v.rejectValue(fmt.Sprintf("%s_listen_addr of node %q", server, node.Name), listen, "[HOST]:PORT")
			}
			return cmp.Or(listen, advertised)
		}
		addresses := Addresses{
			Peer:   parse("peer", node.PeerAddress, node.PeerListenAddress),
			Client: parse("client", node.ClientAddress, node.ClientListenAddress),
			Admin:  parse("admin", node.AdminAddress, node.AdminListenAddress),
		}
		if clusterClientPortOffset != 0 {
			key := fmt.Sprintf("client_addr of node %q plus cluster_client_port_offset", node.Name)
			advertised, advertisedErr := topology.AddPortOffset(node.ClientAddress, clusterClientPortOffset)
			listen, listenErr := topology.AddPortOffset(addresses.Client, clusterClientPortOffset)
			if err := cmp.Or(advertisedErr, listenErr); err != nil {
				v.errors = append(v.errors, fmt.Errorf("%s: %w", key, err))
			} else if node.ClusterClientAddress == "" && !node.isClientPortMapped() {
				claimAddress(key, advertised)
			}
			addresses.ClusterClient = listen
		}
		if node.ClusterClientAddress != "" {
			if parse("cluster_client", node.ClusterClientAddress, ""); clusterClientPortOffset == 0 {
				v.rejectValue("cluster_client_port_offset", "0", fmt.Sprintf("an offset, because node %q has a cluster_client_addr", node.Name))
			}
		}
		listenAddresses[node.Name] = addresses
	}
	return listenAddresses
}

// splitHost returns the host of address, and whether address has a port from 1 to 65535.
func splitHost(address string) (host string, isValid bool) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", false
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	return host, err == nil && port != 0
}

// CheckLoopback returns an error if the node would listen on, or connect to, an address that is not loopback.
func (c *Config) CheckLoopback(nodeName string) error {
	listen := c.GetListenAddresses(nodeName)
	addresses := []string{listen.Peer, listen.Client, listen.Admin}
	for _, node := range c.Cluster.Nodes {
		addresses = append(addresses, node.PeerAddress)
	}
	for _, address := range addresses {
		if host, _ := splitHost(address); host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return fmt.Errorf("address %q is not loopback", address)
		}
	}
	return nil
}
