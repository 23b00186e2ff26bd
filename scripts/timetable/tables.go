package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/dev/workload"
)

func printRow(cells ...string) { fmt.Println("|", strings.Join(cells, " | "), "|") }

func printHeader(cells ...string) {
	fmt.Println()
	printRow(cells...)
	fmt.Println(strings.Repeat("|---", len(cells)) + "|")
}

// formatNumber writes the infinite latency of a failed request as "failed".
func formatNumber(value float64) string {
	switch {
	case math.IsInf(value, 1):
		return "failed"
	case value >= 100:
		return fmt.Sprintf("%.0f", value)
	case value >= 10:
		return fmt.Sprintf("%.1f", value)
	default:
		return fmt.Sprintf("%.2f", value)
	}
}

// formatQuantiles returns the median, the 90th percentile and the maximum, or nothing for no elements.
func formatQuantiles[Element any](elements []Element, getValue func(Element) float64) string {
	if len(elements) == 0 {
		return ""
	}
	values := make([]float64, len(elements))
	for index, element := range elements {
		values[index] = getValue(element)
	}
	slices.Sort(values)
	getQuantile := func(share float64) string { return formatNumber(values[int(math.Ceil(share*float64(len(values))))-1]) }
	return getQuantile(0.5) + "; " + getQuantile(0.9) + "; " + getQuantile(1)
}

func printLatencies(report *workload.Report) {
	printHeader("Time in ms", "Count", "Failed", "p50 at the median site; 90%; last", "p99 at the median site; 90%; last")
	for _, row := range []struct {
		name       string
		getLatency func(workload.SiteReport) workload.Latency
	}{
		{"Check", func(site workload.SiteReport) workload.Latency { return site.Checks }},
		{"Control", func(site workload.SiteReport) workload.Latency { return site.Control }},
		{"Generator's lateness", func(site workload.SiteReport) workload.Latency { return site.Lateness }},
		{"Write", func(site workload.SiteReport) workload.Latency { return site.Writes }},
	} {
		total := row.getLatency(report.Total)
		printRow(row.name, fmt.Sprint(total.Count), fmt.Sprint(total.FailureCount),
			formatQuantiles(report.Sites, func(site workload.SiteReport) float64 { return float64(row.getLatency(site).P50) }),
			formatQuantiles(report.Sites, func(site workload.SiteReport) float64 { return float64(row.getLatency(site).P99) }))
	}
	printGlobalRow := func(name string, latency workload.Latency) {
		printRow(name, fmt.Sprint(latency.Count), fmt.Sprint(latency.FailureCount), formatNumber(float64(latency.P50)), formatNumber(float64(latency.P99)))
	}
	printGlobalRow("Freeze until its reply, all sites", report.ProbeWrites)
	printGlobalRow("Freeze until the last old value, all sites", report.LastOldValue)
}

// measure is a row of the table of machines.
type measure struct {
	name     string
	getValue func(*machine) float64
}

func getNodeTime(s *sample) float64 { return s.Node.RunSeconds }

func getStealPercent(m *machine) float64 {
	return 100 * m.getRatio(func(s *sample) float64 { return s.StealSeconds }, func(s *sample) float64 { return s.BusySeconds + s.IdleSeconds + s.StealSeconds })
}

func newRateMeasure(name string, getValue counter) measure {
	return measure{name, func(m *machine) float64 { return m.getRate(getValue) }}
}

func newWorkMeasure(name string, kind workKind) measure {
	return measure{name, func(m *machine) float64 { return m.getRate(getNodeTime) * m.workShares[kind] }}
}

func newWaitMeasure(name string, getCount counter, getMicroseconds func(*sample) uint64) measure {
	return measure{name, func(m *machine) float64 {
		return m.getRatio(func(s *sample) float64 { return float64(getMicroseconds(s)) / 1000 }, getCount)
	}}
}

func getReadCount(s *sample) float64 {
	node := &s.Status
	return float64(node.LocalReadCount + node.WaitedReadCount + node.SiteReadCount + node.RemoteReadCount + node.RefusedReadCount)
}

func getProposalCount(s *sample) float64 { return float64(s.Status.CommittedProposalCount) }

var measures = []measure{
	newRateMeasure("Cores of the node", getNodeTime),
	newWorkMeasure("... computing", computation),
	newWorkMeasure("... sending and receiving", socketCalls),
	newWorkMeasure("... in calls on files", fileCalls),
	newWorkMeasure("... in Go's scheduler", scheduling),
	newRateMeasure("Cores of the generator", func(s *sample) float64 { return s.Generator.RunSeconds }),
	newRateMeasure("Cores of everything else", func(s *sample) float64 { return s.BusySeconds - s.Node.RunSeconds - s.Generator.RunSeconds }),
	newRateMeasure("Cores stolen", func(s *sample) float64 { return s.StealSeconds }),
	newRateMeasure("Cores idle", func(s *sample) float64 { return s.IdleSeconds }),
	newRateMeasure("Threads of the node that wait for a CPU", func(s *sample) float64 { return s.Node.WaitSeconds }),
	newRateMeasure("Threads of the generator that wait for a CPU", func(s *sample) float64 { return s.Generator.WaitSeconds }),
	{"Share of the time that a disk is busy", (*machine).getDiskBusyShare},
	{"Percent of the reads that wait in the node", func(m *machine) float64 {
		return 100 * (1 - m.getRatio(func(s *sample) float64 { return float64(s.Status.LocalReadCount) }, getReadCount))
	}},
	newWaitMeasure("Mean read: ms for the clock", getReadCount, func(s *sample) uint64 { return s.Status.ReadClockWaitUs }),
	newWaitMeasure("... for a write", getReadCount, func(s *sample) uint64 { return s.Status.ReadWriteWaitUs }),
	newWaitMeasure("... for another node", getReadCount, func(s *sample) uint64 { return s.Status.ReadPeerWaitUs }),
	newWaitMeasure("... for the engine or the store", getReadCount, func(s *sample) uint64 { return s.Status.ReadQueueWaitUs }),
	newWaitMeasure("Mean write: ms until it is sent", getProposalCount, func(s *sample) uint64 { return s.Status.WriteQueueWaitUs }),
	newWaitMeasure("... until it is committed", getProposalCount, func(s *sample) uint64 { return s.Status.WriteCommitWaitUs }),
	newWaitMeasure("... for the clock", getProposalCount, func(s *sample) uint64 { return s.Status.WriteClockWaitUs }),
	newWaitMeasure("... for the slowest holder", getProposalCount, func(s *sample) uint64 { return s.Status.WriteReleaseWaitUs }),
}

func printMachines(machines []*machine) {
	nonVoters := slices.DeleteFunc(slices.Clone(machines), (*machine).isVoter)
	voters := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return !m.isVoter() })
	printHeader("Median machine; 90%; highest", fmt.Sprint(len(nonVoters), " non-voters"), fmt.Sprint(len(voters), " voters"))
	for _, row := range measures {
		printRow(row.name, formatQuantiles(nonVoters, row.getValue), formatQuantiles(voters, row.getValue))
	}
	var coreCount float64
	for _, m := range machines {
		coreCount += m.getRate(getNodeTime)
	}
	fmt.Printf("\nAll nodes used %.0f cores.\n", coreCount)
}

// printSites lists the sites from the slowest.
func printSites(report *workload.Report, machines []*machine) {
	printHeader("Site", "Check p50", "p99", "Control p99", "Lateness p99", "Failed checks", "Failed writes", "Highest steal in percent")
	for _, site := range slices.SortedStableFunc(slices.Values(report.Sites), func(a, b workload.SiteReport) int { return cmp.Compare(b.Checks.P99, a.Checks.P99) }) {
		var stealPercent float64
		for _, m := range machines {
			if m.last.Status.Site == site.Name {
				stealPercent = max(stealPercent, getStealPercent(m))
			}
		}
		printRow(site.Name, formatNumber(float64(site.Checks.P50)), formatNumber(float64(site.Checks.P99)), formatNumber(float64(site.Control.P99)),
			formatNumber(float64(site.Lateness.P99)), fmt.Sprint(site.Checks.FailureCount), fmt.Sprint(site.Writes.FailureCount), fmt.Sprintf("%.0f", stealPercent))
	}
}
