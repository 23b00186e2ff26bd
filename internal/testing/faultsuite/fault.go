package faultsuite

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/wan"
)

// action is one step of a fault.
type action func(ctx context.Context) error

// nodeAction is one step of a fault at one node.
type nodeAction func(ctx context.Context, name string) error

// fault is injected after delay, and repaired after a further duration.
type fault struct {
	// sites names the touched sites or single nodes, at which requests may fail or be slow.
	sites []string
	// isSuspended is set if the sites' processes cannot answer at all.
	isSuspended bool
	// crashesAtRepair is set if repair kills nodes that may be serving.
	crashesAtRepair bool
	inject, repair  action
	delay, duration time.Duration
	// waitForEffect, if not nil, delays the repair in a scenario until the fault has had its effect.
	waitForEffect action
}

// faultBuilder returns a fault of the given sites that lasts for duration.
type faultBuilder func(r *runner, sites []string, duration time.Duration) fault

// runInOrder returns an action that stops at the first error.
func runInOrder(actions ...action) action {
	return func(ctx context.Context) error {
		for _, next := range actions {
			if err := next(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

func newSleep(duration time.Duration) action {
	return func(ctx context.Context) error { return retry.Sleep(ctx, duration) }
}

// runOnSites returns an action that runs steps in order, on all nodes of sites at once: see selectNodes.
func (r *runner) runOnSites(sites []string, steps ...nodeAction) action {
	return func(ctx context.Context) error {
		var group errgroup.Group
		for _, node := range r.selectNodes(sites...) {
			group.Go(func() error { return runOnNode(ctx, node.Name, steps...) })
		}
		return group.Wait()
	}
}

func runOnNode(ctx context.Context, name string, steps ...nodeAction) error {
	for _, step := range steps {
		if err := step(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) getNode(name string) devcluster.Node {
	return r.cluster.Nodes[slices.IndexFunc(r.cluster.Nodes, func(node devcluster.Node) bool { return node.Name == name })]
}

func (r *runner) waitForNode(ctx context.Context, name string) error {
	return r.waitUntilReady(ctx, name)
}

func (r *runner) getOtherSites(sites []string) []string {
	return slices.DeleteFunc(slices.Concat(r.voterSites, r.nonVoterSites), func(site string) bool { return slices.Contains(sites, site) })
}

// selectNodes returns the nodes whose site or own name is among names.
func (r *runner) selectNodes(names ...string) []devcluster.Node {
	return slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(node devcluster.Node) bool {
		return !slices.Contains(names, node.Site) && !slices.Contains(names, node.Name)
	})
}

// buildOnOneNode applies a fault of processes, clocks or disks to only the first node of each site.
func buildOnOneNode(build faultBuilder) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		var names []string
		for _, site := range sites {
			names = append(names, r.selectNodes(site)[0].Name)
		}
		return build(r, names, duration)
	}
}

func buildNoFault(_ *runner, _ []string, duration time.Duration) fault {
	return fault{inject: runInOrder(), repair: runInOrder(), duration: duration}
}

// buildCrash kills the nodes, and then applies damage to each.
func buildCrash(damage ...func(*runner, devcluster.Node) error) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		steps := []nodeAction{r.cluster.KillNode}
		for _, apply := range damage {
			steps = append(steps, func(_ context.Context, name string) error { return apply(r, r.getNode(name)) })
		}
		return fault{sites: sites, duration: duration, inject: r.runOnSites(sites, steps...), repair: r.runOnSites(sites, r.cluster.StartNode)}
	}
}

func buildPause(r *runner, sites []string, duration time.Duration) fault {
	return fault{
		sites: sites, duration: duration, isSuspended: true,
		inject: r.runOnSites(sites, r.cluster.PauseNode), repair: r.runOnSites(sites, r.cluster.ResumeNode),
	}
}

// buildPauseAndPartition resumes the nodes while they are cut off, so that only their own clocks can tell them that
// their leases have expired.
func buildPauseAndPartition(r *runner, sites []string, duration time.Duration) fault {
	pause, f := buildPause(r, sites, 0), buildPartition(r, sites, duration/2)
	f.isSuspended, f.inject = true, runInOrder(pause.inject, f.inject, newSleep(duration/2), pause.repair)
	return f
}

func (r *runner) newCutFault(sites, peers []string, cutsOutbound, cutsInbound bool, duration time.Duration) fault {
	var cuts []wan.Link
	for _, site := range sites {
		for _, peer := range peers {
			if cutsOutbound {
				cuts = append(cuts, wan.Link{From: site, To: peer})
			}
			if cutsInbound {
				cuts = append(cuts, wan.Link{From: peer, To: site})
			}
		}
	}
	return fault{
		sites: sites, duration: duration,
		inject: func(ctx context.Context) error { return r.cluster.CutLinks(ctx, cuts) },
		repair: func(ctx context.Context) error { return r.cluster.RestoreLinks(ctx, cuts) },
	}
}

func buildPartition(r *runner, sites []string, duration time.Duration) fault {
	return r.newCutFault(sites, r.getOtherSites(sites), true, true, duration)
}

func buildOutboundCut(r *runner, sites []string, duration time.Duration) fault {
	return r.newCutFault(sites, r.getOtherSites(sites), true, false, duration)
}

func buildInboundCut(r *runner, sites []string, duration time.Duration) fault {
	return r.newCutFault(sites, r.getOtherSites(sites), false, true, duration)
}

// buildPartialCut cuts the sites off from their voterCount nearest voter sites, and from every second non-voter site.
func buildPartialCut(voterCount int) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		var voters, peers []string
		for index, site := range r.getOtherSites(sites) {
			if slices.Contains(r.voterSites, site) {
				voters = append(voters, site)
			} else if index%2 == 0 {
				peers = append(peers, site)
			}
		}
		slices.SortFunc(voters, func(a, b string) int {
			return cmp.Compare(r.network.GetRoundTrip(sites[0], a), r.network.GetRoundTrip(sites[0], b))
		})
		return r.newCutFault(sites, append(peers, voters[:voterCount]...), true, true, duration)
	}
}

// buildSlow adds milliseconds to the round trips of the sites.
func buildSlow(milliseconds float64) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		setDelay := func(milliseconds float64) action {
			var steps []action
			for _, site := range sites {
				steps = append(steps, func(ctx context.Context) error { return r.cluster.SlowSite(ctx, site, milliseconds) })
			}
			return runInOrder(steps...)
		}
		return fault{sites: sites, duration: duration, inject: setDelay(milliseconds), repair: setDelay(0)}
	}
}

// buildFlap alternates partitions and connectivity, with periods on both sides of a grant duration.
func buildFlap(r *runner, sites []string, duration time.Duration) fault {
	f := buildPartition(r, sites, 0)
	periods := []time.Duration{300 * time.Millisecond, 900 * time.Millisecond, 150 * time.Millisecond, 600 * time.Millisecond}
	var steps []action
	for index := 0; duration > 0; index++ {
		period := periods[index%len(periods)]
		steps = append(steps, f.inject, newSleep(period), f.repair, newSleep(period))
		duration -= 2 * period
	}
	f.inject = runInOrder(steps...)
	return f
}

// buildLoss drops packets on all links, so no site is exempt from the measurement.
func buildLoss(percent float64) faultBuilder {
	return func(r *runner, _ []string, duration time.Duration) fault {
		return fault{
			duration: duration,
			inject:   func(ctx context.Context) error { return r.cluster.SetLoss(ctx, percent) },
			repair:   func(ctx context.Context) error { return r.cluster.SetLoss(ctx, 0) },
		}
	}
}

// clockStepsMilliseconds ranges from just beyond the bound to a year. The clock is restored between two steps.
var clockStepsMilliseconds = []float64{1.5, 40, 700, 3.6e6, 3.15e10}

// buildClockSteps steps the wall clocks by each size in turn. sign is 1 or -1.
func buildClockSteps(sign float64) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		setOffset := func(milliseconds float64) action {
			return r.runOnSites(sites, func(ctx context.Context, name string) error { return r.cluster.SetClockOffset(ctx, name, milliseconds) })
		}
		period := duration / time.Duration(len(clockStepsMilliseconds))
		var steps []action
		for _, size := range clockStepsMilliseconds {
			steps = append(steps, setOffset(0), newSleep(period/4), setOffset(sign*size), newSleep(period*3/4))
		}
		return fault{sites: sites, inject: runInOrder(steps...), repair: setOffset(0)}
	}
}

// buildPartitionAndClockSteps sets the clocks of an isolated site back, which must not prolong its leases.
func buildPartitionAndClockSteps(r *runner, sites []string, duration time.Duration) fault {
	f, steps := buildPartition(r, sites, 0), buildClockSteps(-1)(r, sites, duration)
	f.inject, f.repair = runInOrder(f.inject, steps.inject), runInOrder(f.repair, steps.repair)
	return f
}

// buildGracefulRestart stops the nodes with SIGTERM.
func buildGracefulRestart(r *runner, sites []string, duration time.Duration) fault {
	return fault{sites: sites, duration: duration, inject: r.runOnSites(sites, r.cluster.StopNode), repair: r.runOnSites(sites, r.cluster.StartNode)}
}

// buildRollingRestart restarts one node at a time. A node is touched only from the signal until it is ready, so
// the writes that are in flight at the signal must succeed.
func buildRollingRestart(r *runner, sites []string, _ time.Duration) fault {
	const deliveryMargin = 20 * time.Millisecond // A request scheduled just before the signal may arrive after it.
	return fault{repair: runInOrder(), inject: func(ctx context.Context) error {
		for _, node := range r.selectNodes(sites...) {
			start := r.samples.getTime() - deliveryMargin
			err := runOnNode(ctx, node.Name, r.cluster.StopNode, r.cluster.StartNode, r.waitForNode)
			r.addOutage(outage{node: node.Name, site: node.Site, isVoter: node.IsVoter, isPlanned: true, start: start, end: r.samples.getTime()})
			if err != nil {
				return err
			}
		}
		return nil
	}}
}
