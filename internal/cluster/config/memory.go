package config

import (
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// memoryBytesPerPeer keeps a voter's live heap well below its heap limit, which is about half of memory_limit. A peer
// takes up to a mebibyte of heap for connections, datagram segments and subscriptions (journal/peer-memory.md).
const memoryBytesPerPeer = 4 << 20

// MemoryRequirement is the least memory_limit of a node. Below it, the garbage collector may run continuously.
type MemoryRequirement struct {
	NodeName string
	// PeerCount is the number of other nodes that hold a range on which the node votes.
	PeerCount int
}

// GetMemoryRequirement returns that of one node.
func GetMemoryRequirement(cluster *topology.Cluster, node topology.Node) MemoryRequirement {
	nodeIDs := map[topology.NodeID]bool{node.ID: true}
	for rangeID := range topology.RangeID(cluster.CountAllRanges()) {
		if !slices.Contains(cluster.GetVoters(rangeID), node.ID) {
			continue
		}
		for _, site := range cluster.Sites {
			for _, id := range cluster.GetHolders(site.Name, rangeID) {
				nodeIDs[id] = true
			}
		}
	}
	return MemoryRequirement{NodeName: node.Name, PeerCount: len(nodeIDs) - 1}
}

// FindMaxMemoryRequirement returns that of the node with the most peers.
func FindMaxMemoryRequirement(cluster *topology.Cluster) (result MemoryRequirement) {
	for _, node := range cluster.Nodes {
		if requirement := GetMemoryRequirement(cluster, node); requirement.PeerCount > result.PeerCount {
			result = requirement
		}
	}
	return result
}

// GetBytes returns a whole number of mebibytes.
func (r MemoryRequirement) GetBytes() int64 {
	return MinMemoryLimit + int64(r.PeerCount)*memoryBytesPerPeer
}

// CheckLimit returns an error that names the required value if memoryLimit is below it.
func (r MemoryRequirement) CheckLimit(memoryLimit int64) error {
	if memoryLimit >= r.GetBytes() {
		return nil
	}
	return fmt.Errorf("memory_limit is %dMiB, expected at least %dMiB, because voter %s serves %d peers", memoryLimit>>20, r.GetBytes()>>20, r.NodeName, r.PeerCount)
}

// CheckMemoryLimit is for a new cluster. It is no part of Build, because the nodes of an existing one must start.
func (c *Config) CheckMemoryLimit() error {
	return FindMaxMemoryRequirement(c.Cluster).CheckLimit(c.MemoryLimit)
}

// CheckAddedNodes returns an error if target has more nodes than current, and therefore needs a higher memory_limit.
// It allows the other changes, which an operator may need during a failure.
func (c *Config) CheckAddedNodes(current, target *topology.Cluster) error {
	if len(target.Nodes) <= len(current.Nodes) {
		return nil
	}
	requirement := FindMaxMemoryRequirement(target)
	if err := requirement.CheckLimit(c.MemoryLimit); err != nil && requirement.PeerCount > FindMaxMemoryRequirement(current).PeerCount {
		return fmt.Errorf("%w after this change; raise it in the configuration file, and restart the voters one by one", err)
	}
	return nil
}
