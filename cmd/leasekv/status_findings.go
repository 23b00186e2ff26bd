package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
)

func matchKind(kind status.ProblemKind) func(admin.Finding) bool {
	return func(finding admin.Finding) bool { return finding.Kind == kind }
}

// formatFindings shortens long lists unless isComplete is set.
func formatFindings(findings []admin.Finding, isComplete bool) string {
	var text strings.Builder
	for _, finding := range findings {
		firstSeparator, itemSeparator, detailSeparator := " ", ".\n  ", ": "
		if finding.Kind == status.ClockDisputed {
			itemSeparator, detailSeparator = ", ", " is "
		} else if len(finding.Items) > 1 {
			firstSeparator = "\n  "
		}
		var items []string
		for _, item := range finding.Items {
			names := status.FormatNames(item.Nodes)
			if isComplete {
				names = strings.Join(item.Nodes, ", ")
			}
			parts := slices.DeleteFunc([]string{names, item.Detail}, func(part string) bool { return part == "" })
			items = append(items, strings.Join(parts, detailSeparator))
		}
		if !isComplete && len(items) > maxProblemLineCount {
			items = append(items[:maxProblemLineCount], fmt.Sprintf("and %d more that --nodes lists", len(items)-maxProblemLineCount))
		}
		fmt.Fprintf(&text, "%s:%s%s.\n  %s\n", finding.Title, firstSeparator, strings.Join(items, itemSeparator), finding.Remedy)
	}
	return text.String()
}
