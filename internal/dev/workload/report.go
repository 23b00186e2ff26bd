package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const defaultMinSuccessRatio = 0.5

// Report is the outcome of a run. Rates are per second, and count only what succeeded.
type Report struct {
	Profile   Profile   `json:"profile"`
	StartTime time.Time `json:"start_time"` // Time zero of the timelines.
	ReadRate  float64   `json:"read_rate"`
	WriteRate float64   `json:"write_rate"`
	// Total covers all sites together. Its ViolationCount adds the keys whose history is not linearizable.
	Total SiteReport `json:"total"`
	// WorstSite is the element of Sites with the highest check p99, without its timeline.
	WorstSite SiteReport   `json:"worst_site"`
	Sites     []SiteReport `json:"sites"`
	// SitesOverLimit names the sites whose IsWithinLimit is false.
	SitesOverLimit []string `json:"sites_over_limit"`

	ProbeWrites Latency `json:"probe_writes"` // The time for a freeze to be acknowledged.
	ProbeReads  Latency `json:"probe_reads"`  // From that acknowledgement to the reply at the farthest site.
	// LastOldValue is the time from the command of a timed freeze until no site returns the old value.
	LastOldValue Latency `json:"last_old_value"`

	Nodes            []NodeUsage `json:"nodes"` // Without those that restarted or did not answer.
	Voters           GroupUsage  `json:"voters"`
	NonVoters        GroupUsage  `json:"non_voters"`
	WANBytesPerWrite float64     `json:"wan_bytes_per_write"` // All WAN traffic of Nodes, leases included.

	// Lateness is the delay from the scheduled to the actual send. All latencies include Lateness.
	Lateness       Latency `json:"generator_lateness"`
	GeneratorCores float64 `json:"generator_cores"` // Of the busiest process.
	// MissingResultCount counts the processes whose share of the load is not in a merged report.
	MissingResultCount int `json:"missing_result_count"`

	// TakenOverCount counts the requests that processes sent for failed machines of their sites.
	TakenOverCount uint64 `json:"taken_over_count"`

	Overload *OverloadReport `json:"overload,omitempty"`
	Faults   []FaultReport   `json:"faults,omitempty"` // See AddFault.

	ReadBackCount uint64   `json:"read_back_count"`
	Violations    []string `json:"violations"` // The first few.
	Problems      []string `json:"problems"`   // Reasons why the run is not evidence.

	siteResults []siteResult
}

// SiteReport is what the clients of one site measured.
type SiteReport struct {
	Name         string  `json:"name"`
	Checks       Latency `json:"checks"`
	HotChecks    Latency `json:"hot_checks"`    // Of the most read card, which has the hot key.
	AbsentChecks Latency `json:"absent_checks"` // Of cards whose token is absent.
	Writes       Latency `json:"writes"`
	Control      Latency `json:"control"`
	Lateness     Latency `json:"generator_lateness"`
	// CheckLimit is the highest check p99 that the control allows.
	CheckLimit    Milliseconds `json:"check_limit_ms"`
	IsWithinLimit bool         `json:"is_within_limit"`
	// These are the highest shares of steal on any machine of the generators, and of the nodes, or nil if none is known.
	GeneratorSteal *float64 `json:"generator_steal_share"`
	NodeSteal      *float64 `json:"node_steal_share"`
	HedgeCount     int64    `json:"hedge_count"`    // Reads, including controls, that were also sent to another node.
	FallbackCount  int64    `json:"fallback_count"` // Reads that another site answered.
	Outcomes
	// LocalReadShare is the share of reads answered inside the site, and ImmediateReadShare the share that did not
	// wait either. They are nil without status counters.
	LocalReadShare     *float64 `json:"local_read_share"`
	ImmediateReadShare *float64 `json:"immediate_read_share"`
	Timeline           []Bucket `json:"timeline,omitempty"`
}

// Bucket covers the requests that were scheduled in one interval of Profile.BucketWidth.
type Bucket struct {
	StartSeconds      float64      `json:"start_s"`
	CheckCount        uint64       `json:"check_count"`
	CheckFailureCount uint64       `json:"check_failure_count"`
	CheckP99          Milliseconds `json:"check_p99_ms"`
	CheckMax          Milliseconds `json:"check_max_ms"` // Of the checks that succeeded.
	WriteCount        uint64       `json:"write_count"`
	WriteFailureCount uint64       `json:"write_failure_count"`
	SlowestWrite      Milliseconds `json:"slowest_write_ms"` // Until its reply, failure or timeout.
}

// Err returns an error if the run found a violation or is not evidence.
func (r *Report) Err() error { return joinFindings(r.Violations, r.Problems) }

func joinFindings(violations, problems []string) error {
	var errs []error
	if len(violations) > 0 {
		errs = append(errs, errors.New("violation: "+violations[0]))
	}
	for _, problem := range problems {
		errs = append(errs, errors.New(problem))
	}
	return errors.Join(errs...)
}

func newReport(result *Result, resultCount int) *Report {
	slices.SortFunc(result.Nodes, func(a, b NodeUsage) int { return cmp.Compare(a.Name, b.Name) })
	report := &Report{
		Profile: result.Profile, StartTime: result.StartTime, Nodes: result.Nodes, siteResults: result.Sites,
		Voters: summarizeUsage(result.Nodes, true), NonVoters: summarizeUsage(result.Nodes, false),
		GeneratorCores: result.GeneratorCores, ReadBackCount: result.ReadBackCount, Problems: result.Problems,
		Violations: result.Violations[:min(len(result.Violations), 2*maxViolationMessages)],
	}
	var total siteStatistics
	processCount := 0
	for _, site := range result.Sites {
		total.merge(&site.Statistics)
		processCount += site.getProcessCount(result.PartCount > 0)
		nodes := slices.DeleteFunc(slices.Clone(result.Nodes), func(node NodeUsage) bool { return node.Site != site.Name })
		report.Sites = append(report.Sites, newSiteReport(site.Name, &site.Statistics, nodes, result.Profile.BucketWidth))
	}
	for _, site := range report.Sites {
		if !site.IsWithinLimit {
			report.SitesOverLimit = append(report.SitesOverLimit, site.Name)
		}
	}
	if result.ShareName != "" {
		report.MissingResultCount = processCount - resultCount
	}
	report.Total = newSiteReport("all", &total, result.Nodes, result.Profile.BucketWidth)
	report.Total.ViolationCount += result.InvalidKeyCount
	report.WorstSite = slices.MaxFunc(report.Sites, func(a, b SiteReport) int { return cmp.Compare(a.Checks.P99, b.Checks.P99) })
	report.WorstSite.Timeline = nil
	report.ProbeWrites = total.Latencies[probeWriteLatency].summarizeLatency()
	report.ProbeReads = total.Latencies[probeReadLatency].summarizeLatency()
	report.LastOldValue = summarizeFreezeDelays(total.FreezeDelays)
	report.Lateness = report.Total.Lateness
	report.TakenOverCount, report.Overload = total.TakenOverCount, newOverloadReport(&result.Profile, &total)

	seconds := result.Profile.Duration.Seconds()
	report.ReadRate = float64(total.Latencies[purchaseReadLatency].SuccessCount) * keysPerCard / seconds
	report.WriteRate = float64(total.Latencies[writeLatency].SuccessCount) / seconds
	if report.WriteRate > 0 {
		writeRate := report.WriteRate + float64(total.Latencies[probeWriteLatency].SuccessCount)/seconds
		for _, node := range result.Nodes {
			report.WANBytesPerWrite += node.WANSendRate / writeRate
		}
	}
	report.requireSuccesses("checks", report.Total.Checks, result.MinSuccessRatio)
	if result.Profile.WriteRate+result.Profile.HotWriteRate > 0 {
		report.requireSuccesses("writes", report.Total.Writes, result.MinSuccessRatio)
	}
	return report
}

func (r *Report) requireSuccesses(name string, latency Latency, minRatio float64) {
	if successCount := latency.Count - latency.FailureCount; successCount == 0 || float64(successCount) < minRatio*float64(latency.Count) {
		r.Problems = append(r.Problems,
			fmt.Sprintf("only %d of %d %s succeeded, expected at least %.0f%%", successCount, latency.Count, name, 100*minRatio))
	}
}

func newSiteReport(name string, statistics *siteStatistics, nodes []NodeUsage, bucketWidth time.Duration) SiteReport {
	report := SiteReport{
		Name: name, Outcomes: statistics.Outcomes,
		Checks:       statistics.Latencies[purchaseReadLatency].summarizeLatency(),
		HotChecks:    statistics.Latencies[hotReadLatency].summarizeLatency(),
		AbsentChecks: statistics.Latencies[absentReadLatency].summarizeLatency(),
		Writes:       statistics.Latencies[writeLatency].summarizeLatency(),
		Control:      statistics.Latencies[controlLatency].summarizeLatency(),
		Lateness:     statistics.Latencies[sendLateness].summarizeLatency(),
		HedgeCount:   statistics.HedgeCount, FallbackCount: statistics.FallbackCount,
	}
	report.applyCheckLimit()
	if len(statistics.StealShares) > 0 {
		report.GeneratorSteal = new(slices.Max(statistics.StealShares))
	}
	var readCount, localCount, immediateCount float64
	for _, node := range nodes {
		if node.StealShare >= 0 && (report.NodeSteal == nil || node.StealShare > *report.NodeSteal) {
			report.NodeSteal = new(node.StealShare)
		}
		readCount += float64(node.ReadCount)
		localCount += float64(node.LocalReadCount)
		immediateCount += float64(node.ImmediateReadCount)
	}
	if readCount > 0 {
		report.LocalReadShare, report.ImmediateReadShare = new(localCount/readCount), new(immediateCount/readCount)
	}
	for index, bucket := range statistics.Timeline {
		checks := bucket.Checks.summarizeLatency()
		report.Timeline = append(report.Timeline, Bucket{
			StartSeconds: (time.Duration(index) * bucketWidth).Seconds(),
			CheckCount:   checks.Count, CheckFailureCount: checks.FailureCount, CheckP99: checks.P99, CheckMax: checks.MaxSuccess,
			WriteCount: bucket.WriteCount, WriteFailureCount: bucket.WriteFailureCount, SlowestWrite: toMilliseconds(bucket.SlowestWrite),
		})
	}
	return report
}
