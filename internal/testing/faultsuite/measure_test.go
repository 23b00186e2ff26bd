package faultsuite

import (
	"strings"
	"testing"
)

func TestCompactTableKeepsTheWorstRow(t *testing.T) {
	report := Report{Rows: append(make([]Row, 300), Row{Name: "worst", SlowestWrite: 3000}), Violations: []string{strings.Repeat("x", 5000)}}
	if table := report.FormatCompactTable(); len(table) > maxCompactLength || !strings.Contains(table, "worst") {
		t.Errorf("the table has %d characters, expected at most %d and the worst row:\n%s", len(table), maxCompactLength, table)
	}
}

func TestUnknownScenarioIsAnError(t *testing.T) {
	if _, err := selectScenarios([]string{"v-*", "absent"}, 1); err == nil || !strings.Contains(err.Error(), `"absent"`) {
		t.Errorf("error is %v, expected one that names the pattern", err)
	}
}

func TestNodeScenariosNeedSeveralNodesPerSite(t *testing.T) {
	for nodesPerSite, isValid := range map[int]bool{1: false, 2: true} {
		if _, err := selectScenarios([]string{"node-*"}, nodesPerSite); (err == nil) != isValid {
			t.Errorf("error is %v with %d nodes per site", err, nodesPerSite)
		}
	}
}
