package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// maxProblemLineCount keeps the text readable when many nodes have failed.
const maxProblemLineCount = 10

type statusCommand struct {
	ConfigPath    string        `name:"config" default:"cluster.toml" help:"Configuration of the cluster."`
	DataDirectory string        `name:"data-dir" placeholder:"DIR" help:"Directory of a dev cluster, instead of --config."`
	ShowsNodes    bool          `name:"nodes" help:"Also print one row per node, and every problem."`
	IsJSON        bool          `name:"json" help:"Print everything as JSON."`
	Timeout       time.Duration `default:"2s" help:"How long to wait for each node."`
}

// Run fails only if no node answers: a partly failed cluster is a result, not an error.
func (c *statusCommand) Run(ctx context.Context, output io.Writer) error {
	path := c.ConfigPath
	if c.DataDirectory != "" {
		manifest, err := devcluster.LoadManifest(c.DataDirectory)
		if err != nil {
			return err
		}
		path = manifest.GetConfigPath()
	}
	configuration, err := config.Load(path)
	if err != nil {
		return err
	}
	report := admin.CollectReport(ctx, configuration.Cluster, admin.NewToolConnector(configuration), c.Timeout)
	if c.IsJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		err = encoder.Encode(report)
	} else {
		_, err = io.WriteString(output, formatReport(report, c.ShowsNodes))
	}
	if report.ReachableNodeCount == 0 {
		return errors.Join(err, fmt.Errorf("none of the %d nodes of %s answered", len(report.Nodes), path))
	}
	return err
}

func formatReport(report admin.Report, showsNodes bool) string {
	var text strings.Builder
	rows := [][]any{{"SITE", "REGION", "ROLE", "READY", "LEASED", "LEADS", "GRANT", "FEED LAG", "CLOCK BOUND"}}
	movingRangeCount := 0
	for _, site := range report.Sites {
		movingRangeCount += site.MovingRangeCount
		row := []any{
			site.Name, site.Region, formatSiteRole(report.Sites, site.Site), formatRatio(site.ReadyNodeCount, site.NodeCount),
			formatRatio(site.LeasedRangeCount, site.RangeCount), site.LeaderRangeCount,
			formatMilliseconds(site.GrantDurationMs), formatMilliseconds(site.FeedLagMs), formatClockBound(site.ClockBoundMs),
		}
		if site.ReachableNodeCount == 0 {
			row = append(row[:4], "-", "-", "-", "-", "-")
		}
		rows = append(rows, row)
	}
	text.WriteString(formatTable(rows) + "\n")
	if len(report.Keyspaces) > 0 {
		text.WriteString(formatKeyspaceReports(report.Keyspaces) + "\n")
	}
	if showsNodes {
		text.WriteString(formatNodes(report.Nodes) + "\n")
	}
	fmt.Fprintf(&text, "%d of %d nodes are ready. The membership has version %d.\n", report.ReadyNodeCount, len(report.Nodes), report.ConfigVersion)
	if movingRangeCount > 0 {
		fmt.Fprintf(&text, "%d range copies are moving.\n", movingRangeCount)
	}
	text.WriteString(formatProblems(report.Nodes, showsNodes))
	// formatProblems has named the unreachable nodes.
	text.WriteString(formatFindings(slices.DeleteFunc(slices.Clone(report.Findings), matchKind(status.NodeUnreachable)), showsNodes))
	text.WriteString(formatFaultInjection(report.Nodes))
	for _, delay := range report.WriteDelays {
		fmt.Fprintf(&text, "Site %s delays writes: %s has waited %s for %s.\n",
			delay.Site, delay.Voter, formatMilliseconds(delay.BlockingMs), delay.Node)
	}
	if len(report.WriteDelays) == 0 && report.ReadyNodeCount > 0 && !slices.ContainsFunc(report.Findings, matchKind(status.SlowLink)) {
		text.WriteString("No site delays writes beyond its round trip.\n")
	}
	return text.String()
}

func formatKeyspaceReports(keyspaces []admin.KeyspaceReport) string {
	rows := [][]any{{"KEYSPACE", "PREFIX", "READY", "RANGES DOWN", "LEAD", "SITES"}}
	for _, keyspace := range keyspaces {
		sites := cmp.Or(strings.Join(keyspace.Sites, ","), "all")
		if keyspace.AllowsForwarding {
			sites += " (others forward)"
		}
		rows = append(rows, []any{
			keyspace.Name, cmp.Or(keyspace.Prefix, "-"), formatRatio(keyspace.ReadyNodeCount, keyspace.NodeCount), keyspace.DownRangeCount, formatMilliseconds(keyspace.LeadMs), sites,
		})
	}
	return formatTable(rows)
}

func formatSiteRole(sites []admin.SiteReport, site topology.Site) string {
	switch {
	case site.ReplacedSite != "":
		return "voting-standby"
	case site.IsStandby:
		return "standby"
	case slices.ContainsFunc(sites, func(other admin.SiteReport) bool { return other.ReplacedSite == site.Name }):
		return "replaced"
	}
	return formatRole(site.IsVoter)
}

// formatProblems lists the nodes that are not ready: all of them, or else the first of each site.
func formatProblems(nodes []admin.NodeReport, isComplete bool) string {
	var text strings.Builder
	listedSites, omittedCount := make(map[string]bool), 0
	for _, node := range nodes {
		switch {
		case node.Problem == "":
		case isComplete || !listedSites[node.Site] && len(listedSites) < maxProblemLineCount:
			listedSites[node.Site] = true
			fmt.Fprintf(&text, "%s: %s\n", node.Name, node.Problem)
		default:
			omittedCount++
		}
	}
	if omittedCount > 0 {
		fmt.Fprintf(&text, "%d more nodes are not ready; --nodes lists them.\n", omittedCount)
	}
	return text.String()
}

// formatFaultInjection returns an empty string unless a node runs with --emulate-wan.
func formatFaultInjection(nodes []admin.NodeReport) string {
	var names []string
	for _, node := range nodes {
		if node.Status != nil && node.Status.IsFaultInjectionEnabled {
			names = append(names, node.Name)
		}
	}
	switch {
	case len(names) == 0:
		return ""
	case len(names) == len(nodes):
		names = []string{"every node"}
	case len(names) > maxProblemLineCount:
		names = append(names[:maxProblemLineCount], fmt.Sprintf("and %d more", len(names)-maxProblemLineCount))
	}
	return fmt.Sprintf("Fault injection (--emulate-wan) is enabled at %s.\n", strings.Join(names, ", "))
}

func formatClockBound(milliseconds float64) string {
	if milliseconds < 0 {
		return "none"
	}
	return fmt.Sprintf("%.3g ms", milliseconds)
}

func formatNodes(nodes []admin.NodeReport) string {
	rows := [][]any{{"NODE", "LEASED", "LEADS", "CLOCK BOUND", "LOCAL READS", "WRITES", "CPU", "MEMORY", "VERSION", "PAUSE DETECTION"}}
	for _, node := range nodes {
		state := node.Status
		if state == nil {
			rows = append(rows, []any{node.Name, "-", "-", "-", "-", "-", "-", "-", "-", "-"})
			continue
		}
		rows = append(rows, []any{
			node.Name, formatRatio(state.LeasedRangeCount, state.RangeCount), state.LeaderRangeCount, formatClockBound(state.ClockBoundMs),
			state.LocalReadCount, state.WriteCount, fmt.Sprintf("%.1f s", state.CPUSeconds),
			fmt.Sprintf("%d MiB", state.ResidentBytes>>20), state.Version, cmp.Or(state.PauseDetection, "-"),
		})
	}
	return formatTable(rows)
}

func formatRatio(count, total int) string { return fmt.Sprintf("%d/%d", count, total) }

func formatMilliseconds(milliseconds float64) string { return fmt.Sprintf("%.0f ms", milliseconds) }
