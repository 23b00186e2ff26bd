package workload

import (
	"fmt"
	"strings"
)

// A site's check p99 must be at most minCheckLimit, or at most checkAllowance above the p99 of its control, which has the
// delays of the machines and the network.
const minCheckLimit, checkAllowance Milliseconds = 5, 3

// applyCheckLimit grants no allowance for a control that failed, and fails a site without checks.
func (s *SiteReport) applyCheckLimit() {
	s.CheckLimit = minCheckLimit
	if !s.Control.P99.IsFailure() {
		s.CheckLimit = max(minCheckLimit, s.Control.P99+checkAllowance)
	}
	s.IsWithinLimit = s.Checks.Count > 0 && !s.dependsOnFallback() && s.Checks.P99 <= s.CheckLimit
}

// dependsOnFallback reports whether other sites answered enough reads to set the p99. An emulated WAN does not delay those.
func (s *SiteReport) dependsOnFallback() bool {
	return 100*uint64(s.FallbackCount) > s.Checks.Count+s.Control.Count
}

func (s *SiteReport) formatVerdict() string {
	switch {
	case s.IsWithinLimit:
		return "met"
	case s.Checks.Count == 0:
		return "NO CHECKS"
	case s.dependsOnFallback():
		return "NOT LOCAL"
	}
	return "MISSED"
}

func (r *Report) formatLimitTable() string {
	rows := []string{"site\tcheck p99\tcontrol p50\tp99\tlate p99\tgenerator steal\tnode steal\thedges\tfallbacks\tlimit\tverdict\t"}
	for _, s := range r.Sites {
		rows = append(rows, fmt.Sprintf("%s\t%v\t%v\t%v\t%v\t%s\t%s\t%d\t%d\t%v\t%s\t", s.Name, s.Checks.P99, s.Control.P50, s.Control.P99, s.Lateness.P99,
			formatShare(s.GeneratorSteal), formatShare(s.NodeSteal), s.HedgeCount, s.FallbackCount, s.CheckLimit, s.formatVerdict()))
	}
	return "\n" + formatTable(rows)
}

// formatLimitSummary returns the empty string for a run without a control.
func (r *Report) formatLimitSummary() string {
	if r.Total.Control.Count == 0 {
		return ""
	}
	text := fmt.Sprintf("Check limit: met at %d of %d sites; control p99 %v ms; highest steal %s at generators, %s at nodes",
		len(r.Sites)-len(r.SitesOverLimit), len(r.Sites), r.Total.Control.P99, formatShare(r.Total.GeneratorSteal), formatShare(r.Total.NodeSteal))
	if len(r.SitesOverLimit) > 0 {
		text += "; not met at " + strings.Join(r.SitesOverLimit, ", ")
	}
	return text + "\n"
}
