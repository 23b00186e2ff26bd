package config

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// KeyspaceEntry is one [[keyspaces]] table.
type KeyspaceEntry struct {
	Name   string   `toml:"name"`
	Prefix string   `toml:"prefix"`
	Sites  []string `toml:"sites"`
	// VoterSites defaults to the result of topology.SelectKeyspaceVoters.
	VoterSites       []string `toml:"voters,omitempty"`
	AllowsForwarding bool     `toml:"forwarding,omitempty"`
}

// ParseKeyspace parses NAME=PREFIX@SITE,SITE,... File.Build validates the parts.
func ParseKeyspace(text string) (KeyspaceEntry, error) {
	name, rest, _ := strings.Cut(text, "=")
	separator := strings.LastIndexByte(rest, '@')
	if separator < 0 {
		return KeyspaceEntry{}, fmt.Errorf("keyspace is %.200q, expected NAME=PREFIX@SITE,SITE,...", text) //nolint:staticcheck // The dots are syntax.
	}
	sites := strings.Split(rest[separator+1:], ",")
	return KeyspaceEntry{Name: name, Prefix: rest[:separator], Sites: sites, VoterSites: topology.SelectKeyspaceVoters(sites)}, nil
}

func (f *File) addKeyspaces(cluster *topology.Cluster) (*topology.Cluster, error) {
	if len(f.Keyspaces) == 0 {
		return cluster, nil
	}
	var keyspaces []topology.Keyspace
	for _, entry := range f.Keyspaces {
		keyspaces = append(keyspaces, topology.Keyspace{Name: entry.Name, Prefix: entry.Prefix, Sites: entry.Sites, VoterSites: entry.VoterSites, AllowsForwarding: entry.AllowsForwarding})
	}
	for _, keyspace := range keyspaces {
		if err := cluster.CheckKeyspaceSiteCount(keyspace); err != nil {
			return nil, err
		}
	}
	return cluster.WithKeyspaces(keyspaces)
}

func listKeyspaceEntries(cluster *topology.Cluster) (entries []KeyspaceEntry) {
	for _, keyspace := range cluster.Keyspaces {
		entries = append(entries, KeyspaceEntry{keyspace.Name, keyspace.Prefix, keyspace.Sites, keyspace.VoterSites, keyspace.AllowsForwarding})
	}
	return entries
}

func compareKeyspaces(actual, expected []KeyspaceEntry) error {
	if !slices.EqualFunc(actual, expected, func(left, right KeyspaceEntry) bool { return reflect.DeepEqual(left, right) }) {
		return fmt.Errorf("keyspaces is %+v, but membership.encoded has %+v", actual, expected)
	}
	return nil
}
