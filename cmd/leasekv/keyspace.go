package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

type keyspaceCommand struct {
	List   keyspaceListCommand   `cmd:"" help:"List the regional keyspaces."`
	Create keyspaceCreateCommand `cmd:"" help:"Add a keyspace for a prefix that has no keys. Every node must run."`
	Cancel keyspaceCancelCommand `cmd:"" help:"Release the prefix of an interrupted keyspace create."`
	Set    keyspaceSetCommand    `cmd:"" help:"Change the sites, the voters or the forwarding of a keyspace."`
}

type keyspaceListCommand struct{ changeFlags }

func (c *keyspaceListCommand) Run(ctx context.Context, output io.Writer) error {
	configuration, err := config.Load(c.ConfigPath)
	if err != nil {
		return err
	}
	record, err := membership.NewClient(configuration).ReadRecord(ctx)
	if err != nil {
		return err
	}
	if c.IsJSON {
		return json.NewEncoder(output).Encode(append([]topology.Keyspace{}, record.Cluster.Keyspaces...))
	}
	rows := [][]any{{"KEYSPACE", "PREFIX", "SITES", "VOTERS", "OTHER SITES"}}
	for _, keyspace := range record.Cluster.Keyspaces {
		behavior := map[bool]string{false: "refuse", true: "forward"}[keyspace.AllowsForwarding]
		rows = append(rows, []any{keyspace.Name, keyspace.Prefix, strings.Join(keyspace.Sites, ","), strings.Join(keyspace.VoterSites, ","), behavior})
	}
	text := formatTable(rows)
	if reservation := record.Cluster.Reservation; reservation != nil {
		text += fmt.Sprintf("\nThe keys with prefix %q are refused until leasekv keyspace create finishes, or leasekv keyspace cancel is run.\n", reservation.Prefix)
	}
	_, err = fmt.Fprint(output, text)
	return err
}

type keyspaceCreateCommand struct {
	changeFlags
	Definition       string   `arg:"" name:"keyspace" help:"NAME=PREFIX@SITE,SITE,... as in india=in:@mumbai,chennai,delhi."`
	VoterSites       []string `name:"voters" placeholder:"SITE" help:"Its voter sites (default: the first three or five)."`
	AllowsForwarding bool     `name:"forwarding" help:"Let other sites forward its commands, so that keys and values pass through them."`
}

func (c *keyspaceCreateCommand) Run(ctx context.Context, output io.Writer) error {
	entry, err := config.ParseKeyspace(c.Definition)
	if err != nil {
		return err
	}
	keyspace := topology.Keyspace{Name: entry.Name, Prefix: entry.Prefix, Sites: entry.Sites, VoterSites: entry.VoterSites, AllowsForwarding: c.AllowsForwarding}
	if len(c.VoterSites) > 0 {
		keyspace.VoterSites = c.VoterSites
	}
	configuration, err := config.Load(c.ConfigPath)
	if err != nil {
		return err
	}
	creator := membership.KeyspaceCreator{
		Client:     membership.NewClient(configuration),
		RunRequest: func(request membership.Request) error { return c.runRequest(ctx, output, request) },
		ReportStep: func(description string) {
			fmt.Fprintln(output, c.formatEvent(changeEvent{Search: description}, configuration))
		},
	}
	return creator.CreateKeyspace(ctx, keyspace)
}

type keyspaceCancelCommand struct{ changeFlags }

func (c *keyspaceCancelCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runRequest(ctx, output, membership.NewCancellation())
}

type keyspaceSetCommand struct {
	changeFlags
	Name             string   `arg:"" help:"Name of the keyspace."`
	Sites            []string `placeholder:"SITE" help:"Every site that stores it. The others discard their copies."`
	VoterSites       []string `name:"voters" placeholder:"SITE" help:"Its voter sites. Required if --sites omits one of the current ones."`
	AllowsForwarding *bool    `name:"forwarding" negatable:"" help:"Let other sites forward its commands, so that keys and values pass through them."`
}

func (c *keyspaceSetCommand) Run(ctx context.Context, output io.Writer) error {
	command := []string{"keyspace set", c.Name}
	if len(c.Sites) > 0 {
		command = append(command, "--sites", strings.Join(c.Sites, ","))
	}
	if len(c.VoterSites) > 0 {
		command = append(command, "--voters", strings.Join(c.VoterSites, ","))
	}
	if c.AllowsForwarding != nil {
		command = append(command, fmt.Sprint("--forwarding=", *c.AllowsForwarding))
	}
	if len(command) == 2 {
		return errors.New("expected at least one of --sites, --voters, --forwarding and --no-forwarding")
	}
	return c.runChange(ctx, output, c.getTarget, command...)
}

func (c *keyspaceSetCommand) getTarget(cluster *topology.Cluster) (*topology.Cluster, error) {
	id, err := cluster.FindKeyspace(c.Name)
	if err != nil {
		return nil, err
	}
	if id == topology.GlobalKeyspace {
		return nil, fmt.Errorf("every site has keyspace %q; change its voters with leasekv site", c.Name)
	}
	next := *cluster.GetKeyspace(id)
	if len(c.Sites) > 0 {
		next.Sites = c.Sites
		if err := cluster.CheckKeyspaceSiteCount(next); err != nil {
			return nil, err
		}
	}
	if len(c.VoterSites) > 0 {
		next.VoterSites = c.VoterSites
	} else if index := slices.IndexFunc(next.VoterSites, func(site string) bool { return !next.HasSite(site) }); index >= 0 {
		return nil, fmt.Errorf("--sites omits voter site %q; name the new voter sites with --voters", next.VoterSites[index])
	}
	if c.AllowsForwarding != nil {
		next.AllowsForwarding = *c.AllowsForwarding
	}
	return cluster.ChangeKeyspace(id, next.Sites, next.VoterSites, next.AllowsForwarding)
}
