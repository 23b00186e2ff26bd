package faultsuite

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/dev/devcluster"
	"github.com/leasekv/leasekv/internal/dev/history"
	"github.com/leasekv/leasekv/internal/dev/wan"
	"github.com/leasekv/leasekv/internal/dev/workload"
)

const (
	// leadInDuration precedes each episode's faults, so that the writes in flight at the fault belong to that episode.
	leadInDuration  = time.Second
	settleDuration  = time.Second
	recoveryTimeout = 2 * time.Minute
	balanceTimeout  = 40 * time.Second
	reactionTimeout = 30 * time.Second
)

// episode is a set of faults, after which the cluster must recover completely.
type episode struct {
	name   string
	faults []fault
	// writeLimit bounds the slowest write at the untouched nodes. Zero sets no target for writes or reads.
	writeLimit time.Duration
	// checkLimit, unless it is zero, bounds the slowest check at the untouched sites.
	checkLimit time.Duration
	// skipsBalance starts the next episode before the leaderships have spread out again.
	skipsBalance bool
}

// runner is the state of one run.
type runner struct {
	options          Options
	cluster          *devcluster.Manifest
	network          *wan.Topology
	load             workload.Options
	scratchDirectory string
	voterSites       []string
	leaderSites      []string // Those of cluster.toml.
	nonVoterSites    []string
	samples          *sampleLog

	mutex    sync.Mutex // Guards the last window and problems while faults run.
	windows  []*window
	problems []string
}

func newRunner(cluster *devcluster.Manifest, options Options, scratchDirectory string) (_ *runner, err error) {
	r := &runner{options: options, cluster: cluster, scratchDirectory: scratchDirectory}
	r.network, err = wan.LoadTopology(cluster.GetTopologyPath())
	if err != nil {
		return nil, err
	}
	file, err := config.ReadFile(cluster.GetConfigPath())
	if err != nil {
		return nil, err
	}
	r.leaderSites = file.LeaderSites
	r.load, err = newLoadOptions(cluster, options)
	if err != nil {
		return nil, err
	}
	for _, site := range r.load.Sites {
		if site.Nodes[0].IsVoter {
			r.voterSites = append(r.voterSites, site.Name)
		} else {
			r.nonVoterSites = append(r.nonVoterSites, site.Name)
		}
	}
	if len(r.voterSites) < 5 || len(r.nonVoterSites) < 2 {
		return nil, fmt.Errorf("the topology has %d voter sites and %d non-voter sites, expected at least 5 and 2", len(r.voterSites), len(r.nonVoterSites))
	}
	r.samples = newSampleLog(r.load.Sites)
	return r, nil
}

func (r *runner) runLoad(ctx context.Context, episodes iter.Seq[episode]) (*Report, error) {
	allClients := r.newAllConsistencyClients()
	freezes := coldFreezes{cards: map[uint64]*cardActivity{}}
	hasDefaultUrgentKeys := !slices.ContainsFunc(r.options.Cluster.Settings, func(setting string) bool { return strings.HasPrefix(setting, "visibility.urgent_keys") })
	r.load.Observe = func(observation workload.Observation) {
		if hasDefaultUrgentKeys {
			freezes.addObservation(observation)
		}
		kind := purchaseReadSample
		if observation.IsWrite {
			kind = writeSample
		}
		isFailure := observation.Outcome == history.Refused || observation.Outcome == history.Indeterminate
		r.samples.addSample(observation.NodeAddress, kind, observation.ScheduledTime, observation.Latency, isFailure)
	}
	r.load.During = func(ctx context.Context) error {
		for _, clients := range allClients {
			defer clients.startWorkers(ctx)()
		}
		for next := range episodes {
			if err := r.runEpisode(ctx, next); err != nil {
				r.addProblem("%s: %v", next.name, err) // The histories so far are still checked.
				break
			}
		}
		return nil
	}
	load, err := workload.Run(ctx, r.load)
	if load == nil {
		return nil, err
	}
	freezes.markSamples(r.samples, r.samples.getTime())
	report := &Report{
		Rows: measureWindows(r.samples, r.windows), Violations: load.Violations, Problems: slices.Concat(r.problems, load.Problems),
		CheckCount: load.Total.Checks.Count, WriteCount: load.Total.Writes.Count, ReadBackCount: load.ReadBackCount, ConsistencyCounts: map[string]int{},
	}
	for _, clients := range allClients {
		clients.verifyHistories(ctx, report, r.options.OutputDirectory)
	}
	return report, r.writeOutput(report)
}

func (r *runner) runEpisode(ctx context.Context, next episode) error {
	current := &window{name: next.name, writeLimit: next.writeLimit, checkLimit: next.checkLimit, start: r.samples.getTime()}
	r.windows = append(r.windows, current)
	defer func() { current.end = r.samples.getTime() }()
	if err := retry.Sleep(ctx, leadInDuration); err != nil {
		return err
	}
	current.faultStart, current.faultWallTime = r.samples.getTime(), time.Now()
	var group errgroup.Group
	for _, f := range next.faults {
		for _, node := range r.selectNodes(f.sites...) {
			r.addOutage(outage{
				node: node.Name, site: node.Site, isVoter: node.IsVoter,
				end: maxRunDuration, isSuspended: f.isSuspended, injectionTime: current.faultStart + f.delay,
			})
		}
		group.Go(func() error { return r.runFault(ctx, current, f) })
	}
	fmt.Fprintf(r.options.Progress, "%s %s %v\n", formatTime(current.faultWallTime), next.name, current.getTouchedNodes())
	if err := group.Wait(); err != nil {
		return err
	}
	if err := r.restartExitedNodes(ctx, next.name); err != nil {
		return err
	}
	if err := r.waitUntilReady(ctx); err != nil {
		return err
	}
	if !next.skipsBalance {
		current.isUnbalanced = r.waitUntilBalanced(ctx) != nil
	}
	return retry.Sleep(ctx, settleDuration)
}

func (r *runner) runFault(ctx context.Context, current *window, f fault) error {
	if err := retry.Sleep(ctx, f.delay); err != nil {
		return err
	}
	if err := f.inject(ctx); err != nil {
		return fmt.Errorf("inject: %w", err)
	}
	if !f.crashesAtRepair {
		r.mutex.Lock()
		current.setFailoverEnd(f.sites, r.samples.getTime()+convertMilliseconds(r.cluster.LeasePeriodMs))
		r.mutex.Unlock()
	}
	if err := retry.Sleep(ctx, f.duration); err != nil {
		return err
	}
	if f.waitForEffect != nil {
		if err := f.waitForEffect(ctx); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	current.faultEnd = r.samples.getTime()
	r.mutex.Unlock()
	if err := f.repair(ctx); err != nil {
		return fmt.Errorf("repair: %w", err)
	}
	return nil
}

func (r *runner) restartExitedNodes(ctx context.Context, episodeName string) error {
	for _, node := range r.cluster.Nodes {
		if !r.cluster.IsRunning(&node) {
			r.addProblem("%s: node %s exited by itself", episodeName, node.Name)
			if err := r.cluster.StartNode(ctx, node.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitUntilReady waits for the named nodes, or for all.
func (r *runner) waitUntilReady(ctx context.Context, names ...string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("no recovery within %v", recoveryTimeout))
	defer cancel()
	return r.cluster.WaitUntilReady(ctx, names...)
}

// expectReaction waits until check succeeds. A timeout is a problem, but the episode continues.
func (r *runner) expectReaction(ctx context.Context, check action) {
	ctx, cancel := context.WithTimeoutCause(ctx, reactionTimeout, fmt.Errorf("timeout after %v", reactionTimeout))
	defer cancel()
	if err := retry.WaitUntil(ctx, func() error { return check(ctx) }); err != nil {
		r.addProblem("%s: %v", r.windows[len(r.windows)-1].name, err)
	}
}

func (r *runner) addOutage(value outage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.windows[len(r.windows)-1]
	current.outages = append(current.outages, value)
}

func (r *runner) addProblem(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.problems = append(r.problems, fmt.Sprintf(format, arguments...))
}

// getWriteLimit returns the target for a fault of that many voter sites: 1.2 s for none, 1.5 s for one, and the
// guarantee of one lease period plus the clock bound for any minority.
func (r *runner) getWriteLimit(voterSiteCount int) time.Duration {
	switch voterSiteCount {
	case 0:
		return 1200 * time.Millisecond
	case 1:
		return 1500 * time.Millisecond
	}
	return convertMilliseconds(r.cluster.LeasePeriodMs + r.cluster.ClockBoundMs)
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}
