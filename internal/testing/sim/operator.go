package sim

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/storage"
)

// operator is one run of leasekv recover. It implements forcedrecovery.Nodes. The coordinator is a coroutine, so other runs and
// faults proceed during each of its requests.
type operator struct {
	*simulation
	mode      forcedrecovery.Mode
	keptNodes []topology.NodeID
	keyspaces []topology.KeyspaceID // As in forcedrecovery.Coordinator.
	// destroyedNodes are former members that --destroyed names by their IDs.
	destroyedNodes []topology.NodeID
	// assumesPoweredOff is --assume-powered-off. assumesCurrentFile passes --absent even with knownCluster.
	assumesPoweredOff, assumesCurrentFile bool
	// knownCluster, if not nil, replaces the latest configuration.
	knownCluster *topology.Cluster
	// unreachable has the nodes whose admin ports do not answer.
	unreachable []topology.NodeID
	// maxDelay bounds the delay of each request.
	maxDelay time.Duration
	// interruptionChance is the probability that the command ends before any one request that changes a node.
	interruptionChance float64
	// Unless they are nil, beforeFences runs before each attempt of the first phase, and beforeResumption before the second.
	beforeFences, beforeResumption func()

	yield func(time.Duration) bool
	// hasStoppedAll is set if every node answered the last call of StopVoters.
	hasStoppedAll         bool
	isInterrupted, isDone bool
	outcome               forcedrecovery.Result
	err                   error
}

type operatorState struct {
	// isOperatorOnCall is set once a range may need the operator. Until then, a blocked range is a failure.
	isOperatorOnCall bool
	hasOperatorActed bool
	// checksEveryRecovery is set if the checks restart at each loss of a disk, so that no recovery may lose a checked write.
	checksEveryRecovery bool
	// servingBallots has the epoch of each range that served last.
	servingBallots map[topology.RangeID]lineage.Ballot
	// proposedWrites has the entries with which each epoch began, by range and ballot, until it has committed an entry.
	proposedWrites map[epochID][]storage.Write
	coroutineStops []func()
}

var errInterrupted = errors.New("the command was interrupted")

// callNode calls call in the node's engine after a delay, unless the node's admin port does not answer.
func (o *operator) callNode(id topology.NodeID, call func(*process)) {
	if p := o.getNode(id).process; p != nil && !p.node.isRetired && !o.isInterrupted && !slices.Contains(o.unreachable, id) {
		o.schedule(o.drawDuration(0, o.maxDelay), func() { p.callEngine(localSource, func() { call(p) }) })
	}
}

// collectCopies returns the copies of the nodes at which call has called reply before the timeout.
func (o *operator) collectCopies(timeout time.Duration, call func(p *process, reply func())) map[topology.NodeID][]forcedrecovery.Copy {
	copies := map[topology.NodeID][]forcedrecovery.Copy{}
	for _, member := range cmp.Or(o.knownCluster, o.cluster).Nodes {
		o.callNode(member.ID, func(p *process) { call(p, func() { copies[member.ID] = p.engine.ListCopies() }) })
	}
	_ = o.Sleep(o.maxDelay + timeout) // The next call reports an interruption.
	return maps.Clone(copies)
}

func (o *operator) ListCopies() map[topology.NodeID][]forcedrecovery.Copy {
	return o.collectCopies(time.Millisecond, func(_ *process, reply func()) { reply() })
}

// drawInterruption reports whether the command has ended.
func (o *operator) drawInterruption() bool {
	o.isInterrupted = o.isInterrupted || o.drawChance(o.interruptionChance)
	return o.isInterrupted
}

func (o *operator) StopVoters(fences []forcedrecovery.Fence) map[topology.NodeID][]forcedrecovery.Copy {
	if o.beforeFences != nil {
		o.beforeFences()
	}
	o.tracef("an operator stops the voters: %v", fences)
	o.isOperatorOnCall, o.hasOperatorActed = true, true
	copies := o.collectCopies(o.leasePeriod/4, func(p *process, reply func()) {
		if !o.drawInterruption() {
			p.engine.StopVoters(fences, reply)
		}
	})
	o.hasStoppedAll = len(copies) == len(o.cluster.Nodes)
	return copies
}

func (o *operator) ResumeRanges(id topology.NodeID, resumptions []forcedrecovery.Resumption) error {
	if o.drawInterruption() || o.getNode(id).process == nil {
		return fmt.Errorf("the request to node %d has failed", id)
	}
	// Only a WATCH from before a loss of writes may depend on the indexes of a new epoch being higher than the lost ones.
	for index := range resumptions {
		if !o.checksEveryRecovery {
			resumptions[index].MinIndex *= uint64(o.random.IntN(2))
		}
	}
	o.tracef("an operator resumes at node %d: %v", id, resumptions)
	o.result.Counts["resumed range"] += len(resumptions)
	o.callNode(id, func(p *process) { p.engine.ResumeRanges(resumptions) })
	return o.Sleep(o.maxDelay)
}

func (o *operator) Sleep(duration time.Duration) error {
	if o.isInterrupted || !o.yield(duration) {
		o.isInterrupted = true
		return errInterrupted
	}
	return nil
}

func (o *operator) ReadClock() time.Time { return time.Unix(0, int64(o.now)) }

// reviewPlans continues the checks unless a write may be missing, so a plan that claims to be lossless is held to it.
func (o *operator) reviewPlans(plans []forcedrecovery.Plan) {
	if len(plans) == 0 {
		return
	}
	o.tracef("an operator has the plans %+v", plans)
	isLossless := !slices.ContainsFunc(plans, func(plan forcedrecovery.Plan) bool { return !plan.IsLossless })
	hasLostDisk := len(o.selectNodes(func(n *node) bool { return n.hasLostData })) > 0
	if !o.checksEveryRecovery && (o.hasLostWrites || hasLostDisk && (!isLossless || !o.hasStoppedAll) || o.isReplacingVoter && !isLossless) {
		o.suspendChecks()
	} else {
		o.result.Counts["checked resumption"]++
	}
	if o.beforeResumption != nil {
		o.beforeResumption()
	}
}

// startCommand returns at once. The command then runs as events.
func (o *operator) startCommand() *operator {
	cluster := cmp.Or(o.knownCluster, o.cluster)
	declared := *cluster
	declared.DestroyedNodeIDs = o.destroyedNodes
	coordinator := &forcedrecovery.Coordinator{
		Nodes: o, Cluster: &declared, LeasePeriod: o.leasePeriod, Mode: o.mode, KeptNodes: o.keptNodes, Keyspaces: o.keyspaces, DrawNonce: o.random.Uint64,
		AssumesPoweredOff: o.assumesPoweredOff, ReportProgress: func(forcedrecovery.Progress) {}, ReportPlans: o.reviewPlans,
	}
	if o.knownCluster == nil || o.assumesCurrentFile { // --absent needs the current configuration.
		coordinator.AbsentNodes = slices.Concat(cluster.BuildSiteLayout().Sites...)
	}
	resume, stop := iter.Pull(func(yield func(time.Duration) bool) {
		o.yield = yield
		answers := o.collectCopies(time.Millisecond, func(p *process, reply func()) { p.engine.SetCluster(cluster); reply() })
		// Resuming every range empty stands in for a new bootstrap.
		coordinator.ResumesEmptyCluster = len(answers) == len(o.cluster.Nodes)
		o.outcome, o.err = coordinator.Run()
		o.tracef("an operator's command ends: %v", o.err)
		o.isDone = true
	})
	var step func()
	step = func() {
		if delay, isRunning := resume(); isRunning {
			o.schedule(delay, step)
		}
	}
	o.coroutineStops = append(o.coroutineStops, stop)
	o.schedule(0, step)
	return o
}

func (o *operator) waitUntilDone() *operator {
	for !o.isDone {
		o.runFor(o.leasePeriod / 20)
	}
	return o
}

// stopOperators ends the coroutines of a simulation that has ended.
func (s *simulation) stopOperators() {
	for _, stop := range s.coroutineStops {
		stop()
	}
}

// newOperator returns a run with --accept-data-loss.
func (s *simulation) newOperator(unreachable ...topology.NodeID) *operator {
	return &operator{simulation: s, mode: forcedrecovery.AcceptDataLoss, unreachable: unreachable}
}

// declareRemovedNodes adds --destroyed for the nodes that have left the configuration, and --assume-powered-off if none of them runs.
func (o *operator) declareRemovedNodes() *operator {
	o.assumesPoweredOff = true
	for _, n := range o.nodes {
		if o.cluster.GetNode(n.id) == nil {
			o.destroyedNodes, o.assumesPoweredOff = append(o.destroyedNodes, n.id), o.assumesPoweredOff && n.process == nil
		}
	}
	return o
}

// recoverRanges runs the command, and again with --keep if it asks for that. It keeps the history that served last, if that is known.
func (s *simulation) recoverRanges() {
	first := s.newOperator().declareRemovedNodes().startCommand().waitUntilDone()
	if !errors.Is(first.err, forcedrecovery.ErrConflict) {
		return
	}
	s.result.Counts["operator's choice"]++
	second := s.newOperator().declareRemovedNodes()
	for _, plan := range first.outcome.Blocked {
		for _, branch := range plan.Conflict {
			if slices.Contains(branch.Ancestry, s.servingBallots[plan.Range]) {
				second.keptNodes = slices.Concat(branch.Nodes, second.keptNodes)
			} else {
				second.keptNodes = append(second.keptNodes, branch.Nodes...)
			}
		}
	}
	second.startCommand().waitUntilDone()
}

// startRandomOperator starts a run that may be slow, be interrupted, or reach only some nodes.
func (s *simulation) startRandomOperator(isUnreachable map[*node]bool) *operator {
	o := s.newOperator()
	for _, n := range s.selectNodes(func(n *node) bool { return isUnreachable[n] }) {
		o.unreachable = append(o.unreachable, n.id)
	}
	o.mode = drawElement(s.random, forcedrecovery.AcceptDataLoss, forcedrecovery.AcceptDataLoss, forcedrecovery.AcceptDataLoss, forcedrecovery.ResumeAssumingNoRestore)
	o.maxDelay, o.interruptionChance = drawElement(s.random, 0, s.leasePeriod/10, s.leasePeriod), drawElement(s.random, 0, 0, 0.1)
	if s.drawChance(0.3) {
		s.schedule(s.drawDuration(3*s.leasePeriod, 8*s.leasePeriod), func() { o.isInterrupted = true })
	}
	s.tracef("an operator starts in mode %d without the nodes %v", o.mode, o.unreachable)
	return o.startCommand()
}

// injectOperatorRecovery blocks the ranges by a power loss that one node does not return from in time. One or two operators
// resume them, while other faults continue.
func (s *simulation) injectOperatorRecovery(target *node, downtime time.Duration) {
	if !s.drawChance(0.3) {
		return
	}
	isAffected := s.drawNodeSet(target)
	s.cutPower(target, 4*s.leasePeriod+downtime)
	for _, n := range s.selectNodes(func(n *node) bool { return isAffected[n] && n != target }) {
		s.cutPower(n, s.drawDuration(0, s.leasePeriod/4))
	}
	operators := []*operator{s.startRandomOperator(nil)}
	if s.drawChance(0.4) {
		operators = append(operators, s.startRandomOperator(s.drawNodeSet(target)))
	}
	if s.drawChance(0.3) {
		s.loseDiskOfEpochSource()
	}
	for range s.random.IntN(4) {
		s.runFor(s.drawDuration(0, 4*s.leasePeriod))
		s.injectFault()
	}
	for _, o := range operators {
		o.waitUntilDone()
	}
}

// loseDiskOfEpochSource replaces the disk of the next node that begins an epoch, while the acceptors fetch its state.
func (s *simulation) loseDiskOfEpochSource() {
	previous := s.appliedStates[0].epochStart
	for deadline := s.now + 8*s.leasePeriod; s.appliedStates[0].epochStart == previous; s.runFor(s.maxLatency) {
		if s.now > deadline {
			return
		}
	}
	for _, p := range s.listProcesses() {
		if p.engine.GetStatus().ResumedRangeCount > 0 {
			s.result.Counts["lost source of an epoch"]++
			s.restoreOneDisk(p.node, s.drawDuration(0, s.leasePeriod))
			return
		}
	}
}

func (o *operator) requireRefusal(expected error) {
	if err := o.startCommand().waitUntilDone().err; !errors.Is(err, expected) {
		o.failf("wrong-plan", "the command ends with %v, expected %v", err, expected)
	}
}
