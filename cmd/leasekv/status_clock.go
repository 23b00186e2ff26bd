package main

import (
	"fmt"
	"math"
	"strings"
	"time"

	"leasekv/internal/admin"
)

// formatClockProblems names the nodes whose clocks the voters contradict, and those without a clock source.
func formatClockProblems(nodes []admin.NodeReport, isComplete bool) string {
	var disputed, withoutSource []string
	for _, node := range nodes {
		if node.Status == nil || node.Status.RangeCount == 0 {
			continue
		}
		if node.Status.IsClockDisputed {
			disputed = append(disputed, node.Name+" is "+formatClockOffset(node.Status.ClockOffsetMs))
		}
		if !node.Status.HasClockSource {
			withoutSource = append(withoutSource, node.Name)
		}
	}
	var text strings.Builder
	writeProblem := func(problem string, items []string, remedy string) {
		if !isComplete && len(items) > maxProblemLineCount {
			items = append(items[:maxProblemLineCount], fmt.Sprintf("and %d more that --nodes lists", len(items)-maxProblemLineCount))
		}
		if len(items) > 0 {
			fmt.Fprintf(&text, "%s: %s.\n  Reads of keys being written wait longer there. %s\n", problem, strings.Join(items, ", "), remedy)
		}
	}
	writeProblem("Clocks that disagree with the voters", disputed,
		"Check the time source; if that is right, the site's paths are asymmetric: set clock.asymmetry.")
	writeProblem("Nodes whose clock source gives no error bound", withoutSource,
		"Run chronyd, with clock.source = 'chrony'; if it runs, the node's log has the cause.")
	return text.String()
}

func formatClockOffset(milliseconds float64) string {
	magnitude := time.Duration(math.Abs(milliseconds) * float64(time.Millisecond)).Round(100 * time.Microsecond)
	if milliseconds < 0 {
		return fmt.Sprint(magnitude, " behind")
	}
	return fmt.Sprint(magnitude, " ahead")
}
