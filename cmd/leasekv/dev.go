package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

const defaultBasePort = 7000

// devCommand has no kong defaults: an absent flag takes the value of the cluster in DataDirectory.
type devCommand struct {
	Topology          string        `placeholder:"world8|world40|FILE" help:"Sites and round-trip times (default: world8)."`
	AsymmetrySeed     *int          `placeholder:"N" help:"Make a tenth of the site pairs, chosen by this seed, 10% slower in one direction and 10% faster in the other."`
	VoterSites        []string      `name:"voters" placeholder:"SITE" help:"Voter sites (default: those of the topology)."`
	LeaderSites       []string      `name:"leaders" placeholder:"SITE" help:"Voter sites that lead all ranges, as leasekv advise proposes (default: every voter site leads)."`
	NodesPerSite      *int          `placeholder:"N" help:"Nodes at each site (default: 1)."`
	RangeCount        *int          `name:"ranges" placeholder:"N" help:"Number of ranges, a power of two (default: 512)."`
	DataDirectory     string        `name:"data-dir" placeholder:"DIR" help:"Directory to create or reuse (default: a temporary one, deleted on exit)."`
	BasePort          *int          `placeholder:"P" help:"First client port; admin ports start at P+1000 and peer ports at P+2000. 0 picks free ports (default: 7000)."`
	Settings          []string      `name:"set" sep:"none" placeholder:"KEY=VALUE" help:"Change a setting of cluster.toml, such as lease_period=1s. Repeatable."`
	UsesTLS           bool          `name:"tls" help:"Use TLS and users, as a real deployment does. cluster.json has the paths of the CA and the passwords."`
	NonVoterDirectory string        `name:"non-voter-dir" placeholder:"DIR" help:"Keep the data of non-voter sites under this directory, such as /dev/shm."`
	ProcessorCount    int           `name:"gomaxprocs" placeholder:"N" help:"GOMAXPROCS of each node (default: from the node and CPU counts, at least 2)."`
	StartTimeout      time.Duration `default:"3m" help:"How long to wait for every node to be ready."`
	keyspaceFlags
}

func (c *devCommand) Run(ctx context.Context, output io.Writer) error {
	keyspaces, err := c.parseKeyspaces()
	if err != nil {
		return err
	}
	options := devcluster.Options{
		Keyspaces:         keyspaces,
		Directory:         c.DataDirectory,
		Topology:          c.Topology,
		VoterSites:        c.VoterSites,
		Settings:          c.Settings,
		UsesTLS:           c.UsesTLS,
		NonVoterDirectory: c.NonVoterDirectory,
		ProcessorCount:    c.ProcessorCount,
		StartTimeout:      c.StartTimeout,
	}
	if err := errors.Join(
		copyPositive("--nodes-per-site", c.NodesPerSite, &options.NodesPerSite),
		copyPositive("--asymmetry-seed", c.AsymmetrySeed, &options.AsymmetrySeed),
		copyPositive("--ranges", c.RangeCount, &options.RangeCount),
	); err != nil {
		return err
	}
	if len(c.LeaderSites) > 0 {
		options.Settings = append(options.Settings, settings.FormatLeaderSitesAssignment(c.LeaderSites))
	}
	if c.BasePort != nil {
		options.BasePort = *c.BasePort
	} else if c.DataDirectory == "" || !devcluster.HasCluster(c.DataDirectory) {
		options.BasePort = defaultBasePort
	}

	fmt.Fprintln(os.Stderr, "starting the nodes")
	startTime := time.Now()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	rows := [][]any{{"NODE", "REGION", "ROLE", "CLIENT", "ADMIN"}}
	for _, node := range cluster.Nodes {
		rows = append(rows, []any{node.Name, node.Region, formatRole(node.IsVoter), node.ClientAddress, node.AdminAddress})
	}
	description := formatTable(rows)
	if cluster.TLS != nil {
		host, port, _ := strings.Cut(cluster.Nodes[0].ClientAddress, ":")
		description += fmt.Sprintf("connect with: REDISCLI_AUTH=$(cat %s) redis-cli -h %s -p %s --tls --cacert %s --user %s\n",
			cluster.TLS.PasswordPaths[security.ApplicationUserName], host, port, cluster.TLS.BundlePath, security.ApplicationUserName)
	}
	_, err = fmt.Fprintf(output, "%sready in %.1f s: nodes %d, ranges %d, --data-dir %s (Ctrl-C stops the cluster)\n",
		description, time.Since(startTime).Seconds(), len(cluster.Nodes), cluster.RangeCount, cluster.Directory)
	if err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, cluster.Stop())
}

// copyPositive stores the value of an optional flag in destination.
func copyPositive(flag string, value, destination *int) error {
	if value == nil {
		return nil
	}
	if *value < 1 {
		return fmt.Errorf("%s is %d, expected at least 1", flag, *value)
	}
	*destination = *value
	return nil
}
