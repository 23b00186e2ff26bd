package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"leasekv/internal/config"
	"leasekv/internal/devcluster"
	"leasekv/internal/topology"
	"leasekv/internal/wan"
)

type initCommand struct {
	ConfigPath   string   `name:"config" default:"cluster.toml" help:"File to write. It must not exist."`
	Sites        []string `name:"site" sep:"none" xor:"topology,count,host" placeholder:"NAME:REGION:HOST,..." help:"A site and the host of each of its nodes. Repeatable."`
	Topology     string   `xor:"topology" placeholder:"world8|world40|FILE" help:"Without --site, take the sites from this topology (default: world8)."`
	NodesPerSite *int     `xor:"count" placeholder:"N" help:"Without --site, the nodes at each site (default: 1)."`
	HostPattern  string   `name:"host" xor:"host" placeholder:"PATTERN" help:"Without --site, the host of each node, such as {node}.example.com (default: 127.0.0.1)."`
	VoterSites   []string `name:"voters" placeholder:"SITE" help:"Voter sites (default: those of the topology, or five spread over the regions)."`
	RangeCount   int      `name:"ranges" default:"4096" help:"Number of ranges, a power of two. It cannot be changed later."`
	BasePort     int      `default:"7000" help:"Client port. The admin port is 1000 higher and the peer port 2000 higher."`
	Settings     []string `name:"set" sep:"none" placeholder:"KEY=VALUE" help:"Change a setting, such as memory_limit=16GiB. Repeatable."`
}

// siteLayout lists sites and the hosts of their nodes.
type siteLayout struct {
	sites       []topology.Site
	hostsBySite map[string][]string
}

func (c *initCommand) Run(output io.Writer) error {
	if _, err := os.Lstat(c.ConfigPath); err == nil {
		return fmt.Errorf("%s already exists", c.ConfigPath)
	}
	getLayout, voterSites := c.expandTopology, c.VoterSites
	if len(c.Sites) > 0 {
		getLayout = c.parseSites
	}
	layout, err := getLayout()
	if err != nil {
		return err
	}
	if len(voterSites) == 0 && len(c.Sites) > 0 {
		voterSites = topology.SelectVoterSites(layout.sites)
	}
	for _, name := range voterSites {
		if layout.hostsBySite[name] == nil {
			return fmt.Errorf("--voters names %q, which is not a site", name)
		}
	}
	file := config.NewFile()
	file.RangeCount = c.RangeCount
	for _, site := range layout.sites {
		if len(voterSites) > 0 {
			site.IsVoter = slices.Contains(voterSites, site.Name)
		}
		file.AddSite(site, layout.hostsBySite[site.Name], config.NewPorts(c.BasePort))
	}
	if err := file.ApplySettings(c.Settings); err != nil {
		return err
	}
	if _, err := file.Build(); err != nil {
		return err
	}
	if err := file.Write(c.ConfigPath); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, `wrote %[1]s: sites %[2]d, nodes %[3]d
Copy it to every host and start each node, then create the cluster once:
  leasekv serve --config %[1]s --node %[4]s --data-dir DIR
  leasekv bootstrap --config %[1]s
`, c.ConfigPath, len(file.Sites), len(file.Nodes), file.Nodes[0].Name)
	return err
}

func (c *initCommand) parseSites() (siteLayout, error) {
	layout := siteLayout{hostsBySite: make(map[string][]string)}
	for _, argument := range c.Sites {
		fields := strings.SplitN(argument, ":", 3)
		if len(fields) != 3 || slices.Contains(fields, "") {
			return layout, fmt.Errorf("--site is %q, expected NAME:REGION:HOST[,HOST...]", argument)
		}
		layout.sites = append(layout.sites, topology.Site{Name: fields[0], Region: fields[1]})
		layout.hostsBySite[fields[0]] = strings.Split(fields[2], ",")
	}
	return layout, nil
}

func (c *initCommand) expandTopology() (siteLayout, error) {
	nodesPerSite := 1
	if err := copyPositive("--nodes-per-site", c.NodesPerSite, &nodesPerSite); err != nil {
		return siteLayout{}, err
	}
	if nodesPerSite > c.RangeCount {
		return siteLayout{}, fmt.Errorf("--nodes-per-site is %d, more than --ranges %d", nodesPerSite, c.RangeCount)
	}
	loaded, err := wan.LoadTopology(cmp.Or(c.Topology, devcluster.DefaultTopology))
	if err != nil {
		return siteLayout{}, err
	}
	layout := siteLayout{sites: loaded.Sites, hostsBySite: make(map[string][]string)}
	for _, site := range loaded.Sites {
		for index := range nodesPerSite {
			host := strings.ReplaceAll(cmp.Or(c.HostPattern, "127.0.0.1"), "{node}", config.FormatNodeName(site.Name, index))
			layout.hostsBySite[site.Name] = append(layout.hostsBySite[site.Name], host)
		}
	}
	return layout, nil
}
