package faultsuite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
)

// newChange returns an action that runs a membership command to its end, as an operator does.
func (r *runner) newChange(arguments ...string) action {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout+r.options.FaultDuration)
		defer cancel()
		command := exec.CommandContext(ctx, r.cluster.Executable, append(arguments, "--config="+r.cluster.GetConfigPath())...)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%q: %w\n%s", arguments, cmp.Or(ctx.Err(), err), output)
		}
		return nil
	}
}

// readFileVersion returns the version of cluster.toml. A change rewrites the file before its end only for new nodes.
func (r *runner) readFileVersion(context.Context) (uint64, error) {
	file, err := config.Load(r.cluster.GetConfigPath())
	if err != nil {
		return 0, err
	}
	return file.Cluster.Version, nil
}

// readNodeVersion returns the configuration version of the first node that answers.
func (r *runner) readNodeVersion(ctx context.Context) (uint64, error) {
	var errs []error
	for _, node := range r.cluster.Nodes {
		state, err := r.cluster.GetNodeStatus(ctx, &node)
		if err == nil {
			return state.ConfigVersion, nil
		}
		errs = append(errs, err)
	}
	return 0, errors.Join(errs...)
}

// overlapChange injects f once readVersion returns the first version of change. The repair waits for the end of the change.
func (r *runner) overlapChange(change action, readVersion func(context.Context) (uint64, error), f fault) fault {
	result := make(chan error, 1)
	beginChange := func(ctx context.Context) error {
		initialVersion, err := r.readFileVersion(ctx)
		if err != nil {
			return err
		}
		running, cancel := context.WithCancelCause(ctx)
		go func() {
			err := change(ctx)
			result <- err
			cancel(err)
		}()
		return retry.WaitUntil(running, func() error {
			version, err := readVersion(ctx)
			if err == nil && version <= initialVersion {
				err = fmt.Errorf("the configuration is still at version %d", version)
			}
			return err
		})
	}
	f.inject = runInOrder(beginChange, f.inject)
	f.repair = runInOrder(f.repair, func(context.Context) error { return <-result })
	return f
}

// newDisposal returns an action that kills the nodes and deletes their state.
func (r *runner) newDisposal(sites ...string) action {
	return buildCrash(removeDataDirectory, removeRuntimeDirectory)(r, sites, 0).inject
}

func (r *runner) waitForAllNodes(ctx context.Context) error { return r.waitUntilReady(ctx) }

// buildSiteAddition removes the non-voter site sites[1], and adds it again with empty nodes during a fault of sites[0].
// The removed nodes keep receiving requests for a while, and must not answer from their old data.
func buildSiteAddition(build faultBuilder) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		site, nodes := sites[1], r.selectNodes(sites[1])
		arguments := []string{"site", "add", site, "--region=" + nodes[0].Region}
		for _, node := range nodes {
			arguments = append(arguments, "--host="+node.ClientAddress)
		}
		f := r.overlapChange(r.newChange(arguments...), r.readFileVersion, build(r, sites[:1], duration))
		f.sites, f.inject = sites, runInOrder(r.newChange("site", "remove", site), newSleep(duration), r.newDisposal(site),
			f.inject, r.runOnSites(sites[1:], r.cluster.StartNode))
		return f
	}
}

// buildReplacement replaces a dead node of the voter site sites[1] during a fault of sites[0].
func buildReplacement(build faultBuilder) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		name := r.selectNodes(sites[1])[0].Name
		f := r.overlapChange(r.newChange("node", "replace", name), r.readFileVersion, build(r, sites[:1], duration))
		f.sites, f.inject = []string{sites[0], name}, runInOrder(r.newDisposal(name), f.inject, r.runOnSites([]string{name}, r.cluster.StartNode))
		return f
	}
}

// buildVoterMove moves the voter role of another site to a non-voter site during a fault of sites. The repair moves it
// back. The change is planned, so its two sites count as untouched.
func buildVoterMove(build faultBuilder) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		from := r.voterSites[(slices.Index(r.voterSites, sites[0])+1)%len(r.voterSites)]
		f := r.overlapChange(r.newChange("site", "move-voter", from, r.nonVoterSites[0]), r.readNodeVersion, build(r, sites, duration))
		f.repair = runInOrder(f.repair, r.waitForAllNodes, r.newChange("site", "move-voter", r.nonVoterSites[0], from))
		return f
	}
}

// buildDrain drains the second node of sites[0] during a fault of that site. The repair refills the node.
func buildDrain(build faultBuilder) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		node := r.selectNodes(sites[0])[1]
		f := r.overlapChange(r.newChange("node", "drain", node.Name), r.readNodeVersion, build(r, sites, duration))
		f.repair = runInOrder(f.repair, r.waitForAllNodes, r.newChange("node", "add", node.Name, "--site="+node.Site, "--host="+node.ClientAddress))
		return f
	}
}

// buildStandbyReplacement fails two voter sites, and the third of sites once standbys have replaced those. The repair waits until
// all three have their roles back. The faults are a lease period apart, so each has the target of a single one.
func buildStandbyReplacement(build faultBuilder) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		leasePeriod := convertMilliseconds(r.cluster.LeasePeriodMs)
		setDelay := func(delay time.Duration) action { return r.newChange("config", "set", "standby_delay="+delay.String()) }
		observer := r.selectNodes(r.getOtherSites(sites)[0])[0]
		first, second, f := build(r, sites[:1], 0), build(r, sites[1:2], 0), build(r, sites[2:], duration)
		f.sites = sites
		f.inject = runInOrder(setDelay(2*leasePeriod), first.inject, newSleep(leasePeriod), second.inject, r.newReplacementWait(observer, 2), f.inject)
		f.repair = runInOrder(f.repair, second.repair, first.repair, r.waitForAllNodes, r.newReplacementWait(observer, 0), setDelay(config.DefaultStandbyDelay))
		return f
	}
}

// newReplacementWait returns an action that waits until the node observer has siteCount replaced sites and no moving range.
func (r *runner) newReplacementWait(observer devcluster.Node, siteCount int) action {
	return func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		return retry.WaitUntil(ctx, func() error {
			state, err := r.cluster.GetNodeStatus(ctx, &observer)
			if err == nil && (state.ReplacedSiteCount != siteCount || state.MovingRangeCount > 0) {
				err = fmt.Errorf("%s has %d replaced sites and %d moving ranges, expected %d and 0", observer.Name, state.ReplacedSiteCount, state.MovingRangeCount, siteCount)
			}
			return err
		})
	}
}
