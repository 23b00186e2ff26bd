package membership

import (
	"context"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// CatchUp returns r with the configuration held, which a node has, if that is newer: the record was rolled back.
// The change in progress continues only if it leads through held. Otherwise its target could undo later changes.
func (r *Record) CatchUp(held *topology.Cluster) *Record {
	if !held.IsNewerThan(r.Cluster) {
		return r
	}
	next := r
	for next.Change != nil && next.Cluster.Version < held.Version {
		stepped, err := next.takeStep(nil)
		if err != nil {
			break
		}
		next = stepped
	}
	if next.Change == nil || next.Cluster.Version != held.Version || next.Cluster.GetID().Digest != held.GetID().Digest {
		next = r.endChange("has an unknown outcome, because the membership record was rolled back")
	}
	current := *next
	current.Cluster = held
	return &current
}

// reconcile returns the record that must be written before any other, or nil if r has the newest configuration
// and no node has another of that rank. fileCluster is the configuration in the operator's file, or nil.
func (r *Record) reconcile(ctx context.Context, nodes Nodes, statuses Statuses, fileCluster *topology.Cluster) (*Record, error) {
	source, isDisputed := r.findNewestHolder(statuses)
	newest := r.Cluster
	if source != nil && statuses[source.ID].ConfigurationID != newest.GetID() {
		var err error
		newest, err = nodes.ReadCluster(ctx, source)
		if err != nil {
			return nil, fmt.Errorf("read the configuration of %s: %w", source.Name, err)
		}
	}
	next := *r
	switch {
	case newest.IsNewerThan(r.Cluster):
		return r.CatchUp(newest), nil
	case isDisputed: // A node has joined with an edited file.
		next.Cluster = newest.Supersede(r.Cluster, time.Now())
	case fileCluster != nil && fileCluster.IsNewerThan(r.Cluster): // No node that answers uses fileCluster.
		next.Cluster = r.Cluster.Supersede(fileCluster, time.Now())
	default:
		return nil, nil
	}
	return &next, nil
}

// findNewestHolder returns a node with the most common configuration of the highest rank, or nil if all are behind
// r. isDisputed reports that the nodes and r have more than one configuration of that rank.
func (r *Record) findNewestHolder(statuses Statuses) (source *topology.Node, isDisputed bool) {
	selected := r.Cluster.GetID()
	holderCounts := map[topology.ConfigurationID]int{selected: 0}
	for index, node := range r.Cluster.Nodes {
		state := statuses[node.ID]
		if state == nil || state.ClusterID != r.ClusterID || state.ConfigurationID.Rank < selected.Rank {
			continue
		}
		id := state.ConfigurationID
		if id.Rank > selected.Rank {
			clear(holderCounts)
		}
		holderCounts[id]++
		if source == nil || holderCounts[id] > holderCounts[selected] {
			source, selected = &r.Cluster.Nodes[index], id
		}
	}
	return source, len(holderCounts) > 1
}
