package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
)

const (
	// maxListLength and maxCopyRowCount keep the text readable for thousands of ranges and nodes.
	maxListLength   = 8
	maxCopyRowCount = 40
)

// recoveryReport is the result of leasekv recover.
type recoveryReport struct {
	IsServing         bool     `json:"is_serving"` // Of every range, when the command ends.
	ConfigVersion     uint64   `json:"config_version"`
	VoterSites        []string `json:"voter_sites"`
	RangeCount        int      `json:"range_count"`
	BlockedRangeCount int      `json:"blocked_range_count"` // Including those that were then resumed.
	PendingRangeCount int      `json:"pending_range_count"` // Neither blocked nor serving.
	ResumedRangeCount int      `json:"resumed_range_count"`
	// Each blocked range is in one of the next four counts.
	LosslessRangeCount  int `json:"lossless_range_count"`
	UncertainRangeCount int `json:"uncertain_range_count"`
	TruncatedRangeCount int `json:"truncated_range_count"`
	EmptyRangeCount     int `json:"empty_range_count"`
	// DroppedEntryCount is the sum over the truncated ranges.
	DroppedEntryCount uint64 `json:"dropped_entry_count"`

	// These two are empty in a cluster without regional keyspaces.
	BlockedKeyspaces []string `json:"blocked_keyspaces,omitempty"`
	OmittedKeyspaces []string `json:"omitted_keyspaces,omitempty"`

	UnreachableNodes []string              `json:"unreachable_nodes,omitempty"`
	MissingNodes     []string              `json:"missing_nodes,omitempty"`     // See forcedrecovery.Plan.MissingNodes.
	UnconfirmedNodes []string              `json:"unconfirmed_nodes,omitempty"` // See forcedrecovery.Plan.UnconfirmedNodes.
	UnfencedVoters   []string              `json:"unfenced_voters,omitempty"`   // See forcedrecovery.Plan.UnfencedVoters.
	PartitionedNodes []string              `json:"partitioned_nodes,omitempty"` // See forcedrecovery.Plan.IsPartitioned.
	Conflicts        []*blockedGroup       `json:"conflicts,omitempty"`         // See forcedrecovery.Plan.Conflict.
	UnreadyNodes     []string              `json:"unready_nodes,omitempty"`
	Causes           []*blockedGroup       `json:"causes,omitempty"`
	Nodes            []*copySummary        `json:"nodes,omitempty"`
	Ranges           []forcedrecovery.Plan `json:"ranges,omitempty"`
}

// blockedGroup has the ranges with one cause.
type blockedGroup struct {
	Cause  string             `json:"cause"`
	Ranges []topology.RangeID `json:"ranges"`
}

// copySummary compares one node's copies of the blocked ranges with the best ones.
type copySummary struct {
	ID           topology.NodeID `json:"id"`
	Name         string          `json:"name"`
	CurrentCount int             `json:"current_count"` // Equal to the best copy.
	OlderCount   int             `json:"older_count"`   // Shorter, or of a history that is discarded.
	EmptyCount   int             `json:"empty_count"`
	SourceCount  int             `json:"source_count"` // The range is resumed from this copy.
}

func listVoterSites(cluster *topology.Cluster) (names []string) {
	for _, site := range cluster.Sites {
		if site.IsVoter {
			names = append(names, site.Name)
		}
	}
	return names
}

func buildRecoveryReport(cluster *topology.Cluster, names nodeNames, plans []forcedrecovery.Plan, unreachable []topology.NodeID) recoveryReport {
	r := recoveryReport{
		ConfigVersion: cluster.Version, VoterSites: listVoterSites(cluster), RangeCount: cluster.RangeCount, BlockedRangeCount: len(plans),
		UnreachableNodes: names.listNames(unreachable), Nodes: summarizeCopies(names, plans), Ranges: plans,
	}
	var missing, unconfirmed, unfenced, partitioned []topology.NodeID
	for _, plan := range plans {
		cause := plan.Blockage.Describe(names.getName(plan.Blockage.Node))
		if name := cluster.GetKeyspace(cluster.GetRangeKeyspace(plan.Range)).GetName(); len(cluster.Keyspaces) > 0 {
			if cause = "in keyspace " + name + ", " + cause; !slices.Contains(r.BlockedKeyspaces, name) {
				r.BlockedKeyspaces = append(r.BlockedKeyspaces, name)
			}
		}
		r.Causes, missing = addToGroup(r.Causes, cause, plan.Range), append(missing, plan.MissingNodes...)
		unconfirmed, unfenced = append(unconfirmed, plan.UnconfirmedNodes...), append(unfenced, plan.UnfencedVoters...)
		if len(plan.Conflict) > 0 {
			r.Conflicts = addToGroup(r.Conflicts, describeConflict(names, plan.Conflict), plan.Range)
		}
		if plan.IsPartitioned {
			partitioned = append(partitioned, plan.Best.Node)
		}
		switch {
		case plan.IsLossless:
			r.LosslessRangeCount++
		case plan.Best.Resumable.Index == 0:
			r.EmptyRangeCount++
		case plan.DroppedEntryCount > 0:
			r.TruncatedRangeCount++
			r.DroppedEntryCount += plan.DroppedEntryCount
		default:
			r.UncertainRangeCount++
		}
	}
	r.UnconfirmedNodes, r.UnfencedVoters = names.listNames(unconfirmed), names.listNames(unfenced)
	r.MissingNodes, r.PartitionedNodes = names.listNames(missing), names.listNames(partitioned)
	slices.SortStableFunc(r.Causes, func(left, right *blockedGroup) int { return len(right.Ranges) - len(left.Ranges) })
	return r
}

func addToGroup(groups []*blockedGroup, cause string, rangeID topology.RangeID) []*blockedGroup {
	index := slices.IndexFunc(groups, func(group *blockedGroup) bool { return group.Cause == cause })
	if index < 0 {
		return append(groups, &blockedGroup{cause, []topology.RangeID{rangeID}})
	}
	groups[index].Ranges = append(groups[index].Ranges, rangeID)
	return groups
}

func describeConflict(names nodeNames, branches []forcedrecovery.Branch) string {
	descriptions := make([]string, len(branches))
	for index, branch := range branches {
		descriptions[index] = fmt.Sprintf("a history of epoch %d at %s", lineage.GetEpoch(branch.Committed.Term), formatShortList(names.listNames(branch.Nodes)))
	}
	return strings.Join(descriptions, "; ")
}

// summarizeCopies returns the sources of the most ranges first.
func summarizeCopies(names nodeNames, plans []forcedrecovery.Plan) (summaries []*copySummary) {
	summariesByNode := map[topology.NodeID]*copySummary{}
	for _, plan := range plans {
		for _, next := range plan.Copies {
			summary := summariesByNode[next.Node]
			if summary == nil {
				summary = &copySummary{ID: next.Node, Name: names.getName(next.Node)}
				summariesByNode[next.Node], summaries = summary, append(summaries, summary)
			}
			switch {
			case next.Resumable.Index == 0:
				summary.EmptyCount++
			case next.Resumable == plan.Best.Resumable:
				summary.CurrentCount++
			default:
				summary.OlderCount++
			}
			if next.Node == plan.Best.Node {
				summary.SourceCount++
			}
		}
	}
	slices.SortStableFunc(summaries, func(left, right *copySummary) int { return right.SourceCount - left.SourceCount })
	return summaries
}

func (r *recoveryReport) formatText() string {
	var text strings.Builder
	if len(r.UnreachableNodes) > 0 {
		fmt.Fprintf(&text, "No answer from %s, whose copies are not considered.\n", formatShortList(r.UnreachableNodes))
	}
	if len(r.OmittedKeyspaces) > 0 {
		fmt.Fprintf(&text, "The keyspaces %s are not considered.\n", formatShortList(r.OmittedKeyspaces))
	}
	if r.BlockedRangeCount == 0 {
		return text.String()
	}
	printCount := func(count int, format string, arguments ...any) {
		if count > 0 {
			fmt.Fprintf(&text, "  %d %s\n", count, fmt.Sprintf(format, arguments...))
		}
	}
	printGroups := func(groups []*blockedGroup) {
		for _, group := range groups[:min(len(groups), maxListLength)] {
			printCount(len(group.Ranges), "ranges (%s): %s.", formatRanges(group.Ranges), group.Cause)
		}
		printCount(len(groups)-maxListLength, "more groups of ranges; --json lists them.")
	}
	fmt.Fprintf(&text, "\n%d of %d ranges cannot recover by themselves:\n", r.BlockedRangeCount, r.RangeCount)
	printGroups(r.Causes)
	rows := [][]any{{"COPIES AT", "MOST ADVANCED", "OLDER", "EMPTY", "CHOSEN AS BEST"}}
	for _, node := range r.Nodes[:min(len(r.Nodes), maxCopyRowCount)] {
		rows = append(rows, []any{node.Name, node.CurrentCount, node.OlderCount, node.EmptyCount, node.SourceCount})
	}
	text.WriteString("\n" + formatTable(rows))
	printCount(len(r.Nodes)-maxCopyRowCount, "more nodes; --json lists them.")
	text.WriteString("\nWhen resumed from the best copies:\n")
	printCount(r.LosslessRangeCount, "ranges lose no acknowledged write, unless a voter's disk was restored from a backup.")
	printCount(r.UncertainRangeCount, "ranges keep every write that a node that answers has, and lose any that reached none of those nodes.")
	printCount(r.TruncatedRangeCount, "ranges lose at least %d log entries, each of which may be an acknowledged write.", r.DroppedEntryCount)
	printCount(r.EmptyRangeCount, "ranges lose ALL their keys: no node that answers has a copy.")
	if refusal := r.describeRefusal(); refusal != "" {
		fmt.Fprintf(&text, "The ranges cannot be resumed yet: %s.\n", refusal)
	}
	printGroups(r.Conflicts)
	return text.String() + "\n"
}

// describeRefusal returns the empty string if --accept-data-loss would resume the ranges.
func (r *recoveryReport) describeRefusal() string {
	switch {
	case len(r.MissingNodes) > 0:
		reason := "too few of their voters or copies answer"
		if slices.ContainsFunc(r.Ranges, func(plan forcedrecovery.Plan) bool { return plan.NeedsEveryVoter && len(plan.MissingNodes) > 0 }) {
			reason = "they have no non-voter site, so a voter that does not answer could later serve the old data"
		} else if slices.ContainsFunc(r.Ranges, func(plan forcedrecovery.Plan) bool { return plan.NeedsStandbys }) {
			reason += ", and standbys that do not answer may have become their voters"
		} else if slices.ContainsFunc(r.Ranges, func(plan forcedrecovery.Plan) bool { return plan.MayLackVoterChange && len(plan.MissingNodes) > 0 }) {
			reason += " with their logs, so the other nodes may still serve them"
		}
		return fmt.Sprintf("%s; start %s, with empty disks if necessary, "+
			"or name those that will never run again with --destroyed (a removed node by its ID), which needs --accept-data-loss", reason, formatShortList(r.MissingNodes))
	case len(r.UnconfirmedNodes) > 0:
		return fmt.Sprintf("%v; start %s, or verify that cluster.toml is from the last membership command and name those nodes or their sites with --absent",
			forcedrecovery.ErrUnconfirmedVoters, formatShortList(r.UnconfirmedNodes))
	case len(r.UnfencedVoters) > 0:
		return describeUnfencedVoters(r.UnfencedVoters)
	case len(r.Conflicts) > 0:
		return "their copies have conflicting histories, and the voters do not decide between them; name a node of the right one with --keep"
	case len(r.PartitionedNodes) > 0:
		return fmt.Sprintf("the best copies are at nodes that reach no majority of the voters; reconnect %s, "+
			"or stop those nodes to give up the writes that only they have", formatShortList(r.PartitionedNodes))
	default:
		return ""
	}
}

func describeUnfencedVoters(names []string) string {
	return fmt.Sprintf("%v; start or reconnect %s, or verify that they are powered off and add --assume-powered-off",
		forcedrecovery.ErrUnfencedVoters, formatShortList(names))
}

// formatRanges joins consecutive IDs, as in "0-3, 7".
func formatRanges(ranges []topology.RangeID) string {
	var intervals []string
	for start, end := 0, 0; end < len(ranges); end++ {
		if end+1 < len(ranges) && ranges[end+1] == ranges[end]+1 {
			continue
		}
		interval := fmt.Sprint(ranges[start])
		if end > start {
			interval += fmt.Sprint("-", ranges[end])
		}
		intervals, start = append(intervals, interval), end+1
	}
	return formatShortList(intervals)
}

func formatShortList(elements []string) string {
	if len(elements) > maxListLength {
		return fmt.Sprintf("%s and %d more", strings.Join(elements[:maxListLength], ", "), len(elements)-maxListLength)
	}
	return strings.Join(elements, ", ")
}
