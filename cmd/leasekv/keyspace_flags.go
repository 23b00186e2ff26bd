package main

import (
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/config"
)

// keyspaceFlags are the flags of the commands that create a cluster.
type keyspaceFlags struct {
	Keyspaces          []string `name:"keyspace" sep:"none" placeholder:"NAME=PREFIX@SITE,..." help:"Keep the keys with a prefix at these sites, such as india=in:@mumbai,chennai,delhi. Repeatable."`
	ForwardedKeyspaces []string `name:"forward-keyspace" placeholder:"NAME" help:"Let other sites forward this keyspace's commands, instead of refusing them."`
}

func (f *keyspaceFlags) parseKeyspaces() (entries []config.KeyspaceEntry, _ error) {
	for _, text := range f.Keyspaces {
		entry, err := config.ParseKeyspace(text)
		if err != nil {
			return nil, fmt.Errorf("--keyspace: %w", err)
		}
		entries = append(entries, entry)
	}
	for _, name := range f.ForwardedKeyspaces {
		index := slices.IndexFunc(entries, func(entry config.KeyspaceEntry) bool { return entry.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("--forward-keyspace is %.80q, expected a name of --keyspace", name)
		}
		entries[index].AllowsForwarding = true
	}
	return entries, nil
}
