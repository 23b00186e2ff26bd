package main

import (
	"context"
	"errors"
	"io"
	"strconv"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

type siteCommand struct {
	Add         siteAddCommand         `cmd:"" help:"Add a site."`
	Remove      siteRemoveCommand      `cmd:"" help:"Remove a site and its nodes."`
	MoveVoter   siteMoveVoterCommand   `cmd:"" help:"Move the voter role from one site to another."`
	Promote     sitePromoteCommand     `cmd:"" help:"Make a site a voter."`
	Demote      siteDemoteCommand      `cmd:"" help:"End a site's voter role."`
	SetStandbys siteSetStandbysCommand `cmd:"" help:"Choose the sites that replace silent voter sites."`
	SetCopies   siteSetCopiesCommand   `cmd:"" help:"Set copies_per_site."`
}

type siteArgument struct {
	changeFlags
	Name string `arg:"" help:"Name of the site."`
}

type siteAddCommand struct {
	siteArgument
	Region  string     `required:"" help:"Its region."`
	Hosts   []nodeHost `name:"host" required:"" placeholder:"HOST[:PORT]" help:"The host and client port (default: 7000) of each node. They are named NAME-0, NAME-1 and so on."`
	IsVoter bool       `name:"voter" help:"Make it a voter site."`
}

func (c *siteAddCommand) Run(ctx context.Context, output io.Writer) error {
	command := []string{"site add", c.Name, "--region", c.Region}
	var nodes []topology.Node
	for index, host := range c.Hosts {
		nodes, command = append(nodes, host.buildNode(config.FormatNodeName(c.Name, index))), append(command, "--host", host.String())
	}
	if c.IsVoter {
		command = append(command, "--voter")
	}
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) {
		site := topology.Site{Name: c.Name, Region: c.Region, IsVoter: c.IsVoter}
		if err := checkSpelling(site, cluster.Sites); err != nil {
			return nil, err
		}
		return cluster.AddSite(site, nodes)
	}, command...)
}

type siteRemoveCommand struct{ siteArgument }

func (c *siteRemoveCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.RemoveSite(c.Name) }, "site remove", c.Name)
}

type siteMoveVoterCommand struct {
	changeFlags
	From string `arg:"" help:"A voter site."`
	To   string `arg:"" help:"A site that is not a voter."`
}

func (c *siteMoveVoterCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) {
		return cluster.MoveVoterRole(c.From, c.To)
	}, "site move-voter", c.From, c.To)
}

type sitePromoteCommand struct{ siteArgument }

func (c *sitePromoteCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) {
		return cluster.SetVoterRole(c.Name, true)
	}, "site promote", c.Name)
}

type siteDemoteCommand struct{ siteArgument }

func (c *siteDemoteCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) {
		return cluster.SetVoterRole(c.Name, false)
	}, "site demote", c.Name)
}

type siteSetStandbysCommand struct {
	changeFlags
	Names       []string `arg:"" optional:"" name:"site" help:"Every standby site. One that has a voter role and is omitted keeps that role permanently."`
	IsAutomatic bool     `name:"auto" xor:"choice" help:"Choose them as init does."`
	IsEmpty     bool     `name:"none" xor:"choice" help:"Move no voter role without an operator."`
}

func (c *siteSetStandbysCommand) Run(ctx context.Context, output io.Writer) error {
	if (len(c.Names) > 0) == (c.IsAutomatic || c.IsEmpty) {
		return errors.New("expected exactly one of a list of sites, --auto and --none")
	}
	command := append([]string{"site set-standbys"}, c.Names...)
	if c.IsAutomatic {
		command = append(command, "--auto")
	} else if c.IsEmpty {
		command = append(command, "--none")
	}
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) {
		if !c.IsAutomatic {
			return cluster.SetStandbys(c.Names)
		}
		names := topology.SelectStandbySites(cluster.Sites, cluster.Nodes)
		if len(names) == 0 {
			return nil, errors.New("--auto needs three voter sites and one other site")
		}
		return cluster.SetStandbys(names)
	}, command...)
}

type siteSetCopiesCommand struct {
	changeFlags
	CopyCount int `arg:"" name:"count" help:"How many nodes of each site hold each range."`
}

func (c *siteSetCopiesCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) {
		return cluster.SetCopiesPerSite(c.CopyCount)
	}, "site set-copies", strconv.Itoa(c.CopyCount))
}
