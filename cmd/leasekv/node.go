package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/membership"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

type nodeCommand struct {
	List    nodeListCommand    `cmd:"" help:"List the nodes, and the change in progress."`
	Add     nodeAddCommand     `cmd:"" help:"Add a node to a site, or refill a drained one."`
	Drain   nodeDrainCommand   `cmd:"" help:"Move a node's ranges to the other nodes of its site."`
	Remove  nodeRemoveCommand  `cmd:"" help:"Drain a node and remove it."`
	Replace nodeReplaceCommand `cmd:"" help:"Replace a dead node by a new one with a new ID."`
	Resume  nodeResumeCommand  `cmd:"" help:"Follow the change of nodes or sites that is in progress, and update the configuration file."`
	Abort   nodeAbortCommand   `cmd:"" help:"Undo the change of nodes or sites that is in progress."`
}

type nodeListCommand struct{ changeFlags }

func (c *nodeListCommand) Run(ctx context.Context, output io.Writer) error {
	configuration, err := config.Load(c.ConfigPath)
	if err != nil {
		return err
	}
	record, err := membership.NewClient(configuration).ReadRecord(ctx)
	if err != nil {
		return err
	}
	if c.IsJSON {
		return json.NewEncoder(output).Encode(record)
	}
	cluster := record.Cluster
	rangeCounts, voteCounts := make(map[topology.NodeID]int), make(map[topology.NodeID]int)
	for index := range cluster.CountAllRanges() {
		for _, id := range cluster.GetVoters(topology.RangeID(index)) {
			voteCounts[id]++
		}
		for _, site := range cluster.Sites {
			for _, id := range cluster.GetHolders(site.Name, topology.RangeID(index)) {
				rangeCounts[id]++
			}
		}
	}
	rows := [][]any{{"ID", "NODE", "SITE", "CLIENT ADDRESS", "HOLDS", "VOTES"}}
	for _, node := range cluster.Nodes {
		rows = append(rows, []any{node.ID, node.Name, node.Site, node.ClientAddress, rangeCounts[node.ID], voteCounts[node.ID]})
	}
	state := "no change is in progress"
	if change := record.Change; change != nil {
		state = fmt.Sprintf("%q is at the step %q", strings.Join(change.Commands, ", "), change.Step)
	}
	_, err = fmt.Fprintf(output, "%s\nversion %d: %s\n", formatTable(rows), cluster.Version, state)
	return err
}

type nodeAddCommand struct {
	changeFlags
	Name string   `arg:"" help:"Name of the node."`
	Site string   `required:"" help:"Its site."`
	Host nodeHost `required:"" placeholder:"HOST[:PORT]" help:"Its host and client port (default: 7000). The admin port is 1000 higher and the peer port 2000 higher."`
}

func (c *nodeAddCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) {
		return cluster.AddNodes(c.Site, []topology.Node{c.Host.buildNode(c.Name)})
	}, "node add", c.Name, "--site", c.Site, "--host", c.Host.String())
}

// memberArgument names an existing node.
type memberArgument struct {
	changeFlags
	Name string `arg:"" help:"Name of the node."`
}

type nodeDrainCommand struct{ memberArgument }

func (c *nodeDrainCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.DrainNode(c.Name) }, "node drain", c.Name)
}

type nodeRemoveCommand struct{ memberArgument }

func (c *nodeRemoveCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runChange(ctx, output, func(cluster *topology.Cluster) (*topology.Cluster, error) { return cluster.RemoveNode(c.Name) }, "node remove", c.Name)
}

type nodeReplaceCommand struct {
	memberArgument
	NewName string    `placeholder:"NAME" help:"Name of the new node (default: the old name)."`
	Host    *nodeHost `placeholder:"HOST[:PORT]" help:"Host and client port of the new node (default: the old addresses)."`
}

func (c *nodeReplaceCommand) Run(ctx context.Context, output io.Writer) error {
	command := "node replace " + c.Name
	if c.NewName != "" {
		command += " --new-name " + c.NewName
	}
	if c.Host != nil {
		command += " --host " + c.Host.String()
	}
	return c.runRequest(ctx, output, membership.NewReplacement(command, c.Name, func(node *topology.Node) {
		if node.Name = cmp.Or(c.NewName, c.Name); c.Host != nil {
			*node = c.Host.buildNode(node.Name)
		}
	}))
}

type nodeResumeCommand struct{ changeFlags }

func (c *nodeResumeCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runRequest(ctx, output, membership.NewResumption())
}

type nodeAbortCommand struct{ changeFlags }

func (c *nodeAbortCommand) Run(ctx context.Context, output io.Writer) error {
	return c.runRequest(ctx, output, membership.NewAbort())
}
