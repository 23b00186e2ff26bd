package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// CheckVoterRedundancy fails if a range has no majority without the node called name.
func (r Report) CheckVoterRedundancy(name string) error {
	node := r.Cluster.FindNode(name)
	if node == nil {
		return fmt.Errorf("node %q is not a member, expected a name such as %q", name, r.Cluster.Nodes[0].Name)
	}
	for rangeID := range topology.RangeID(r.Cluster.CountAllRanges()) {
		if voters := r.Cluster.GetVoters(rangeID); slices.Contains(voters, node.ID) && len(voters)-1 < rangelog.GetMajority(len(voters)) {
			return fmt.Errorf("%s has no majority without %s: its voter count is %d, expected at least 3", r.Cluster.DescribeRange(rangeID), name, len(voters))
		}
	}
	return nil
}

// CheckNodeVersion fails unless the node called name runs the build expectedVersion.
func (r Report) CheckNodeVersion(name, expectedVersion string) error {
	index := slices.IndexFunc(r.Nodes, func(node NodeReport) bool { return node.Name == name && node.IsReachable })
	if index < 0 {
		return fmt.Errorf("no node %q has answered", name)
	}
	if version := r.Nodes[index].Status.Version; version != expectedVersion {
		return fmt.Errorf("%s runs version %s, expected %s", name, version, expectedVersion)
	}
	return nil
}

// CheckHealthy fails unless every node but the one called ignoredName is ready, and every such voter can serve in every quorum.
// The ignored node may be in any state, so that a node that an upgrade has broken can be restarted.
func (r Report) CheckHealthy(ignoredName string) error {
	var names []string
	var firstErr error
	for _, node := range r.Nodes {
		if err := node.checkHealthy(ignoredName); err != nil && node.Name != ignoredName {
			if names = append(names, node.Name); firstErr == nil {
				firstErr = fmt.Errorf("%s: %w", node.Name, err)
			}
		}
	}
	if len(names) > 1 {
		return fmt.Errorf("%w (also unhealthy: %s)", firstErr, status.FormatNames(names[1:]))
	}
	return firstErr
}

func (n NodeReport) checkHealthy(ignoredName string) error {
	switch {
	case n.Problem != "" || !n.IsReachable:
		return errors.New(cmp.Or(n.Problem, "unreachable"))
	case n.Status.RecoveringRangeCount > 0:
		return fmt.Errorf("%d ranges are recovering", n.Status.RecoveringRangeCount)
	case n.Status.MovingRangeCount > 0:
		return fmt.Errorf("%d ranges are in a membership change", n.Status.MovingRangeCount)
	}
	for _, problem := range n.Problems {
		isVoterDegraded := n.Status.VoterRangeCount > 0 && (problem.Kind == status.SlowDisk || problem.Kind == status.StoragePaused)
		if isVoterDegraded || problem.Kind == status.VoterUnreachable && problem.Peer != ignoredName {
			return errors.New(problem.Describe())
		}
	}
	return nil
}
