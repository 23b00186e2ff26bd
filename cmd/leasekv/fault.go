package main

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/diskfault"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

type nodeArgument struct {
	Node string `arg:"" help:"Node name, such as london-0."`
}

type linkArguments struct {
	From string `arg:"" help:"Sending site."`
	To   string `arg:"" help:"Receiving site."`
}

type faultCommand struct {
	DataDirectory string `name:"data-dir" required:"" placeholder:"DIR" help:"Directory of the dev cluster."`

	Kill      nodeArgument `cmd:"" help:"Kill a node with SIGKILL."`
	Stop      nodeArgument `cmd:"" help:"Stop a node gracefully."`
	Start     nodeArgument `cmd:"" help:"Start a killed or stopped node."`
	Pause     nodeArgument `cmd:"" help:"Suspend a node with SIGSTOP."`
	Resume    nodeArgument `cmd:"" help:"Continue a paused node."`
	Partition struct {
		Sites []string `arg:"" help:"Site names, separated by commas."`
	} `cmd:"" help:"Cut sites off from all other sites."`
	Cut   linkArguments `cmd:"" help:"Drop the traffic from one site to another, in that direction only."`
	Delay struct {
		Link         linkArguments `embed:""`
		Milliseconds float64       `arg:"" name:"ms" help:"Added delay in milliseconds; 0 removes it."`
	} `cmd:"" help:"Add delay from one site to another, in that direction only."`
	Slow struct {
		Site         string  `arg:"" help:"Site name."`
		Milliseconds float64 `arg:"" name:"ms" help:"Added delay in milliseconds; 0 removes it."`
	} `cmd:"" help:"Add delay to every round trip of a site."`
	HalfOpen struct {
		Site string `arg:"" help:"Site name."`
	} `cmd:"" help:"Make a site's current TCP connections discard their bytes without an error. New ones work."`
	Filter struct {
		Site      string `arg:"" help:"Site name."`
		DropsUDP  bool   `name:"drop-udp" help:"Drop all UDP packets."`
		DropsTCP  bool   `name:"drop-tcp" help:"Drop all TCP packets."`
		MTU       int    `name:"mtu" placeholder:"BYTES" help:"Drop larger IP packets; at least 1280."`
		SendsICMP bool   `name:"icmp" help:"Report --mtu to the senders."`
	} `cmd:"" help:"Drop part of the traffic between a site and all others. Without flags, remove the filter."`
	Loss struct {
		Percent float64 `arg:"" help:"From 0 to 100."`
	} `cmd:"" help:"Set the packet loss between sites."`
	Clock struct {
		Node         string  `arg:"" help:"Node name, such as london-0."`
		Milliseconds float64 `arg:"" name:"offset-ms" help:"Offset in milliseconds, positive or negative; 0 restores the clock."`
	} `cmd:"" help:"Step the wall clock of a node without telling it."`
	Disk struct {
		Node  string `arg:"" help:"Node name, such as london-0."`
		State string `arg:"" enum:"ok,slow,stalled,hung,full,sync-error" help:"ok, slow (300 ms per sync), stalled (syncs block), hung (writes block too), full (ENOSPC) or sync-error (one sync fails)."`
	} `cmd:"" help:"Set the state of the disk under a node's log and store."`
	Heal struct{} `cmd:"" help:"End partitions, cuts, filters, added delay and loss."`
}

func (c *faultCommand) Run(ctx context.Context, command *kong.Context) error {
	manifest, err := devcluster.LoadManifest(c.DataDirectory)
	if err != nil {
		return err
	}
	switch action := command.Selected().Name; action {
	case "kill":
		return manifest.KillNode(ctx, c.Kill.Node)
	case "stop":
		return manifest.StopNode(ctx, c.Stop.Node)
	case "start":
		return manifest.StartNode(ctx, c.Start.Node)
	case "pause":
		return manifest.PauseNode(ctx, c.Pause.Node)
	case "resume":
		return manifest.ResumeNode(ctx, c.Resume.Node)
	case "partition":
		return manifest.PartitionSites(ctx, strings.Split(strings.Join(c.Partition.Sites, ","), ",")...)
	case "cut":
		return manifest.CutLink(ctx, c.Cut.From, c.Cut.To)
	case "delay":
		return manifest.DelayLink(ctx, wan.Link(c.Delay.Link), c.Delay.Milliseconds)
	case "slow":
		return manifest.SlowSite(ctx, c.Slow.Site, c.Slow.Milliseconds)
	case "half-open":
		return manifest.MakeHalfOpen(ctx, c.HalfOpen.Site)
	case "filter":
		filter := wan.Filter{DropsUDP: c.Filter.DropsUDP, DropsTCP: c.Filter.DropsTCP, MTU: c.Filter.MTU, SendsICMP: c.Filter.SendsICMP}
		return manifest.SetFilter(ctx, c.Filter.Site, filter)
	case "loss":
		return manifest.SetLoss(ctx, c.Loss.Percent)
	case "clock":
		return manifest.SetClockOffset(ctx, c.Clock.Node, c.Clock.Milliseconds)
	case "disk":
		fault := diskfault.Fault(c.Disk.State)
		if c.Disk.State == "ok" {
			fault = diskfault.None
		}
		return manifest.SetDiskFault(ctx, c.Disk.Node, fault)
	case "heal":
		return manifest.HealNetwork(ctx)
	default:
		return fmt.Errorf("unknown fault %q", action)
	}
}

var negativeNumberPattern = regexp.MustCompile(`^-[0-9.]`)

// escapeNegativeNumber moves a negative argument of the fault command behind "--", because kong would parse it
// as short flags. A number is always the last positional argument of a fault.
func escapeNegativeNumber(arguments []string) []string {
	index := slices.IndexFunc(arguments, negativeNumberPattern.MatchString)
	if index < 0 || arguments[0] != "fault" || slices.Contains(arguments, "--") {
		return arguments
	}
	return slices.Concat(arguments[:index], arguments[index+1:], []string{"--", arguments[index]})
}
