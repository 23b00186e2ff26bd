package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// readinessTimeout is how long recover waits for nodes that gain no lease, after every range serves.
const readinessTimeout = 10 * time.Second

type recoverCommand struct {
	ConfigPath        string        `name:"config" default:"cluster.toml" help:"Configuration of the cluster. If ranges may be resumed, a newer membership is written to it."`
	AcceptsDataLoss   bool          `name:"accept-data-loss" xor:"mode" help:"Resume the blocked ranges from their best copies. Without it or --if-lossless, nothing changes."`
	RequiresLossless  bool          `name:"if-lossless" xor:"mode,keep,destroyed" help:"Resume the blocked ranges only if four of five voters (three of three) answer with a log and no copy has more."`
	AssumesNoRestore  bool          `name:"assume-no-restore" help:"With --if-lossless, accept the logs of a majority of the voters. Writes can be lost if one of those runs on a snapshot of its disk or machine."`
	Kept              []string      `name:"keep" xor:"keep" placeholder:"NODE|SITE" help:"Where histories conflict, keep that of these nodes."`
	Destroyed         []string      `xor:"destroyed" placeholder:"NODE|SITE|ID" help:"Remove these nodes, which will never run again. An ID names a node that was replaced or removed. Refused while any node hears from one."`
	Absent            []string      `placeholder:"NODE|SITE" help:"Resume without these nodes, which do not answer and stay members. Pass it only with the current configuration file."`
	Keyspaces         []string      `name:"keyspace" placeholder:"NAME" help:"Cover only these keyspaces, of which global has the keys without a prefix (default: all)."`
	AssumesPoweredOff bool          `name:"assume-powered-off" help:"Confirm that the voters that do not answer are powered off, which is required if they may be a majority. If they still run, they serve stale reads and lose writes."`
	IsJSON            bool          `name:"json" help:"Print the report as JSON, and the progress on standard error."`
	Timeout           time.Duration `default:"5s" help:"How long to wait for each answer of a node."`
}

// recoveryRun is one execution of recoverCommand.
type recoveryRun struct {
	*recoverCommand
	client       *admin.RecoveryClient
	textOutput   io.Writer
	names        nodeNames
	absentNodes  []topology.NodeID
	keptNodes    []topology.NodeID
	keyspaces    []topology.KeyspaceID
	report       recoveryReport
	lastProgress forcedrecovery.Progress
}

// Run fails unless every range serves.
func (c *recoverCommand) Run(ctx context.Context, output io.Writer) error {
	if c.Timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", c.Timeout)
	}
	if c.AssumesNoRestore && !c.RequiresLossless {
		return errors.New("--assume-no-restore requires --if-lossless")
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

func (c *recoverCommand) getMode() forcedrecovery.Mode {
	switch {
	case c.AcceptsDataLoss:
		return forcedrecovery.AcceptDataLoss
	case c.AssumesNoRestore:
		return forcedrecovery.ResumeAssumingNoRestore
	case c.RequiresLossless:
		return forcedrecovery.ResumeIfLossless
	default:
		return forcedrecovery.ReportOnly
	}
}

// prepareCluster selects the configuration of the recovery, and stores it everywhere if ranges may be resumed.
func (r *recoveryRun) prepareCluster(configuration *config.Config) error {
	err := r.client.FetchNewestCluster()
	if err != nil {
		return err
	}
	knownNodes := slices.Concat(configuration.Cluster.Nodes, r.client.Cluster.Nodes)
	for _, node := range knownNodes {
		r.names[node.ID] = node.Name
	}
	if err := r.selectKeyspaces(); err != nil {
		return err
	}
	if r.keptNodes, err = resolveNodeNames(r.client.Cluster, "--keep", r.Kept); err != nil {
		return err
	}
	if r.absentNodes, err = resolveNodeNames(r.client.Cluster, "--absent", r.Absent); err != nil {
		return err
	}
	for _, id := range r.keptNodes {
		if err := r.client.Errors[id]; err != nil {
			return fmt.Errorf("--keep includes a node that does not answer: %w", err)
		}
	}
	err = r.removeDestroyedNodes(configuration.Cluster)
	if err != nil || r.getMode() == forcedrecovery.ReportOnly {
		return err
	}
	err = r.client.DistributeCluster()
	if err != nil || !r.client.Cluster.IsNewerThan(configuration.Cluster) {
		return err
	}
	return r.updateFiles(configuration, knownNodes)
}

// updateFiles revokes the certificates of the knownNodes that have left, and stores the cluster in the configuration file.
func (r *recoveryRun) updateFiles(configuration *config.Config, knownNodes []topology.Node) error {
	const nextStep = "repeat this command, which has resumed no range yet"
	removals, err := revokeRemovedNodes(configuration.CredentialsDirectory, knownNodes, r.client.Cluster)
	if err != nil {
		return wrapConfigUpdateError(err, security.GetRevocationListPath(configuration.CredentialsDirectory), r.client.Cluster, nextStep)
	}
	for _, removal := range removals {
		fmt.Fprintln(r.textOutput, removal.describeRemoval())
	}
	fmt.Fprintf(r.textOutput, "Writing membership version %d to %s.\n", r.client.Cluster.Version, r.ConfigPath)
	if err := updateConfigFile(r.ConfigPath, r.client.Cluster); err != nil {
		return wrapConfigUpdateError(err, r.ConfigPath, r.client.Cluster, nextStep)
	}
	return nil
}

func (r *recoveryRun) selectKeyspaces() error {
	var named []topology.KeyspaceID
	for _, name := range r.Keyspaces {
		id, err := r.client.Cluster.FindKeyspace(name)
		if err != nil {
			return fmt.Errorf("--keyspace: %w", err)
		}
		named = append(named, id)
	}
	r.keyspaces = slices.DeleteFunc(r.client.Cluster.ListKeyspaceIDs(), func(id topology.KeyspaceID) bool { return len(named) > 0 && !slices.Contains(named, id) })
	// The membership of a region that is cut off would undo the changes that the rest of the cluster makes meanwhile.
	if len(r.Destroyed) > 0 && r.keyspaces[0] != topology.GlobalKeyspace {
		return fmt.Errorf("--destroyed changes the membership of the whole cluster, so --keyspace must include %s", topology.GlobalKeyspaceName)
	}
	return nil
}

// removeDestroyedNodes changes only the client's configuration.
func (r *recoveryRun) removeDestroyedNodes(fileCluster *topology.Cluster) error {
	cluster := r.client.Cluster
	var destroyed []topology.NodeID
	for _, name := range r.Destroyed {
		nodes := findNodes(cluster, name)
		if id := findRemovedNode(cluster, name); len(nodes) == 0 && id != 0 {
			destroyed = append(destroyed, id)
			continue
		}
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
	if names := r.names.listNames(destroyed); checkPeersAreSilent(r.client.CollectStatuses(), names) != nil {
		time.Sleep(failureDetectionTime)
		if err := checkPeersAreSilent(r.client.CollectStatuses(), names); err != nil {
			return err
		}
	}
	suspects := forcedrecovery.ListSuspectClocks(cluster, r.client.MeasureClockOffsets())
	next, err := cluster.RemoveDestroyedNodes(destroyed, slices.Concat(slices.Collect(maps.Keys(r.client.Errors)), suspects))
	if err != nil {
		return fmt.Errorf("--destroyed: %w", err)
	}
	if err := r.checkUnfencedVoters(next); err != nil {
		return err
	}
	if err := forcedrecovery.CheckNewVoters(cluster, next, suspects); err != nil && r.getMode() != forcedrecovery.ReportOnly {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	r.client.Cluster = next.StampAfter(cluster, time.Now())
	fmt.Fprintf(r.textOutput, "Without %s, the voter sites are %s.\n", formatShortList(r.names.listNames(destroyed)), formatShortList(listVoterSites(next)))
	for _, keyspace := range next.Keyspaces {
		fmt.Fprintf(r.textOutput, "Those of keyspace %s are %s.\n", keyspace.Name, formatShortList(keyspace.VoterSites))
	}
	return nil
}

// checkUnfencedVoters precedes the replacement of the client's configuration by next.
func (r *recoveryRun) checkUnfencedVoters(next *topology.Cluster) error {
	if r.AssumesPoweredOff || r.getMode() == forcedrecovery.ReportOnly {
		return nil
	}
	if unfenced := forcedrecovery.ListUnfencedVoters(r.client.Cluster, next, r.client.ListCopies()); len(unfenced) > 0 {
		return fmt.Errorf("nothing was changed: %s", describeUnfencedVoters(r.names.listNames(unfenced)))
	}
	return nil
}

// failureDetectionTime lets the nodes notice a peer that failed just before the command started.
const failureDetectionTime = 2 * time.Second

// checkPeersAreSilent fails if any node hears from one of destroyedNames, whose admin port may merely be unreachable.
func checkPeersAreSilent(statuses map[topology.NodeID]admin.Status, destroyedNames []string) error {
	for _, id := range slices.Sorted(maps.Keys(statuses)) {
		for _, peer := range statuses[id].Peers {
			if peer.IsLive && slices.Contains(destroyedNames, peer.Name) {
				return fmt.Errorf("--destroyed includes node %s, from which node %s still receives messages; stop it permanently, or do not name it", peer.Name, statuses[id].Name)
			}
		}
	}
	return nil
}

// findNodes returns the node with that name, or else the nodes of that site.
func findNodes(cluster *topology.Cluster, name string) []topology.NodeID {
	if node := cluster.FindNode(name); node != nil {
		return []topology.NodeID{node.ID}
	}
	return cluster.GetSiteNodes(name)
}

// resolveNodeNames returns the nodes that the values of flag name, by node or by site.
func resolveNodeNames(cluster *topology.Cluster, flag string, names []string) (ids []topology.NodeID, _ error) {
	for _, name := range names {
		nodes := findNodes(cluster, name)
		if len(nodes) == 0 {
			return nil, fmt.Errorf("%s names %q, which is neither a node nor a site", flag, name)
		}
		ids = append(ids, nodes...)
	}
	return ids, nil
}

// findRemovedNode returns zero unless text is the ID of a former member.
func findRemovedNode(cluster *topology.Cluster, text string) topology.NodeID {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id >= uint64(cluster.GetNextNodeID()) || cluster.GetNode(topology.NodeID(id)) != nil {
		return 0
	}
	return topology.NodeID(id)
}

func (r *recoveryRun) printProgress(progress forcedrecovery.Progress) {
	if progress != r.lastProgress {
		r.lastProgress = progress
		fmt.Fprintf(r.textOutput, "%s: %d of %d ranges\n", progress.Step, progress.DoneCount, progress.RangeCount)
	}
}

func (r *recoveryRun) buildReport(plans []forcedrecovery.Plan) recoveryReport {
	report := buildRecoveryReport(r.client.Cluster, r.names, plans, slices.Collect(maps.Keys(r.client.Errors)))
	report.RangeCount *= len(r.keyspaces)
	for id := range r.client.Cluster.CountKeyspaces() {
		if !slices.Contains(r.keyspaces, id) {
			report.OmittedKeyspaces = append(report.OmittedKeyspaces, r.client.Cluster.GetKeyspace(id).GetName())
		}
	}
	if r.AssumesPoweredOff {
		report.UnfencedVoters = nil
	}
	return report
}

func (r *recoveryRun) recoverRanges(leasePeriod time.Duration) error {
	coordinator := &forcedrecovery.Coordinator{
		Nodes: r.client, Cluster: r.client.Cluster, LeasePeriod: leasePeriod, Mode: r.getMode(), KeptNodes: r.keptNodes, DrawNonce: rand.Uint64,
		Keyspaces: r.keyspaces, AbsentNodes: r.absentNodes, AssumesPoweredOff: r.AssumesPoweredOff, ReportProgress: r.printProgress,
		ReportPlans: func(plans []forcedrecovery.Plan) {
			report := r.buildReport(plans)
			fmt.Fprint(r.textOutput, report.formatText())
		},
	}
	result, err := coordinator.Run()
	r.report = r.buildReport(slices.Concat(result.Resumed, result.Blocked))
	r.report.PendingRangeCount, r.report.ResumedRangeCount = result.PendingCount, len(result.Resumed)
	if err != nil {
		if result.HasSentFences {
			fmt.Fprintln(r.textOutput, "This command has stopped the voters of the blocked ranges. Those ranges stay down until another run resumes them.")
		}
		return r.explainError(err)
	}
	if r.getMode() != forcedrecovery.ReportOnly {
		r.waitUntilReady(leasePeriod / 2)
	}
	fmt.Fprintf(r.textOutput, "All %d ranges serve; this command resumed %d.\n", r.report.RangeCount, len(result.Resumed))
	return nil
}

func suggestRerun(err error) error {
	return fmt.Errorf("%w; run the command again to finish the recovery", err)
}

func (r *recoveryRun) explainError(err error) error {
	const noRestoreRemedy = "--if-lossless --assume-no-restore, provided that no voter runs on a snapshot of its disk or machine"
	blocked := fmt.Sprintf("%d of %d ranges are blocked", r.report.BlockedRangeCount-r.report.ResumedRangeCount, r.report.RangeCount)
	if names := r.report.BlockedKeyspaces; len(names) > 1 {
		blocked += fmt.Sprintf(" (in the keyspaces %s, which --keyspace can resume separately)", formatShortList(names))
	}
	switch {
	case errors.Is(err, forcedrecovery.ErrBlocked):
		flag := "--accept-data-loss"
		if r.report.LosslessRangeCount == r.report.BlockedRangeCount && len(r.Destroyed) == 0 {
			flag = "--if-lossless"
			if slices.ContainsFunc(r.report.Ranges, func(plan forcedrecovery.Plan) bool { return plan.AssumesNoRestore }) {
				flag = noRestoreRemedy
			}
		}
		return fmt.Errorf("%s, and nothing was changed; start every node that still has its disk, or resume the ranges with %s", blocked, flag)
	case errors.Is(err, forcedrecovery.ErrMissingNodes), errors.Is(err, forcedrecovery.ErrUnconfirmedVoters), errors.Is(err, forcedrecovery.ErrUnfencedVoters),
		errors.Is(err, forcedrecovery.ErrConflict), errors.Is(err, forcedrecovery.ErrPartitioned):
		return fmt.Errorf("%s: %s", blocked, r.report.describeRefusal())
	case errors.Is(err, forcedrecovery.ErrDataLoss):
		return fmt.Errorf("%s, and %w; start every node that still has its disk, or resume the ranges with --accept-data-loss", blocked, err)
	case errors.Is(err, forcedrecovery.ErrTooFewLogs):
		return fmt.Errorf("%s, and %w; start every node that still has its disk, or resume the ranges with %s", blocked, err, noRestoreRemedy)
	case errors.Is(err, forcedrecovery.ErrUnknownMember):
		return fmt.Errorf("%s, and %w, so later voters may serve them; run the command with the current cluster.toml, "+
			"or stop the nodes that it lacks permanently and wait for ten lease periods", blocked, err)
	case errors.Is(err, forcedrecovery.ErrOldRelease):
		return fmt.Errorf("%s, and %w; restart every node with this release, and run the command again", blocked, err)
	case errors.Is(err, forcedrecovery.ErrNoData) && len(r.report.UnreachableNodes) > 0:
		return fmt.Errorf("%w; start %s, or if the cluster is new, run leasekv bootstrap", err, formatShortList(r.report.UnreachableNodes))
	case errors.Is(err, forcedrecovery.ErrNoData):
		return fmt.Errorf("%w, and all nodes answer; create the cluster with leasekv bootstrap", err)
	default:
		return suggestRerun(err)
	}
}

// waitUntilReady returns when the nodes that answer are ready, or after readinessTimeout without progress.
func (r *recoveryRun) waitUntilReady(interval time.Duration) {
	lowestCount, deadline := -1, time.Time{}
	reachable := slices.DeleteFunc(slices.Clone(r.client.Cluster.Nodes), func(node topology.Node) bool { return r.client.Errors[node.ID] != nil })
	for {
		nodes := admin.QueryNodes(r.client.Context, reachable, r.client.Connector, r.Timeout)
		nodes = slices.DeleteFunc(nodes, func(node admin.NodeReport) bool { return node.Status == nil })
		progress, remainingCount := forcedrecovery.Progress{Step: "lease the copies at all nodes"}, 0
		r.report.UnreadyNodes = nil
		for _, node := range nodes {
			state := node.Status
			progress.DoneCount += state.LeasedRangeCount
			progress.RangeCount += state.RangeCount
			remainingCount += state.RangeCount - state.LeasedRangeCount + state.LeaderlessRangeCount + state.RecoveringRangeCount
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
