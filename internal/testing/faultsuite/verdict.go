package faultsuite

import "fmt"

const (
	// latencyMargin is the time in milliseconds by which a request must exceed its target to fail the run. A stall of
	// a shared machine stays below it; a further lease expiry and election do not.
	latencyMargin = 1000
	// A check's margin is minCheckMargin plus stallFactor times the slowest read of idle keys, which measures the machine's
	// stalls. On a quiet machine that is less than the wait for a lease expiry.
	minCheckMargin, stallFactor = 100, 10
	// maxDelayedIdlePercent is the percentage of one node's idle reads that may take delayThreshold or longer.
	maxDelayedIdlePercent = 50
)

// listFailures returns the reasons for which the episode fails the run. Unlike Misses, they allow for a slow machine.
func (row *Row) listFailures() (failures []string) {
	requireAtMost := func(name string, value, limit float64) {
		if value > limit {
			failures = append(failures, fmt.Sprintf("%s: %s is %.0f, expected at most %.0f", row.Name, name, value, limit))
		}
	}
	requireAtMost("slowest_answer_ms", float64(row.SlowestAnswer), answerLimit+latencyMargin)
	if row.WriteLimit == 0 {
		return failures
	}
	if row.WriteCount == 0 || row.CheckCount == 0 {
		failures = append(failures, fmt.Sprintf("%s: write_count is %d and check_count is %d, expected at least 1 each", row.Name, row.WriteCount, row.CheckCount))
	}
	requireAtMost("failed_write_count", float64(row.FailedWriteCount), 0)
	requireAtMost("failed_check_count", float64(row.FailedCheckCount), 0)
	requireAtMost("failed_command_count", float64(row.FailedCommandCount), 0)
	requireAtMost("slowest_write_ms", float64(row.SlowestWrite), float64(row.WriteLimit+latencyMargin))
	// A read may wait for a write of its key that is in flight.
	requireAtMost("slowest_read_ms", float64(row.SlowestRead), float64(row.WriteLimit+latencyMargin))
	if row.CheckLimit > 0 {
		requireAtMost("slowest_check_ms", float64(row.SlowestCheck), float64(row.CheckLimit+min(minCheckMargin+stallFactor*row.SlowestIdleRead, latencyMargin)))
	}
	requireAtMost("delayed_idle_read_percent", row.DelayedIdlePercent, maxDelayedIdlePercent)
	return failures
}

func (r *Report) listFailures() (failures []string) {
	for index := range r.Rows {
		failures = append(failures, r.Rows[index].listFailures()...)
	}
	return failures
}
