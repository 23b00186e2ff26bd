// Command faultsuite checks the promises of leasekv from outside, under load and faults, on a local cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/workload"
	"github.com/leasekv/leasekv/internal/testing/faultsuite"
)

type commandLine struct {
	Topology       string        `default:"world8" help:"world8, world40 or a topology file."`
	NodesPerSite   int           `default:"1" help:"Nodes at each site."`
	Ranges         int           `default:"4096" help:"Number of ranges."`
	Keyspaces      []string      `name:"keyspace" sep:"none" placeholder:"NAME=PREFIX@SITE,..." help:"Also check the histories of a regional keyspace. Repeatable."`
	Scale          float64       `default:"0.25" help:"Multiplier of the stripe rates, 120,000 reads and 2,400 writes a second."`
	Keys           int           `default:"30000" help:"Number of keys."`
	Values         string        `default:"standard" enum:"standard,small,mixed,cards,encrypted-cards" help:"As in leasekv bench. The cluster compresses cards."`
	Seed           uint64        `default:"1" help:"Seed of the load, of the faulted sites and of the random faults."`
	Scenarios      []string      `xor:"mode" placeholder:"PATTERN" help:"Scenarios to run, such as 'v-*,rolling'. The default is all: ${scenarios}."`
	Random         time.Duration `xor:"mode" placeholder:"DURATION" help:"Inject random faults that leave a majority for this long, instead of the scenarios."`
	FaultDuration  time.Duration `default:"3s" help:"How long a scenario's fault is in force. Random faults last up to twice as long."`
	Set            []string      `sep:"none" placeholder:"KEY=VALUE" help:"Override a setting of cluster.toml."`
	UsesTLS        bool          `name:"tls" negatable:"" default:"true" help:"Use TLS and users, as a real deployment does."`
	NonVoterDir    string        `type:"existingdir" help:"Directory, such as a tmpfs, for the data of non-voters."`
	OutputDir      string        `default:"fault-results" help:"Directory for report.json, timeline.svg and the nodes' logs."`
	Executable     string        `type:"existingfile" help:"The leasekv binary. By default it is built from the current module."`
	Compact        bool          `help:"Print at most 1,900 characters."`
	RequireTargets bool          `help:"Also fail if a timing target is missed."`
}

func main() {
	var command commandLine
	parser := kong.Parse(&command, kong.Name("faultsuite"), kong.Vars{"scenarios": strings.Join(faultsuite.GetScenarioNames(), ", ")},
		kong.Description("Check the promises of leasekv under load and faults. Fails on a wrong answer, a lost write, a failure to recover, "+
			"or a request that fails or far exceeds its target at an untouched node."))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	parser.FatalIfErrorf(command.runSuite(ctx))
}

func (c *commandLine) runSuite(ctx context.Context) error {
	var keyspaces []config.KeyspaceEntry
	for _, text := range c.Keyspaces {
		keyspace, err := config.ParseKeyspace(text)
		if err != nil {
			return err
		}
		keyspaces = append(keyspaces, keyspace)
	}
	report, err := faultsuite.Run(ctx, faultsuite.Options{
		Cluster: devcluster.Options{
			Executable: c.Executable, Topology: c.Topology, NodesPerSite: c.NodesPerSite, RangeCount: c.Ranges,
			Settings: c.Set, UsesTLS: c.UsesTLS, NonVoterDirectory: c.NonVoterDir, Keyspaces: keyspaces,
		},
		Scale: c.Scale, KeyCount: c.Keys, Values: workload.ValueSizes(c.Values), Seed: c.Seed, Scenarios: c.Scenarios, RandomDuration: c.Random,
		FaultDuration: c.FaultDuration, OutputDirectory: c.OutputDir, Progress: os.Stderr,
	})
	if report == nil {
		return err
	}
	if c.Compact {
		fmt.Print(report.FormatCompactTable())
	} else {
		fmt.Print(report.FormatTable())
	}
	if report.Err() != nil || c.RequireTargets && report.GetMissCount() > 0 {
		return fmt.Errorf("the run failed; see %s", c.OutputDir)
	}
	return err
}
