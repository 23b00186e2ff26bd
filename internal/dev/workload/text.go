package workload

import (
	"fmt"
	"strings"
	"text/tabwriter"
)

var groupNames = [...]string{"voters", "non-voters"}

// formatTable aligns rows of tab-terminated cells.
func formatTable(rows []string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = table.Write([]byte(strings.Join(rows, "\n") + "\n")) // A strings.Builder never fails.
	_ = table.Flush()
	return text.String()
}

func formatShare(share *float64) string {
	if share == nil {
		return "-"
	}
	return fmt.Sprintf("%.2f%%", 100**share)
}

func (s *SiteReport) formatRow(label string) string {
	return fmt.Sprintf("%s\t%d\t%v\t%v\t%v\t%v\t%v\t%v\t%s\t%s\t%d\t%v\t%v\t%v\t%d/%d\t%d/%d\t%d\t", label,
		s.Checks.Count, s.Checks.P50, s.Checks.P99, s.Checks.P999, s.Checks.Max, s.HotChecks.P99, s.AbsentChecks.P99,
		formatShare(s.LocalReadShare), formatShare(s.ImmediateReadShare), s.Writes.Count, s.Writes.P50, s.Writes.P99, s.Writes.Max,
		s.RefusedCheckCount, s.RefusedWriteCount, s.UnknownCheckCount, s.UnknownWriteCount, s.ViolationCount)
}

func (u *Usage) formatRow(label string) string {
	return fmt.Sprintf("%s\t%.3f\t%.0f\t%.0f\t%.0f\t%.0f\t", label,
		u.Cores, u.WANSendRate/1e3, u.WANReceiveRate/1e3, u.SiteSendRate/1e3, u.ResidentBytes/1e6)
}

// FormatText returns the report as text, without the timelines.
func (r *Report) FormatText() string {
	var text strings.Builder
	text.WriteString(r.formatRates())
	text.WriteString("Latencies are in ms from the scheduled send; a failed request counts as inf. Pairs are checks/writes.\n\n")
	rows := []string{"site\tchecks\tp50\tp99\tp99.9\tmax\thot p99\tabsent p99\tlocal\tno wait\twrites\tp50\tp99\tmax\trefused\tunknown\tviolations\t"}
	for _, site := range r.Sites {
		rows = append(rows, site.formatRow(site.Name))
	}
	text.WriteString(formatTable(append(rows, r.Total.formatRow("all"), r.WorstSite.formatRow("worst: "+r.WorstSite.Name))))
	return text.String() + r.formatLimitTable() + r.formatUsage() + "\n" + r.formatFindings()
}

// FormatSummary returns the main figures in a few lines.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	worst, total := &r.WorstSite, &r.Total
	text.WriteString(r.formatRates())
	fmt.Fprintf(&text, "Checks: worst site %s %s, hot p99 %v ms; all sites %s\n", worst.Name, worst.Checks.formatQuantiles(), worst.HotChecks.P99, total.Checks.formatQuantiles())
	fmt.Fprintf(&text, "Writes: %s\n", total.Writes.formatQuantiles())
	for index, group := range []GroupUsage{r.Voters, r.NonVoters} {
		if group.NodeCount > 0 {
			fmt.Fprintf(&text, "%d %s, median/max: %.3f/%.3f cores, WAN out %.0f/%.0f kB/s, in %.0f/%.0f kB/s, resident %.0f/%.0f MB\n",
				group.NodeCount, groupNames[index], group.Median.Cores, group.Max.Cores, group.Median.WANSendRate/1e3, group.Max.WANSendRate/1e3,
				group.Median.WANReceiveRate/1e3, group.Max.WANReceiveRate/1e3, group.Median.ResidentBytes/1e6, group.Max.ResidentBytes/1e6)
		}
	}
	return text.String() + r.formatFindings()
}

func (l Latency) formatQuantiles() string {
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v ms (%d of %d failed)", l.P50, l.P99, l.P999, l.MaxSuccess, l.FailureCount, l.Count)
}

func (r *Report) formatRates() string {
	return fmt.Sprintf("%d sites, %d keys (%s, %s values), %v: %.0f reads/s and %.0f writes/s succeeded\n",
		len(r.Sites), r.Profile.KeyCount, r.Profile.Distribution, r.Profile.ValueSizes, r.Profile.Duration, r.ReadRate, r.WriteRate)
}

func (r *Report) formatFindings() string {
	var text strings.Builder
	text.WriteString(r.formatLimitSummary())
	if r.Overload != nil {
		text.WriteString(r.Overload.formatText())
	}
	for _, fault := range r.Faults {
		text.WriteString(fault.formatText())
	}
	fmt.Fprintf(&text, "Freeze probe: %d writes (%d failed), p50 %v ms, p99 %v ms; %d reads at the farthest site (%d failed), p50 %v ms, p99 %v ms\n",
		r.ProbeWrites.Count, r.ProbeWrites.FailureCount, r.ProbeWrites.P50, r.ProbeWrites.P99,
		r.ProbeReads.Count, r.ProbeReads.FailureCount, r.ProbeReads.P50, r.ProbeReads.P99)
	if last := r.LastOldValue; last.Count > 0 {
		fmt.Fprintf(&text, "Last old value at any site: %d freezes (%d failed), p50 %v ms, p99 %v ms after the command; the reply comes after p50 %v ms\n",
			last.Count, last.FailureCount, last.P50, last.P99, r.ProbeWrites.P50)
	}
	fmt.Fprintf(&text, "Generator: %.2f cores; sends were late by p50 %v ms, p99 %v ms, p99.9 %v ms, max %v ms\n",
		r.GeneratorCores, r.Lateness.P50, r.Lateness.P99, r.Lateness.P999, r.Lateness.Max)
	if r.MissingResultCount > 0 {
		fmt.Fprintf(&text, "Missing: the results of %d processes\n", r.MissingResultCount)
	}
	if r.TakenOverCount > 0 {
		fmt.Fprintf(&text, "Taken over from failed machines: %d requests\n", r.TakenOverCount)
	}
	fmt.Fprintf(&text, "Read back %d keys. Violations: %d\n", r.ReadBackCount, r.Total.ViolationCount)
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "VIOLATION %s\n", violation)
	}
	for _, problem := range r.Problems {
		fmt.Fprintf(&text, "NOT EVIDENCE %s\n", problem)
	}
	return text.String()
}

func (r *Report) formatUsage() string {
	if len(r.Nodes) == 0 {
		return ""
	}
	rows := []string{"per node\tcores\tWAN out kB/s\tWAN in kB/s\tsite out kB/s\tresident MB\t"}
	for index, group := range []GroupUsage{r.Voters, r.NonVoters} {
		if group.NodeCount > 0 {
			label := fmt.Sprintf("%d %s", group.NodeCount, groupNames[index])
			rows = append(rows, group.Median.formatRow(label+", median"), group.Max.formatRow(label+", max")+"  busiest: "+group.BusiestNode)
		}
	}
	return fmt.Sprintf("\n%sWAN bytes per write: %.0f\n", formatTable(rows), r.WANBytesPerWrite)
}

// FormatTimeline returns the timeline of all sites together as text, with the worst site of each bucket.
func (r *Report) FormatTimeline() string {
	rows := []string{"seconds\tchecks\tfailed\tp99\tmax\tworst site\tits p99\twrites\tfailed\tslowest\t"}
	for index, bucket := range r.Total.Timeline {
		worstName, worstP99 := "-", Milliseconds(0)
		for _, site := range r.Sites {
			if index < len(site.Timeline) && site.Timeline[index].CheckP99 > worstP99 {
				worstName, worstP99 = site.Name, site.Timeline[index].CheckP99
			}
		}
		rows = append(rows, fmt.Sprintf("%.1f\t%d\t%d\t%v\t%v\t%s\t%v\t%d\t%d\t%v\t", bucket.StartSeconds, bucket.CheckCount, bucket.CheckFailureCount,
			bucket.CheckP99, bucket.CheckMax, worstName, worstP99, bucket.WriteCount, bucket.WriteFailureCount, bucket.SlowestWrite))
	}
	return formatTable(rows)
}
