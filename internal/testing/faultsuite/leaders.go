package faultsuite

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/settings"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// buildLeaderSiteFault makes two sites the leader sites under load, and fails the one or two of sites among them.
func buildLeaderSiteFault(build faultBuilder) faultBuilder {
	return func(r *runner, sites []string, duration time.Duration) fault {
		leaderSites := selectSites(r.voterSites, slices.Index(r.voterSites, sites[0]), 2)
		setLeaderSites := func(names []string) action {
			return r.newChange("config", "set", settings.FormatLeaderSitesAssignment(names))
		}
		waitForLeaders := func(ctx context.Context) error { return r.waitUntilLeading(ctx, leaderSites, recoveryTimeout) }
		f := build(r, sites, duration)
		f.inject = runInOrder(setLeaderSites(leaderSites), waitForLeaders, f.inject)
		f.repair = runInOrder(f.repair, r.waitForAllNodes, waitForLeaders, setLeaderSites(r.leaderSites))
		return f
	}
}

// waitUntilBalanced waits until the leaderships have returned. Otherwise the next fault could hit a site without
// leaders, which would be an easier test.
func (r *runner) waitUntilBalanced(ctx context.Context) error {
	if len(r.leaderSites) > 0 {
		return r.waitUntilLeading(ctx, r.leaderSites, balanceTimeout)
	}
	return r.waitUntilLeading(ctx, r.voterSites, balanceTimeout)
}

// waitUntilLeading waits until each of sites leads its share of the ranges.
func (r *runner) waitUntilLeading(ctx context.Context, sites []string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	minLeaderCount := r.cluster.RangeCount / len(sites) * 9 / 10
	return retry.WaitUntil(ctx, func() error {
		for _, site := range r.load.Sites {
			if !slices.Contains(sites, site.Name) {
				continue
			}
			leaderCount := 0
			for _, node := range site.Nodes {
				document, err := r.load.GetStatus(ctx, node)
				if err != nil {
					return err
				}
				if len(document.Keyspaces) > 0 {
					document.LeaderRangeCount = document.Keyspaces[topology.GlobalKeyspace].LeaderRangeCount
				}
				leaderCount += document.LeaderRangeCount
			}
			if leaderCount < minLeaderCount {
				return fmt.Errorf("site %s leads %d ranges, expected at least %d", site.Name, leaderCount, minLeaderCount)
			}
		}
		return nil
	})
}
