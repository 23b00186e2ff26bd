package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/advice"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// adviceDocument is the output of advise.
type adviceDocument struct {
	RegionRoundTripMs float64        `json:"region_round_trip_ms"`
	Limitation        string         `json:"limitation,omitempty"`
	Options           []adviceOption `json:"options"`
	// Topology is valid input for --topology.
	Topology wan.Topology `json:"topology"`
}

type adviceOption struct {
	advice.Option
	Costs    []string `json:"costs"`
	Commands []string `json:"commands"`
}

func (c *adviseCommand) buildDocument(input *adviceInput, report advice.Report) adviceDocument {
	document := adviceDocument{RegionRoundTripMs: report.RegionRoundTripMs, Limitation: input.limitation, Topology: input.network}
	for _, option := range report.Options {
		document.Options = append(document.Options, adviceOption{option, input.listCosts(option), c.listCommands(input, option)})
	}
	return document
}

// listCosts describes the fault tolerance and the load of option.
func (input *adviceInput) listCosts(option advice.Option) []string {
	voterCount := len(option.Voters)
	costs := []string{"The failure of any voter site stops the cluster."}
	if option.FailureP50Ms > 0 {
		costs = []string{
			fmt.Sprintf("With one voter site down, the median is at most %.0f ms.", option.FailureP50Ms),
			fmt.Sprintf("The cluster stops if %d voter sites fail. The closest %[1]d are within %.0f ms of each other.", (voterCount+1)/2, option.OutageRoundTripMs),
		}
	}
	if count := len(option.RegionVoters); count > 1 {
		consequence := "leaves no voter to spare"
		if 2*count >= voterCount {
			consequence = "stops the cluster"
		}
		costs = append(costs, fmt.Sprintf("The voters %s are in one region, whose failure %s.", strings.Join(option.RegionVoters, ", "), consequence))
	}
	if len(option.RegionLeaders) > 1 {
		costs = append(costs, fmt.Sprintf("The leader sites %s are in one region, so their ranges may need elections together.", strings.Join(option.RegionLeaders, ", ")))
	}
	if count := len(option.LeaderSites); count > 0 && count < voterCount {
		costs = append(costs, fmt.Sprintf("Each leader site leads %.2g times its equal share of the ranges.", float64(voterCount)/float64(count)),
			"When a voter site fails, reads of keys that are being written may wait longer than without leader sites.")
	}
	voterCounts := map[string]int{}
	for _, site := range input.network.Sites {
		if !slices.Contains(option.Voters, site.Name) || site.Region == "" {
			continue
		}
		if voterCounts[site.Region]++; voterCounts[site.Region] == (voterCount+1)/2 && voterCount > 2 {
			costs = append(costs, fmt.Sprintf("The configured region %q has so many of the voters that its failure stops the cluster.", site.Region))
		}
	}
	for _, move := range option.Moves {
		if from, to := input.nodeCounts[move.From], input.nodeCounts[move.To]; to < from {
			costs = append(costs, fmt.Sprintf("Site %s has %d nodes, and would take the role of %d at %s.", move.To, to, from, move.From))
		}
	}
	return costs
}

func (c *adviseCommand) listCommands(input *adviceInput, option advice.Option) []string {
	commands := []string{}
	addCommand := func(arguments ...string) {
		if c.ConfigPath != "" {
			arguments = append(arguments, "--config="+c.ConfigPath)
		}
		commands = append(commands, formatShellCommand(arguments))
	}
	switch {
	case option.Kind == advice.CurrentKind:
	case c.Topology != "":
		arguments := []string{"init", "--topology=" + c.Topology, "--voters=" + strings.Join(option.Voters, ",")}
		if len(option.LeaderSites) > 0 {
			arguments = append(arguments, "--leaders="+strings.Join(option.LeaderSites, ","))
		}
		addCommand(arguments...)
	default:
		// Otherwise one leader site would lead every range until the last command.
		if slices.ContainsFunc(option.Moves, func(move advice.Move) bool { return slices.Contains(input.leaderSites, move.From) }) {
			addCommand("config", "set", settings.FormatLeaderSitesAssignment(nil))
		}
		for _, move := range option.Moves {
			addCommand("site", "move-voter", move.From, move.To)
		}
		addCommand("config", "set", settings.FormatLeaderSitesAssignment(option.LeaderSites))
	}
	return commands
}

var plainShellWordPattern = regexp.MustCompile(`^[\w./=,:@+-]+$`)

func formatShellCommand(arguments []string) string {
	command := "leasekv"
	for _, argument := range arguments {
		if !plainShellWordPattern.MatchString(argument) {
			argument = "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
		}
		command += " " + argument
	}
	return command
}

var optionTitles = map[advice.Kind]string{
	advice.CurrentKind: "the present placement", advice.LeadersKind: "the best leaders among these voters",
	advice.OneMoveKind: "the best move of one voter", advice.BestVotersKind: "the best voters",
}

func (d adviceDocument) formatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Predicted latency of scheduled writes in ms, as p50 / p99. Sites less than %.0f ms apart count as one region.\n", d.RegionRoundTripMs)
	if d.Limitation != "" {
		fmt.Fprintf(&text, "This cluster's writes will differ, because %s.\n", d.Limitation)
	}
	formatLatency := func(latency advice.Percentiles) string {
		return fmt.Sprintf("%.0f / %.0f", latency.P50Ms, latency.P99Ms)
	}
	rows := [][]any{{"FROM"}, {"(all sites)"}}
	for _, site := range d.Topology.Sites {
		rows = append(rows, []any{site.Name})
	}
	for _, option := range d.Options {
		rows[0], rows[1] = append(rows[0], strings.ToUpper(string(option.Kind))), append(rows[1], formatLatency(option.Percentiles))
		for index, site := range d.Topology.Sites {
			rows[2+index] = append(rows[2+index], formatLatency(option.LatencyBySite[site.Name]))
		}
	}
	text.WriteString("\n" + formatTable(rows))
	for _, option := range d.Options {
		leaders := "every voter"
		if len(option.LeaderSites) > 0 {
			leaders = strings.Join(option.LeaderSites, ", ")
		}
		fmt.Fprintf(&text, "\n%s, %s: %s\n  Voters: %s\n  Leaders: %s\n", strings.ToUpper(string(option.Kind)), optionTitles[option.Kind],
			formatLatency(option.Percentiles), strings.Join(option.Voters, ", "), leaders)
		for _, cost := range option.Costs {
			text.WriteString("  - " + cost + "\n")
		}
		for _, command := range option.Commands {
			text.WriteString("    " + command + "\n")
		}
	}
	if len(d.Options) == 1 {
		text.WriteString("\nNo other placement saves " + strconv.Itoa(advice.MinGainPercent) + "% of the median.\n")
	}
	return text.String()
}
