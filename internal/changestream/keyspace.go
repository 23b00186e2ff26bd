package changestream

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/redis/residency"
)

// A Client reads one keyspace, from its sites alone. It numbers the keyspace's ranges from zero, in cursors and for
// consumers, and converts them in each request and frame.

// KeyspaceName names a keyspace and its prefix, which is empty for the global one.
type KeyspaceName struct {
	Name   string `json:"name"`
	Prefix string `json:"prefix,omitempty"`
}

func (k KeyspaceName) String() string {
	if k.Prefix == "" {
		return k.Name
	}
	return fmt.Sprintf("%s (prefix %q)", k.Name, k.Prefix)
}

// Coverage says which keys a Client reads. It is the zero value, which has all keys, without regional keyspaces.
type Coverage struct {
	Keyspace KeyspaceName   `json:"keyspace,omitzero"`
	Omitted  []KeyspaceName `json:"omitted_keyspaces,omitempty"`
}

// GetRegionalName returns the empty string for the global keyspace.
func (c Coverage) GetRegionalName() string {
	if c.Keyspace.Prefix == "" {
		return ""
	}
	return c.Keyspace.Name
}

// GetName returns the name of the covered keyspace.
func (c Coverage) GetName() string { return cmp.Or(c.Keyspace.Name, topology.GlobalKeyspaceName) }

// HasKey reports whether key is in the covered keyspace.
func (c Coverage) HasKey(key []byte) bool {
	return bytes.HasPrefix(key, []byte(c.Keyspace.Prefix)) && c.FindOmitted(key) < 0
}

// FindOmitted returns the index in Omitted of the regional keyspace that has key, or -1.
func (c Coverage) FindOmitted(key []byte) int {
	return slices.IndexFunc(c.Omitted, func(omitted KeyspaceName) bool {
		return omitted.Prefix != "" && bytes.HasPrefix(key, []byte(omitted.Prefix))
	})
}

// Describe returns the empty string if nothing is omitted.
func (c Coverage) Describe() string {
	var names []string
	for _, omitted := range c.Omitted {
		names = append(names, omitted.String())
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("covers only keyspace %v, and omits %s", c.Keyspace, strings.Join(names, ", "))
}

// CheckPattern returns an error if every match of a glob pattern is in an omitted keyspace.
func (c Coverage) CheckPattern(pattern string) error {
	prefix := residency.GetLiteralPrefix([]byte(pattern))
	if index := c.FindOmitted(prefix); index >= 0 {
		return fmt.Errorf("the pattern matches only keys of keyspace %v, but keyspace %s is selected", c.Omitted[index], c.GetName())
	}
	if !c.HasKey(prefix) && !strings.HasPrefix(c.Keyspace.Prefix, string(prefix)) {
		return fmt.Errorf("the pattern matches no key of keyspace %v", c.Keyspace)
	}
	return nil
}

// GetCoverage follows the configuration that the reads have found.
func (c *Client) GetCoverage() (coverage Coverage) {
	cluster := c.getCluster()
	for id := range cluster.CountKeyspaces() {
		name := KeyspaceName{Name: topology.GlobalKeyspaceName}
		if keyspace := cluster.GetKeyspace(id); keyspace != nil {
			name = KeyspaceName{keyspace.Name, keyspace.Prefix}
		}
		if name.Name != c.getKeyspaceName() {
			coverage.Omitted = append(coverage.Omitted, name)
		} else if len(cluster.Keyspaces) > 0 {
			coverage.Keyspace = name
		}
	}
	return coverage
}

// SupportsKeyspaceFence is that of the configuration that the reads have found.
func (c *Client) SupportsKeyspaceFence() bool { return c.getCluster().SupportsKeyspaceFence() }

func (c *Client) reportOmission() {
	if description := c.GetCoverage().Describe(); description != "" && c.options.ReportOmission != nil {
		c.options.ReportOmission(description)
	}
}

// adoptCluster takes a later configuration that a read has found.
func (c *Client) adoptCluster(cluster *topology.Cluster) {
	previous := c.getCluster()
	if c.laterCluster.Store(cluster); len(cluster.Keyspaces) > len(previous.Keyspaces) {
		c.reportOmission()
	}
}

func (c *Client) getKeyspaceName() string {
	return cmp.Or(c.options.Keyspace, topology.GlobalKeyspaceName)
}

// unknownKeyspaceError ends the attempts to connect.
type unknownKeyspaceError struct{ error }

// selectKeyspace reduces Cluster and CanServe to the keyspace with name.
func (r *ClusterReply) selectKeyspace(name, site string) error {
	id, err := r.Cluster.FindKeyspace(name)
	if err != nil {
		return unknownKeyspaceError{err}
	} else if id == topology.GlobalKeyspace {
		return nil
	}
	r.CanServe = r.Cluster.GetKeyspace(id).HasSite(site) && int(id) <= len(r.RegionalCanServe) && r.RegionalCanServe[id-1]
	r.Cluster = r.Cluster.SelectKeyspace(id)
	r.firstRange, _ = r.Cluster.GetKeyspaceRanges(id)
	return nil
}

// selectSite returns the site to read from. The node of answeringSite has sent the initial configuration.
func (c *Client) selectSite(answeringSite string) (string, error) {
	cluster, site := c.initial.Cluster, cmp.Or(c.options.Site, answeringSite)
	switch id, _ := cluster.FindKeyspace(c.getKeyspaceName()); { // selectKeyspace has found it.
	case cluster.FindSite(site) != nil:
		return site, nil
	case id == topology.GlobalKeyspace:
		return "", fmt.Errorf("site %q is not in the cluster", site)
	case c.options.Site == "":
		return cluster.Sites[0].Name, nil
	default:
		return "", fmt.Errorf("site %q does not hold keyspace %s, expected one of %s", site, c.options.Keyspace, strings.Join(cluster.GetKeyspace(id).Sites, ", "))
	}
}

// addFirstRange returns the request with the range IDs of the cluster.
func (r Request) addFirstRange(firstRange topology.RangeID) Request {
	r.Cursors, r.MovedRanges = slices.Clone(r.Cursors), slices.Clone(r.MovedRanges)
	for index := range r.Cursors {
		r.Cursors[index].Range += firstRange
	}
	for index := range r.MovedRanges {
		r.MovedRanges[index] += firstRange
	}
	return r
}

// subtractFirstRange is the inverse of Request.addFirstRange.
func (f *Frame) subtractFirstRange(firstRange topology.RangeID) (err error) {
	convertRange := func(rangeID *topology.RangeID) {
		if *rangeID < firstRange {
			err = fmt.Errorf("the frame has range %d, expected at least %d", *rangeID, firstRange)
		}
		*rangeID -= firstRange
	}
	for index := range f.Changes {
		convertRange(&f.Changes[index].Range)
	}
	for index := range f.Progress {
		convertRange(&f.Progress[index].Range)
	}
	for index := range f.Snapshots {
		convertRange(&f.Snapshots[index].Range)
	}
	for index := range f.Refusals {
		convertRange(&f.Refusals[index].Range)
	}
	return err
}
