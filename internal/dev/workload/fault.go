package workload

import (
	"fmt"
	"slices"
	"time"
)

// Fault is an interval of the measurement during which something was done to Sites, which may be empty.
type Fault struct {
	Label string        `json:"label"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	Sites []string      `json:"sites"`
}

// FaultReport covers the requests that were scheduled during a fault.
type FaultReport struct {
	Fault    Fault          `json:"fault"`
	Affected IntervalReport `json:"affected_sites"`
	Others   IntervalReport `json:"other_sites"`
}

// IntervalReport is what a group of sites measured in an interval. Its quantiles are up to 12.5% too high.
type IntervalReport struct {
	WorstSite         string       `json:"worst_site"`
	Checks            Latency      `json:"checks"` // Of WorstSite.
	CheckFailureCount uint64       `json:"check_failure_count"`
	WriteFailureCount uint64       `json:"write_failure_count"`
	SlowestWrite      Milliseconds `json:"slowest_write_ms"`
	SlowestCheck      Milliseconds `json:"slowest_check_ms"`
	SlowestCheckSite  string       `json:"slowest_check_site"`
}

// AddFault appends the figures of an interval to Faults.
func (r *Report) AddFault(fault Fault) error {
	if fault.Start < 0 || fault.End <= fault.Start || fault.Start >= r.Profile.Duration {
		return fmt.Errorf("fault %q from %v to %v is not an interval of the %v measured", fault.Label, fault.Start, fault.End, r.Profile.Duration)
	}
	for _, name := range fault.Sites {
		if !slices.ContainsFunc(r.Sites, func(site SiteReport) bool { return site.Name == name }) {
			return fmt.Errorf("site %q of fault %q is not in the cluster", name, fault.Label)
		}
	}
	report := FaultReport{Fault: fault}
	for _, site := range r.siteResults {
		group := &report.Others
		if slices.Contains(fault.Sites, site.Name) {
			group = &report.Affected
		}
		total := site.Statistics.mergeBuckets(fault.Start, fault.End, r.Profile.BucketWidth)
		checks := total.Checks.summarizeLatency()
		if checks.P99 > group.Checks.P99 {
			group.WorstSite, group.Checks = site.Name, checks
		}
		if checks.Max > group.SlowestCheck {
			group.SlowestCheckSite, group.SlowestCheck = site.Name, checks.Max
		}
		group.CheckFailureCount += total.Checks.FailureCount
		group.WriteFailureCount += total.WriteFailureCount
		group.SlowestWrite = max(group.SlowestWrite, toMilliseconds(total.SlowestWrite))
	}
	r.Faults = append(r.Faults, report)
	return nil
}

func (f *FaultReport) formatText() string {
	return fmt.Sprintf("Fault %q, %v to %v\n", f.Fault.Label, f.Fault.Start, f.Fault.End) +
		f.Others.formatText("other sites") + f.Affected.formatText("affected")
}

func (i *IntervalReport) formatText(label string) string {
	if i.WorstSite == "" {
		return ""
	}
	return fmt.Sprintf("  %s: slowest write %v ms, slowest check %v ms at %s, %d writes and %d checks failed; checks at %s %s\n",
		label, i.SlowestWrite, i.SlowestCheck, i.SlowestCheckSite, i.WriteFailureCount, i.CheckFailureCount, i.WorstSite, i.Checks.formatQuantiles())
}
