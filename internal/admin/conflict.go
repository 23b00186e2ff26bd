package admin

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// markConfigurationConflicts sets the Problem of each node whose configuration differs from the newest, and then
// most common, one of the same version.
func markConfigurationConflicts(nodes []NodeReport) {
	holderCounts := make(map[topology.ConfigurationID]int)
	idsByVersion := make(map[uint64]topology.ConfigurationID)
	for _, node := range nodes {
		if !hasConfigurationID(node) {
			continue
		}
		id, selected := node.Status.ConfigurationID, idsByVersion[node.Status.ConfigVersion]
		holderCounts[id]++
		if id.Rank > selected.Rank || id.Rank == selected.Rank && holderCounts[id] > holderCounts[selected] {
			idsByVersion[node.Status.ConfigVersion] = id
		}
	}
	for index, node := range nodes {
		if hasConfigurationID(node) && node.Status.ConfigurationID.Digest != idsByVersion[node.Status.ConfigVersion].Digest {
			nodes[index].Problem = fmt.Sprintf("its membership version %d differs from that of other nodes; run leasekv node resume", node.Status.ConfigVersion)
		}
	}
}

// hasConfigurationID is false for a node that does not answer, or whose release has no such ID.
func hasConfigurationID(node NodeReport) bool {
	return node.Status != nil && node.Status.ConfigurationID.Rank != 0
}
