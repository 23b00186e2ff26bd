package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"leasekv/internal/admin"
)

// formatBlockages gives each cause once, with the nodes that report it.
func formatBlockages(nodes []admin.NodeReport) string {
	nodeNames, rangeCounts := map[string][]string{}, map[string]int{}
	for _, node := range nodes {
		if node.Status == nil {
			continue
		}
		for _, blockage := range node.Status.Blockages {
			nodeNames[blockage.Cause] = append(nodeNames[blockage.Cause], node.Name)
			rangeCounts[blockage.Cause] = max(rangeCounts[blockage.Cause], blockage.RangeCount)
		}
	}
	var text strings.Builder
	causes := slices.Sorted(maps.Keys(nodeNames))
	slices.SortStableFunc(causes, func(a, b string) int { return len(nodeNames[b]) - len(nodeNames[a]) })
	for _, cause := range causes[:min(len(causes), maxProblemLineCount)] {
		fmt.Fprintf(&text, "Up to %d ranges are blocked at %s: %s.\n", rangeCounts[cause], formatShortList(nodeNames[cause]), cause)
	}
	// Without a majority of the voters, no node may be left to report a cause.
	isMajorityDown := slices.ContainsFunc(nodes, func(node admin.NodeReport) bool { return node.Status == nil }) &&
		slices.ContainsFunc(nodes, func(node admin.NodeReport) bool {
			return node.Status != nil && node.Status.LeaderlessRangeCount > 0 && node.Status.LeasedRangeCount < node.Status.RangeCount
		})
	if len(causes) == 0 && isMajorityDown {
		text.WriteString("Some ranges have neither a leader nor a lease. Both need a majority of the range's voters.\n")
	}
	if len(causes) > 0 || isMajorityDown {
		text.WriteString("Start every node that is down. If the ranges stay blocked, leasekv recover shows how they can be resumed.\n")
	}
	return text.String()
}
