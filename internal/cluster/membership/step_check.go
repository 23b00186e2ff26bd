package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
)

// The limits of a new voter's MaxClockOffsetMs. The first exceeds what the error bounds of clock sources explain. The second is
// how far the system clocks of voters without a source may differ before commands that need the time fail.
const (
	maxOffsetWithSources    = 500 * time.Millisecond
	maxOffsetWithoutSources = 5 * time.Second
)

// checkStep precedes every change of the configuration, by an operator or automatic. It returns an error unless each keyspace that
// differs in next serves before, during and after the change, and each new voter is fit. A node without a status is taken as fit,
// so the caller must also wait for the new voters.
func (r *Record) checkStep(next *topology.Cluster, statuses Statuses, isDown func(topology.NodeID) bool) error {
	keyspaces := r.Cluster.ListChangedKeyspaces(next)
	// The voters of a switch that is aborted may never have taken over.
	isAbort := r.Change != nil && next == r.Change.Origin
	if err := checkQuorums(r.Cluster, keyspaces, 0, isDown); err != nil && !isAbort {
		return err
	}
	if err := checkQuorums(next, keyspaces, 0, isDown); err != nil {
		return fmt.Errorf("after the change, %w", err)
	}
	for rangeID := range next.IterateRanges(keyspaces...) {
		if err := r.checkNewVoters(next, rangeID, statuses); err != nil {
			return err
		}
	}
	return r.checkVersion9Confirmers(next, keyspaces, statuses, isDown)
}

// checkQuorums returns an error if a range of keyspaces lacks a majority of voters that are up. If voter is not zero,
// it checks only the ranges of that node.
func checkQuorums(cluster *topology.Cluster, keyspaces []topology.KeyspaceID, voter topology.NodeID, isDown func(topology.NodeID) bool) error {
	for rangeID := range cluster.IterateRanges(keyspaces...) {
		voters := cluster.GetVoters(rangeID)
		var downNames []string
		for _, id := range voters {
			if isDown(id) {
				downNames = append(downNames, cluster.GetNode(id).Name)
			}
		}
		if 2*len(downNames) >= len(voters) && (voter == 0 || slices.Contains(voters, voter)) {
			return fmt.Errorf("%s has no quorum: %d of its %d voters do not answer (%s)", cluster.DescribeRange(rangeID), len(downNames), len(voters), strings.Join(downNames, ", "))
		}
	}
	return nil
}

// checkNewVoters keeps a wrong clock from becoming the voters' time, by which keys expire. It exempts the voters that an abort restores.
func (r *Record) checkNewVoters(next *topology.Cluster, rangeID topology.RangeID, statuses Statuses) error {
	current, voters := r.Cluster.GetVoters(rangeID), next.GetVoters(rangeID)
	// A dispute that leaves a node its bound is usually an asymmetric path, so it matters only if it could make a wrong time the majority's.
	endangersMajority := countDisputedClocks(voters, statuses) > countDisputedClocks(current, statuses) &&
		!rangelog.IsQuorum(voters, func(id topology.NodeID) bool { return statuses[id] != nil && !statuses[id].IsClockDisputed })
	for _, id := range voters {
		if slices.Contains(current, id) || r.Change != nil && slices.Contains(r.Change.Origin.GetVoters(rangeID), id) {
			continue
		}
		if err := checkVoterClock(next.GetNode(id).Name, statuses[id], statuses.hasClockSource(current), endangersMajority); err != nil {
			return err
		}
	}
	return nil
}

// checkKeyspaceVoters compares the clocks of a new keyspace's voters with the voters of GlobalKeyspace.
func checkKeyspaceVoters(cluster *topology.Cluster, keyspace topology.Keyspace, statuses Statuses) error {
	for _, site := range keyspace.VoterSites {
		for _, id := range cluster.GetSiteNodes(site) {
			if err := checkVoterClock(cluster.GetNode(id).Name, statuses[id], statuses.hasClockSource(cluster.GetVoters(0)), false); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s Statuses) hasClockSource(ids []topology.NodeID) bool {
	return slices.ContainsFunc(ids, func(id topology.NodeID) bool { return s[id] != nil && s[id].HasClockSource })
}

// checkVoterClock accepts a nil state. hasSources is set if a current voter has a clock source.
func checkVoterClock(name string, state *status.Node, hasSources, endangersMajority bool) error {
	if state == nil {
		return nil
	}
	maxOffset := maxOffsetWithoutSources
	if hasSources {
		maxOffset = maxOffsetWithSources
	}
	if offset := getMaxClockOffset(state); offset > maxOffset || hasSources && state.IsClockDisputed && (state.ClockBoundMs < 0 || endangersMajority) {
		return fmt.Errorf("node %s cannot become a voter, because its clock differs from those of the voters by up to %v; correct the clocks that leasekv status reports",
			name, offset.Round(time.Millisecond))
	}
	return nil
}

func countDisputedClocks(voters []topology.NodeID, statuses Statuses) (count int) {
	for _, id := range voters {
		if state := statuses[id]; state != nil && state.IsClockDisputed {
			count++
		}
	}
	return count
}

// getMaxClockOffset also covers a node of an earlier release, which reports only ClockOffsetMs.
func getMaxClockOffset(state *status.Node) time.Duration {
	return time.Duration(max(state.MaxClockOffsetMs, state.ClockOffsetMs, -state.ClockOffsetMs) * float64(time.Millisecond))
}

// checkVersion9Confirmers applies only during a rolling upgrade from wire version 9. While a voter of a range is silent, the others of
// that release serve only if they reach a quorum of the sites that have neither an old nor a new voter.
func (r *Record) checkVersion9Confirmers(next *topology.Cluster, keyspaces []topology.KeyspaceID, statuses Statuses, isDown func(topology.NodeID) bool) error {
	var hasVersion9, isMoving bool
	for _, state := range statuses {
		if state != nil {
			hasVersion9, isMoving = hasVersion9 || state.MaxWireVersion == int(topology.ClusterVersion9), isMoving || state.MovingRangeCount > 0
		}
	}
	if !hasVersion9 {
		return nil
	}
	for _, keyspace := range keyspaces {
		view := next.SelectKeyspace(keyspace)
		quorum := view.BuildSiteLayout().GetSiteQuorum()
		for rangeID := range next.IterateRanges(keyspace) {
			voters := slices.Concat(r.Cluster.GetVoters(rangeID), next.GetVoters(rangeID))
			if isMoving {
				voters = append(voters, r.listDepartingVoters(rangeID)...)
			}
			if count := countConfirmingSites(view, rangeID, voters, statuses); count < quorum && slices.ContainsFunc(voters, isDown) {
				return fmt.Errorf("%s would stop, because a voter does not answer, %d other non-voter sites serve, and voters of the previous release need %d; upgrade every node first",
					next.DescribeRange(rangeID), count, quorum)
			}
		}
	}
	return nil
}

// listDepartingVoters returns the nodes that may still vote on the range, because an earlier move has not ended.
func (r *Record) listDepartingVoters(rangeID topology.RangeID) []topology.NodeID {
	voters := slices.DeleteFunc(r.Cluster.ListCandidateVoters(rangeID), func(id topology.NodeID) bool {
		return r.Cluster.FindReplacement(r.Cluster.GetNode(id).Site) == nil
	})
	return append(voters, cmp.Or(r.Change, &Change{Origin: r.Cluster}).Origin.GetVoters(rangeID)...)
}

func countConfirmingSites(view *topology.Cluster, rangeID topology.RangeID, voters []topology.NodeID, statuses Statuses) (count int) {
	for _, site := range view.Sites {
		hasVoter := slices.ContainsFunc(view.GetSiteNodes(site.Name), func(id topology.NodeID) bool { return slices.Contains(voters, id) })
		if !hasVoter && slices.ContainsFunc(view.GetHolders(site.Name, rangeID), func(id topology.NodeID) bool { return isServing(statuses[id]) }) {
			count++
		}
	}
	return count
}
