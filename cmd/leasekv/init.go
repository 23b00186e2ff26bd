package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

type initCommand struct {
	ConfigPath    string             `name:"config" default:"cluster.toml" help:"File to write. It must not exist. The credentials are written beside it."`
	HostsPath     string             `name:"hosts" xor:"site,topology,count,host" placeholder:"FILE" help:"File with the line SITE REGION HOST for each node."`
	Sites         []string           `name:"site" sep:"none" xor:"site,topology,count,host" placeholder:"NAME:REGION:HOST,..." help:"A site and the host of each of its nodes. Repeatable."`
	Topology      string             `xor:"topology" placeholder:"world8|world40|FILE" help:"Without --hosts or --site, take the sites from this topology (default: world8)."`
	NodesPerSite  *int               `xor:"count" placeholder:"N" help:"With a topology, the nodes at each site (default: 1)."`
	HostPattern   string             `name:"host" xor:"host" placeholder:"PATTERN" help:"With a topology, the host of each node, such as {node}.example.com (default: 127.0.0.1)."`
	VoterSites    []string           `name:"voters" placeholder:"SITE" help:"Voter sites (default: those of the topology, or five spread over the regions)."`
	LeaderSites   []string           `name:"leaders" placeholder:"SITE" help:"Voter sites that lead all ranges, as leasekv advise proposes (default: every voter site leads)."`
	StandbySites  []string           `name:"standbys" xor:"standbys" placeholder:"SITE" help:"Sites that replace silent voter sites (default: one fewer than the voters, spread over the regions)."`
	HasNoStandbys bool               `name:"no-standbys" xor:"standbys" help:"Move no voter role without an operator."`
	RangeCount    int                `name:"ranges" default:"512" help:"Number of ranges, a power of two. It cannot be changed later."`
	BasePort      int                `default:"7000" help:"Client port. The admin port is 1000 higher and the peer port 2000 higher."`
	ClockSource   config.ClockSource `name:"clock" default:"chrony" help:"Source of the wall clock's error bound: chrony, kernel, none, or stated with --set clock.bound=1ms."`
	IsInsecure    bool               `name:"insecure" help:"Create no certificates or users. Nodes then need serve --insecure to leave loopback."`
	Settings      []string           `name:"set" sep:"none" placeholder:"KEY=VALUE" help:"Change a setting, such as memory_limit=16GiB. Repeatable."`
	keyspaceFlags
}

const secureInstructions = `Each host needs only %[1]s and these files, at the same relative paths:
  ca.crt  users.toml  nodes/NAME.pem (its own)
Keep private/ on this machine. It has the CA key, and the passwords of these users:
  admin  monitor  app (read-write)  loader (read-write, for bulk loads)  edge-reader (read-only)
Start each node, then create the cluster once, from here:
  leasekv serve --config %[1]s --node %[2]s --data-dir DIR
  leasekv bootstrap --config %[1]s
`

const insecureInstructions = `Traffic is neither encrypted nor authenticated.
Copy the file to every host and start each node, then create the cluster once:
  leasekv serve --config %[1]s --node %[2]s --data-dir DIR --insecure
  leasekv bootstrap --config %[1]s
`

func (c *initCommand) Run(output io.Writer) error {
	if _, err := os.Lstat(c.ConfigPath); err == nil {
		return fmt.Errorf("%s already exists", c.ConfigPath)
	}
	file, err := c.buildFile()
	if err != nil {
		return err
	}
	configuration, err := file.BuildAt(c.ConfigPath)
	if err != nil {
		return err
	}
	if err := configuration.CheckMemoryLimit(); err != nil {
		return err
	}
	if err := disk.CreateDirectory(disk.OS{}, filepath.Dir(c.ConfigPath), 0o755); err != nil {
		return err
	}
	instructions := insecureInstructions
	if configuration.CredentialsDirectory != "" {
		instructions = secureInstructions
		if err := security.CreateDirectory(configuration.CredentialsDirectory, configuration.Cluster.Nodes); err != nil {
			return err
		}
	}
	if err := file.Write(c.ConfigPath); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "wrote %[1]s: sites %[3]d, nodes %[4]d, copies_per_site %[5]d\n%[6]s"+instructions,
		c.ConfigPath, file.Nodes[0].Name, len(file.Sites), len(file.Nodes), file.CopiesPerSite, formatStandbyAdvice(configuration.Cluster))
	return err
}

func formatStandbyAdvice(cluster *topology.Cluster) string {
	var names []string
	for _, site := range cluster.Sites {
		if site.IsStandby {
			names = append(names, site.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("These standby sites replace failed voter sites, so size them like those: %s\n", strings.Join(names, ", "))
}

func (c *initCommand) buildFile() (*config.File, error) {
	layout, err := c.buildLayout()
	if err != nil {
		return nil, err
	}
	voterSites := c.VoterSites
	if len(voterSites) == 0 && !slices.ContainsFunc(layout.sites, func(site topology.Site) bool { return site.IsVoter }) {
		voterSites = topology.SelectVoterSites(layout.sites)
	}
	for _, name := range voterSites {
		if layout.hostsBySite[name] == nil {
			return nil, fmt.Errorf("--voters names %q, which is not a site", name)
		}
	}
	for _, name := range c.StandbySites {
		if layout.hostsBySite[name] == nil {
			return nil, fmt.Errorf("--standbys names %q, which is not a site", name)
		}
	}
	hasDefaultStandbys := len(c.StandbySites) == 0 && !c.HasNoStandbys
	file := config.NewFile()
	file.Visibility.UrgentKeys = []string{config.FreezeKeyPattern}
	file.LeaderSites = c.LeaderSites
	file.ClusterClientPortOffset = config.StandardClusterClientPortOffset
	file.CopiesPerSite, file.SeparatesCopyHosts = layout.chooseCopyCount(), true
	file.DeploymentID, file.BootstrapBefore = config.GenerateDeploymentID(), config.NewBootstrapDeadline(time.Now())
	file.RangeCount, file.Clock.Source = c.RangeCount, c.ClockSource
	if !c.IsInsecure {
		file.CredentialsDirectory = "."
	}
	for _, site := range layout.sites {
		if len(voterSites) > 0 {
			site.IsVoter = slices.Contains(voterSites, site.Name)
		}
		site.IsStandby = hasDefaultStandbys && site.IsStandby && !site.IsVoter || slices.Contains(c.StandbySites, site.Name)
		file.AddSite(site, layout.hostsBySite[site.Name], config.NewPorts(c.BasePort))
	}
	if hasDefaultStandbys {
		file.ChooseStandbys()
	}
	if file.Keyspaces, err = c.parseKeyspaces(); err != nil {
		return nil, err
	}
	return file, file.ApplySettings(c.Settings)
}

// chooseCopyCount prefers two copies, because only a hedge to the second keeps a slow node out of its site's read tail.
// A site of one node has one copy with either result.
func (l *siteLayout) chooseCopyCount() int {
	for _, hosts := range l.hostsBySite {
		if len(hosts) >= 2 {
			return 2
		}
	}
	return 1
}

func (c *initCommand) buildLayout() (*siteLayout, error) {
	if c.HostsPath != "" {
		return readHostsFile(c.HostsPath)
	}
	if len(c.Sites) == 0 {
		return c.expandTopology()
	}
	layout := newSiteLayout()
	for _, argument := range c.Sites {
		fields := strings.SplitN(argument, ":", 3)
		if len(fields) != 3 || slices.Contains(fields, "") {
			return nil, fmt.Errorf("--site is %q, expected NAME:REGION:HOST[,HOST...]", argument)
		}
		for host := range strings.SplitSeq(fields[2], ",") {
			if err := layout.addNode(topology.Site{Name: fields[0], Region: fields[1]}, trimIPv6Brackets(host)); err != nil {
				return nil, fmt.Errorf("--site: %w", err)
			}
		}
	}
	return layout, nil
}

func (c *initCommand) expandTopology() (*siteLayout, error) {
	nodesPerSite := 1
	if err := copyPositive("--nodes-per-site", c.NodesPerSite, &nodesPerSite); err != nil {
		return nil, err
	}
	if nodesPerSite > min(c.RangeCount, topology.SlotCount) {
		return nil, fmt.Errorf("--nodes-per-site is %d, more than --ranges %d", nodesPerSite, min(c.RangeCount, topology.SlotCount))
	}
	loaded, err := wan.LoadTopology(cmp.Or(c.Topology, devcluster.DefaultTopology))
	if err != nil {
		return nil, err
	}
	layout := newSiteLayout()
	for _, site := range loaded.Sites {
		for index := range nodesPerSite {
			host := strings.ReplaceAll(cmp.Or(c.HostPattern, "127.0.0.1"), "{node}", config.FormatNodeName(site.Name, index))
			if err := layout.addNode(site, host); err != nil {
				return nil, err
			}
		}
	}
	return layout, nil
}
