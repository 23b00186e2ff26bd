package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"leasekv/internal/admin"
	"leasekv/internal/config"
	"leasekv/internal/disaster"
	"leasekv/internal/topology"
)

const (
	// maxRecoveryRounds bounds how often recover plans again for ranges that are neither blocked nor serving.
	maxRecoveryRounds = 5
	// readinessTimeout is how long recover waits for nodes that gain no lease, after every range serves.
	readinessTimeout = 10 * time.Second
)

type recoverCommand struct {
	ConfigPath      string        `name:"config" default:"cluster.toml" help:"Configuration of the cluster. With --accept-data-loss, a newer membership is written to it."`
	AcceptsDataLoss bool          `name:"accept-data-loss" help:"Resume the blocked ranges from their best copies. Without it, nothing changes."`
	Destroyed       []string      `placeholder:"NODE|SITE" help:"Remove these nodes, which will never run again. One that still runs can give stale answers."`
	IsJSON          bool          `name:"json" help:"Print the report as JSON, and the progress on standard error."`
	Timeout         time.Duration `default:"5s" help:"How long to wait for each answer of a node."`
}

// recoveryRun is one execution of recoverCommand.
type recoveryRun struct {
	*recoverCommand
	client       *admin.RecoveryClient
	textOutput   io.Writer
	names        nodeNames
	report       recoveryReport
	lastProgress disaster.Progress
}

// Run fails unless every range serves.
func (c *recoverCommand) Run(ctx context.Context, output io.Writer) error {
	if c.Timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", c.Timeout)
	}
	configuration, err := config.Load(c.ConfigPath)
	if err != nil {
		return err
	}
	r := &recoveryRun{recoverCommand: c, textOutput: output, names: nodeNames{}, client: &admin.RecoveryClient{
		Context: ctx, Connector: admin.NewToolConnector(configuration), Cluster: configuration.Cluster, Timeout: c.Timeout,
	}}
	if c.IsJSON {
		r.textOutput = os.Stderr
	}
	err = r.prepareCluster(configuration)
	if err != nil {
		return err
	}
	err = r.recoverRanges(configuration.LeasePeriod)
	if err != nil && ctx.Err() != nil { // A canceled request looks like a node that does not answer.
		err = suggestRerun(context.Cause(ctx))
	}
	if c.IsJSON {
		r.report.IsServing = err == nil
		err = errors.Join(err, json.NewEncoder(output).Encode(r.report))
	}
	return err
}

// prepareCluster selects the configuration of the recovery, and with --accept-data-loss stores it everywhere.
func (r *recoveryRun) prepareCluster(configuration *config.Config) error {
	err := r.client.FetchNewestCluster()
	if err != nil {
		return err
	}
	for _, node := range slices.Concat(configuration.Cluster.Nodes, r.client.Cluster.Nodes) {
		r.names[node.ID] = node.Name
	}
	err = r.removeDestroyedNodes(configuration.Cluster)
	if err != nil || !r.AcceptsDataLoss {
		return err
	}
	err = r.client.DistributeCluster()
	if err != nil || !r.client.Cluster.IsNewerThan(configuration.Cluster) {
		return err
	}
	fmt.Fprintf(r.textOutput, "Writing membership version %d to %s.\n", r.client.Cluster.Version, r.ConfigPath)
	return config.WriteForCluster(r.ConfigPath, configuration, r.client.Cluster)
}

// removeDestroyedNodes changes only the client's configuration.
func (r *recoveryRun) removeDestroyedNodes(fileCluster *topology.Cluster) error {
	cluster := r.client.Cluster
	var destroyed []topology.NodeID
	for _, name := range r.Destroyed {
		nodes := findNodes(cluster, name)
		if len(nodes) == 0 && len(findNodes(fileCluster, name)) == 0 && cluster.Version <= topology.ForcedVersionGap {
			return fmt.Errorf("--destroyed names %q, which is neither a node nor a site", name)
		} else if len(nodes) == 0 { // An interrupted run may have removed it.
			fmt.Fprintf(r.textOutput, "Ignoring --destroyed %q: membership version %d has no such node or site.\n", name, cluster.Version)
		}
		if index := slices.IndexFunc(nodes, r.client.IsRunning); index >= 0 {
			return fmt.Errorf("--destroyed includes node %s, which answers; stop it permanently, or do not name it", r.names[nodes[index]])
		}
		destroyed = append(destroyed, nodes...)
	}
	if len(destroyed) == 0 {
		return nil
	}
	next, err := cluster.RemoveDestroyedNodes(destroyed, slices.Collect(maps.Keys(r.client.Errors)))
	if err != nil {
		return fmt.Errorf("--destroyed: %w", err)
	}
	r.client.Cluster = next.StampAfter(cluster, time.Now())
	fmt.Fprintf(r.textOutput, "Without %s, the voter sites are %s.\n", formatShortList(r.names.listNames(destroyed)), formatShortList(listVoterSites(next)))
	return nil
}

// findNodes returns the node with that name, or else the nodes of that site.
func findNodes(cluster *topology.Cluster, name string) []topology.NodeID {
	if node := cluster.FindNode(name); node != nil {
		return []topology.NodeID{node.ID}
	}
	return cluster.GetSiteNodes(name)
}

func (r *recoveryRun) printProgress(progress disaster.Progress) {
	if progress != r.lastProgress {
		r.lastProgress = progress
		fmt.Fprintf(r.textOutput, "%s: %d of %d ranges\n", progress.Step, progress.DoneCount, progress.RangeCount)
	}
}

func (r *recoveryRun) recoverRanges(leasePeriod time.Duration) error {
	cluster := r.client.Cluster
	coordinator := &disaster.Coordinator{Nodes: r.client, Cluster: cluster, LeasePeriod: leasePeriod, ReportProgress: r.printProgress}
	var resumed []disaster.Plan
	for round := 1; ; round++ {
		plans, pendingCount, err := coordinator.PlanRecovery()
		if err == nil && r.AcceptsDataLoss && len(plans) > 0 {
			var final []disaster.Plan
			final, err = coordinator.StopVoters(plans)
			if final != nil {
				plans = final
			}
		}
		r.report = buildRecoveryReport(cluster, r.names, slices.Concat(resumed, plans), slices.Collect(maps.Keys(r.client.Errors)))
		r.report.PendingRangeCount, r.report.ResumedRangeCount = pendingCount, len(resumed)
		if !errors.Is(err, disaster.ErrNoData) && r.client.Context.Err() == nil && (round == 1 || len(plans) > 0) {
			fmt.Fprint(r.textOutput, r.report.formatText())
		}
		if err == nil && len(plans) > 0 {
			if !r.AcceptsDataLoss {
				return fmt.Errorf("%d of %d ranges are blocked, and nothing was changed; start every node that still has its disk, "+
					"or resume the ranges with --accept-data-loss", len(plans), cluster.RangeCount)
			}
			err = coordinator.ResumeRanges(plans)
		}
		if err != nil {
			return r.explainError(err)
		}
		resumed = append(resumed, plans...)
		r.report.ResumedRangeCount = len(resumed)
		if pendingCount == 0 {
			break
		} else if round == maxRecoveryRounds {
			return suggestRerun(fmt.Errorf("%d of %d ranges are not blocked but do not serve yet, which leasekv status follows", pendingCount, cluster.RangeCount))
		}
	}
	if r.AcceptsDataLoss {
		r.waitUntilReady(leasePeriod / 2)
	}
	fmt.Fprintf(r.textOutput, "All %d ranges serve; this command resumed %d.\n", cluster.RangeCount, len(resumed))
	return nil
}

func suggestRerun(err error) error {
	return fmt.Errorf("%w; run the command again to finish the recovery", err)
}

func (r *recoveryRun) explainError(err error) error {
	_, isMissing := errors.AsType[*disaster.MissingNodesError](err)
	switch {
	case isMissing:
		return errors.New("no range was resumed: " + r.report.describeMissingNodes())
	case errors.Is(err, disaster.ErrNoData) && len(r.report.UnreachableNodes) > 0:
		return fmt.Errorf("%w; start %s, or if the cluster is new, run leasekv bootstrap", err, formatShortList(r.report.UnreachableNodes))
	case errors.Is(err, disaster.ErrNoData):
		return fmt.Errorf("%w, and all nodes answer; create the cluster with leasekv bootstrap", err)
	default:
		return suggestRerun(err)
	}
}

// waitUntilReady returns when the nodes that answer are ready and each range has all its voters, or after
// readinessTimeout without progress.
func (r *recoveryRun) waitUntilReady(interval time.Duration) {
	lowestCount, deadline := -1, time.Time{}
	for {
		nodes := admin.QueryNodes(r.client.Context, r.client.Cluster.Nodes, r.client.Connector, r.Timeout)
		nodes = slices.DeleteFunc(nodes, func(node admin.NodeReport) bool { return node.Status == nil })
		progress, remainingCount := disaster.Progress{Step: "lease the copies at all nodes"}, 0
		r.report.UnreadyNodes = nil
		for _, node := range nodes {
			state := node.Status
			progress.DoneCount += state.LeasedRangeCount
			progress.RangeCount += state.RangeCount
			remainingCount += state.RangeCount - state.LeasedRangeCount + state.LeaderlessRangeCount + state.RecoveringRangeCount
			if len(nodes) == len(r.client.Cluster.Nodes) { // A range cannot add a voter that is down.
				remainingCount += state.MovingRangeCount
			}
			if node.Problem != "" {
				r.report.UnreadyNodes = append(r.report.UnreadyNodes, node.Name)
			}
		}
		r.printProgress(progress)
		if lowestCount < 0 || remainingCount < lowestCount {
			lowestCount, deadline = remainingCount, time.Now().Add(readinessTimeout)
		}
		if remainingCount == 0 || time.Now().After(deadline) || r.client.Sleep(interval) != nil {
			fmt.Fprint(r.textOutput, formatProblems(nodes, true))
			return
		}
	}
}

// nodeNames also has the nodes that the recovery removes.
type nodeNames map[topology.NodeID]string

func (n nodeNames) getName(id topology.NodeID) string {
	return cmp.Or(n[id], fmt.Sprintf("with ID %d (removed)", id))
}

// listNames returns the names of the distinct ids, in the order of the IDs.
func (n nodeNames) listNames(ids []topology.NodeID) (names []string) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		names = append(names, n.getName(id))
	}
	return names
}
