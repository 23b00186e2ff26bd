package faultsuite

import (
	"slices"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

// newAllConsistencyClients returns the clients of each keyspace. Only those of the global one count toward availability,
// because the faults that spare its majority may hit that of a region.
func (r *runner) newAllConsistencyClients() []*consistencyClients {
	all := []*consistencyClients{newConsistencyClients(r.load, r.samples, r.options.Seed)}
	for _, keyspace := range r.options.Cluster.Keyspaces {
		load := r.load
		load.Sites = slices.DeleteFunc(slices.Clone(load.Sites), func(site workload.Site) bool {
			return !keyspace.AllowsForwarding && !slices.Contains(keyspace.Sites, site.Name)
		})
		regional := newConsistencyClients(load, newSampleLog(load.Sites), r.options.Seed)
		regional.keyspace = &keyspace
		all = append(all, regional)
	}
	return all
}

func (p *consistencyClients) getKeyPrefix() string {
	if p.keyspace == nil {
		return ""
	}
	return p.keyspace.Prefix
}
