package config

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// MembershipSection is the [membership] table. It holds a cluster whose membership has changed since it was
// created, because its placement then depends on the order of the changes and not only on its nodes.
type MembershipSection struct {
	Version uint64 `toml:"version"`
	Encoded string `toml:"encoded"` // Base64 of topology.Cluster.Encode.
}

// WriteForCluster writes a cluster.toml at path with the settings of existing, and the members, version and
// placement of cluster. Loading it gives a Config whose Cluster equals cluster. The file is self-contained, and
// credentials_dir is copied as written.
func WriteForCluster(path string, existing *Config, cluster *topology.Cluster) error {
	file := existing.file
	file.setMembers(cluster)
	file.dropRemovedAsymmetries()
	file.Membership = &MembershipSection{Version: cluster.Version, Encoded: base64.StdEncoding.EncodeToString(cluster.Encode())}
	if _, err := file.Build(); err != nil {
		return fmt.Errorf("configuration version %d: %w", cluster.Version, err)
	}
	if err := existing.WriteChangeMarker(filepath.Dir(path), cluster); err != nil {
		return err
	}
	return file.Write(path)
}

// CheckNewNode returns an error if a port of node, which includes its cluster client port, is invalid or in use. A
// member with the same client, admin or peer address does not count, because node may replace that member.
func (c *Config) CheckNewNode(node topology.Node) error {
	entries := slices.DeleteFunc(slices.Clone(c.file.Nodes), func(entry NodeEntry) bool {
		return entry.ClientAddress == node.ClientAddress || entry.AdminAddress == node.AdminAddress || entry.PeerAddress == node.PeerAddress
	})
	added := NodeEntry{Name: node.Name, PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, AdminAddress: node.AdminAddress}
	var check validator
	check.parseAddresses(append(entries, added), c.ClusterClientPortOffset)
	return errors.Join(check.errors...)
}

// setMembers replaces the sites and nodes, and keeps the listen addresses of the nodes that remain.
// It does not modify the previous slices.
func (f *File) setMembers(cluster *topology.Cluster) {
	previousEntries := make(map[topology.NodeID]NodeEntry, len(f.Nodes))
	for _, entry := range f.Nodes {
		previousEntries[entry.ID] = entry
	}
	f.RangeCount, f.CopiesPerSite, f.Sites, f.Nodes = cluster.RangeCount, cluster.CopiesPerSite, nil, nil
	f.Keyspaces = listKeyspaceEntries(cluster)
	for _, site := range cluster.Sites {
		f.Sites = append(f.Sites, SiteEntry(site))
	}
	for _, node := range cluster.Nodes {
		entry := previousEntries[node.ID]
		entry.ID, entry.Name, entry.Site = node.ID, node.Name, node.Site
		entry.PeerAddress, entry.ClientAddress, entry.AdminAddress = node.PeerAddress, node.ClientAddress, node.AdminAddress
		f.Nodes = append(f.Nodes, entry)
	}
}

func (f *File) buildCluster() (*topology.Cluster, error) {
	if f.Membership != nil {
		return f.decodeCluster()
	}
	cluster, err := topology.NewCluster(f.RangeCount, f.CopiesPerSite, f.listSites(), f.listNodes())
	if err != nil {
		return nil, err
	}
	cluster = cluster.WithClusterVersion(0) // The file may be that of an earlier release.
	if cluster, err = f.addKeyspaces(cluster); err != nil || !f.SeparatesCopyHosts {
		return cluster, err
	}
	return cluster.SeparateCopyHosts()
}

func (f *File) listSites() []topology.Site {
	sites := make([]topology.Site, len(f.Sites))
	for index, site := range f.Sites {
		sites[index] = topology.Site(site)
	}
	return sites
}

func (f *File) listNodes() []topology.Node {
	nodes := make([]topology.Node, len(f.Nodes))
	for index, node := range f.Nodes {
		nodes[index] = topology.Node{
			ID: node.ID, Name: node.Name, Site: node.Site,
			PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, AdminAddress: node.AdminAddress,
		}
	}
	return nodes
}

func (f *File) decodeMembership() (*topology.Cluster, error) {
	encoded, err := base64.StdEncoding.DecodeString(f.Membership.Encoded)
	if err != nil {
		return nil, fmt.Errorf("membership.encoded: %w", err)
	}
	cluster, err := topology.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("membership.encoded: %w", err)
	}
	return cluster, nil
}

// decodeCluster refuses a file with edits of its members other than their addresses, which would have no effect.
func (f *File) decodeCluster() (*topology.Cluster, error) {
	cluster, err := f.decodeMembership()
	if err != nil {
		return nil, err
	}
	if cluster, err = cluster.AdoptAddresses(f.listNodes(), cluster.Version); err != nil {
		return nil, err
	}
	expected := *f
	expected.setMembers(cluster)
	if err := errors.Join(
		compareSetting("membership.version", f.Membership.Version, cluster.Version),
		compareSetting("range_count", f.RangeCount, expected.RangeCount),
		compareSetting("copies_per_site", f.CopiesPerSite, expected.CopiesPerSite),
		compareTables("sites", f.Sites, expected.Sites),
		compareTables("nodes", f.Nodes, expected.Nodes),
		compareKeyspaces(f.Keyspaces, expected.Keyspaces),
	); err != nil {
		return nil, fmt.Errorf("%w\nonly the node and site commands can change the membership", err)
	}
	return cluster, nil
}

func compareSetting[Value comparable](key string, actual, expected Value) error {
	if actual != expected {
		return fmt.Errorf("%s is %+v, but membership.encoded has %+v", key, actual, expected)
	}
	return nil
}

func compareTables[Table comparable](key string, actual, expected []Table) error {
	for _, table := range actual {
		if !slices.Contains(expected, table) {
			return fmt.Errorf("%s has %+v, but membership.encoded does not", key, table)
		}
	}
	return compareSetting("the number of "+key, len(actual), len(expected))
}

// SelectCluster returns the configuration with which a node starts: the newer of the file's and
// stored, the one in its data directory, and stored if they are equal. isEdited reports that the file has
// other members under the same version, which have no effect.
func (c *Config) SelectCluster(stored *topology.Cluster) (selected *topology.Cluster, isEdited bool, err error) {
	if stored.RangeCount != c.Cluster.RangeCount {
		return nil, false, fmt.Errorf("range_count is %d, but the cluster was created with %d", c.Cluster.RangeCount, stored.RangeCount)
	}
	isFileNewer := c.Cluster.IsNewerThan(stored) && c.file.Membership != nil
	isKeyspaceEdited := c.Cluster.GetID().Rank == stored.GetID().Rank && compareKeyspaces(listKeyspaceEntries(c.Cluster), listKeyspaceEntries(stored)) != nil
	if isKeyspaceEdited || isFileNewer && !c.Cluster.ExtendsKeyspaces(stored) || !isFileNewer && !stored.ExtendsKeyspaces(c.Cluster) {
		return nil, false, fmt.Errorf("keyspaces is %+v, but the cluster has %+v; only leasekv keyspace can change them", c.file.Keyspaces, listKeyspaceEntries(stored))
	}
	if isFileNewer {
		// With the edited addresses, one rank would have two tables.
		selected, err = c.file.decodeMembership()
		return selected, false, err
	}
	return stored, c.Cluster.Version == stored.Version && !bytes.Equal(c.Cluster.WithClusterVersion(stored.ClusterVersion).Encode(), stored.Encode()), nil
}
