package faultsuite

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const (
	maxCompactLength = 1900
	maxOutlierCount  = 100_000
)

// GetMissCount returns the number of rows that missed a target.
func (r *Report) GetMissCount() (missCount int) {
	for _, row := range r.Rows {
		missCount += min(len(row.Misses), 1)
	}
	return missCount
}

// FormatTable returns every row and finding.
func (r *Report) FormatTable() string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, "\tuntouched nodes\t\t\t\t\t\t\t\t\t\ttouched nodes\t\t\t\t\t")
	fmt.Fprintln(writer, "episode\tslowest write ms\tlimit\tat s\tfailed\tcheck p99\tmax\tlimit\tfailed\tidle max\tdelayed\tfailed reads\twithin ms\trecovery s\tanswer ms\tpipeline ms\tmisses")
	for _, row := range r.Rows {
		fmt.Fprintf(writer, "%s\t%.0f\t%.0f\t%.1f\t%d\t%v\t%.0f\t%.0f\t%d\t%v\t%d\t%d/%d\t%.0f\t%.1f\t%.0f\t%.0f\t%s\n", row.Name,
			row.SlowestWrite, row.WriteLimit, row.SlowestWriteSeconds, row.FailedWriteCount, row.CheckP99, row.SlowestCheck, row.CheckLimit, row.FailedCheckCount,
			row.SlowestIdleRead, row.DelayedIdleCount, row.TouchedFailedReadCount, row.TouchedReadCount, row.SlowestTouchedReadError,
			row.RecoverySeconds, row.SlowestAnswer, row.SlowestPipeline, strings.Join(row.Misses, ","))
	}
	_ = writer.Flush() // A strings.Builder never fails.
	if err := r.Err(); err != nil {
		fmt.Fprintln(&text, err)
	}
	return text.String() + r.formatSummary()
}

// FormatCompactTable returns at most 1,900 characters. Misses are given by their initials. If not all rows fit, it
// keeps those whose slowest write is worst against its limit.
func (r *Report) FormatCompactTable() string {
	const maxFindingsLength = 500
	footer := r.formatSummary()
	if err := r.Err(); err != nil {
		footer = fmt.Sprintf("%.*s\n%s", maxFindingsLength, err, footer)
	}
	rows := slices.Clone(r.Rows)
	for {
		var text strings.Builder
		fmt.Fprintln(&text, "episode write@s/failed p99/max idle/delayed refusal recovery answer misses")
		for _, row := range rows {
			fmt.Fprintf(&text, "%s %.0f@%.1f/%d %.1f/%.0f %.0f/%d %.0f %.1f %.0f ", row.Name, row.SlowestWrite, row.SlowestWriteSeconds, row.FailedWriteCount,
				row.CheckP99, row.SlowestCheck, row.SlowestIdleRead, row.DelayedIdleCount, row.SlowestTouchedReadError, row.RecoverySeconds, row.SlowestAnswer)
			for _, miss := range row.Misses {
				text.WriteString(strings.ToUpper(miss[:1]))
			}
			text.WriteByte('\n')
		}
		if len(rows) < len(r.Rows) {
			fmt.Fprintf(&text, "%d more rows in report.json\n", len(r.Rows)-len(rows))
		}
		if text.Len()+len(footer) <= maxCompactLength || len(rows) == 0 {
			return text.String() + footer
		}
		slices.SortStableFunc(rows, func(a, b Row) int {
			return cmp.Or(cmp.Compare(b.FailedWriteCount, a.FailedWriteCount), cmp.Compare(b.SlowestWrite-b.WriteLimit, a.SlowestWrite-a.WriteLimit))
		})
		rows = rows[:len(rows)-1]
	}
}

func (r *Report) formatSummary() string {
	commandCount := 0
	for _, count := range r.ConsistencyCounts {
		commandCount += count
	}
	return fmt.Sprintf("%d violations, %d problems, %d availability failures, %d of %d episodes missed a target; %d checks, %d writes, %d read back, %d promise commands\n",
		len(r.Violations), len(r.Problems), len(r.listFailures()), r.GetMissCount(), len(r.Rows), r.CheckCount, r.WriteCount, r.ReadBackCount, commandCount)
}

// formatOutliers lists the requests at untouched nodes that failed or missed a target, with start times that can be
// compared with the nodes' logs.
func formatOutliers(samples *sampleLog, windows []*window) []byte {
	var lines []string
	for s := range samples.locateSamples(windows) {
		w := windows[s.windowIndex]
		latency := convertMilliseconds(float64(s.milliseconds))
		isSlow := !s.isConsistencyCommand() && latency > w.writeLimit
		isDelayed := s.neighborOutage == nil && (s.isDelayedIdleRead() || s.kind == purchaseReadSample && w.checkLimit > 0 && latency > w.checkLimit)
		if w.writeLimit > 0 && s.outage == nil && (s.isUnexpectedFailure() || isSlow || isDelayed) && len(lines) < maxOutlierCount {
			lines = append(lines, fmt.Sprintf("%s %s %v %s %s %.0fms failed=%v\n", formatTime(samples.origin.Add(s.start)), w.name,
				(s.start-w.faultStart).Round(time.Millisecond), s.node.name, sampleKindNames[s.kind], s.milliseconds, s.isFailure))
		}
	}
	slices.Sort(lines)
	return []byte(strings.Join(lines, ""))
}

func formatTime(instant time.Time) string { return instant.UTC().Format("15:04:05.000") }
