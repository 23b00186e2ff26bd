package node

import (
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// cachedMemoryRequirement saves a pass over all ranges for each status request.
type cachedMemoryRequirement struct {
	config.MemoryRequirement
	cluster *topology.Cluster
}

func (s *server) getMemoryRequirement() config.MemoryRequirement {
	cached := s.memoryRequirement.Load()
	if cluster := s.GetCluster(); cached == nil || cached.cluster != cluster {
		cached = &cachedMemoryRequirement{config.GetMemoryRequirement(cluster, s.self), cluster}
		s.memoryRequirement.Store(cached)
	}
	return cached.MemoryRequirement
}

// raiseMemoryLimit precedes readLimits, so the cgroup's limit still applies.
func (s *server) raiseMemoryLimit() (func() error, error) {
	requirement := s.getMemoryRequirement()
	if err := requirement.CheckLimit(s.options.Config.MemoryLimit); err != nil {
		s.logger.Warn("raising memory_limit to the minimum for this node", "reason", err)
		s.options.Config.MemoryLimit = requirement.GetBytes()
	}
	return nil, nil
}

// addMemoryShortage reports a limit that the cgroup has lowered, or that the node's peers have outgrown since its start.
func (s *server) addMemoryShortage(storage *status.Storage) {
	if err := s.getMemoryRequirement().CheckLimit(storage.MemoryLimitBytes); err != nil && storage.Shortage == nil {
		storage.Shortage = &status.Problem{Kind: status.CapacityLow, Detail: err.Error() + ": raise it and the cgroup's limit, and restart the node"}
	}
}
