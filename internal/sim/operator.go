package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"leasekv/internal/disaster"
	"leasekv/internal/topology"
)

// operator runs leasekv recover. It implements disaster.Nodes.
type operator struct {
	*simulation
	// isUnreachable selects the nodes whose admin ports do not answer.
	isUnreachable map[*node]bool
	// injectsFaults lets faults begin while the command waits.
	injectsFaults bool
	// hasStoppedAll is set if every node answered the last call of StopVoters.
	hasStoppedAll bool
}

type operatorState struct {
	// isOperatorOnCall is set once a range may need the operator. Until then, a blocked range is a failure.
	isOperatorOnCall bool
	hasOperatorActed bool
}

// findProcess returns nil unless the node's admin port answers.
func (o *operator) findProcess(id topology.NodeID) *process {
	if n := o.getNode(id); n.process != nil && !n.process.isPaused && !o.isUnreachable[n] {
		return n.process
	}
	return nil
}

func (o *operator) ListCopies() map[topology.NodeID][]disaster.Copy {
	copies := map[topology.NodeID][]disaster.Copy{}
	for _, member := range o.cluster.Nodes {
		if p := o.findProcess(member.ID); p != nil {
			copies[member.ID] = p.engine.ListCopies()
		}
	}
	return copies
}

func (o *operator) StopVoters(fences []disaster.Fence) map[topology.NodeID][]disaster.Copy {
	o.tracef("the operator stops the voters: %v", fences)
	o.isOperatorOnCall, o.hasOperatorActed = true, true
	copies, deadline := map[topology.NodeID][]disaster.Copy{}, o.now+o.leasePeriod/4
	for _, member := range o.cluster.Nodes {
		if p := o.findProcess(member.ID); p != nil {
			p.callEngine(localSource, func() {
				p.engine.StopVoters(fences, func() {
					if o.now <= deadline {
						copies[member.ID] = p.engine.ListCopies()
					}
				})
			})
		}
	}
	o.runFor(deadline - o.now)
	o.hasStoppedAll = len(copies) == len(o.cluster.Nodes)
	return copies
}

func (o *operator) ResumeRanges(id topology.NodeID, resumptions []disaster.Resumption) error {
	p := o.findProcess(id)
	if p == nil {
		return fmt.Errorf("node %d does not answer", id)
	}
	// Nothing may depend on the indexes of a new epoch being higher than those that it has lost.
	for index := range resumptions {
		resumptions[index].MinIndex *= uint64(o.random.IntN(2))
	}
	o.tracef("the operator resumes at node %d: %v", id, resumptions)
	o.result.Counts["resumed range"] += len(resumptions)
	p.callEngine(localSource, func() { p.engine.ResumeRanges(resumptions) })
	return nil
}

func (o *operator) Sleep(duration time.Duration) error {
	if o.injectsFaults && o.drawChance(0.15) {
		return errors.New("interrupted")
	}
	if o.injectsFaults && o.drawChance(0.5) {
		o.injectFault()
	}
	o.runFor(duration)
	return nil
}

func (o *operator) newCoordinator() *disaster.Coordinator {
	return &disaster.Coordinator{Nodes: o, Cluster: o.cluster, LeasePeriod: o.leasePeriod, ReportProgress: func(disaster.Progress) {}}
}

// recoverRanges runs the command with --accept-data-loss. The checks continue unless a write may be missing, so a plan
// that claims to be lossless is held to it.
func (o *operator) recoverRanges() {
	for _, member := range o.cluster.Nodes {
		if p := o.findProcess(member.ID); p != nil {
			o.giveConfiguration(p)
		}
	}
	coordinator := o.newCoordinator()
	plans, _, err := coordinator.PlanRecovery()
	if errors.Is(err, disaster.ErrNoData) && len(o.ListCopies()) == len(o.cluster.Nodes) {
		err = nil // Resuming every range empty stands in for a new bootstrap.
	}
	if err == nil && len(plans) > 0 {
		plans, err = coordinator.StopVoters(plans)
	}
	if err != nil || len(plans) == 0 {
		o.tracef("the operator resumes no range: %v", err)
		return
	}
	o.tracef("the operator has the plans %+v", plans)
	isLossless := !slices.ContainsFunc(plans, func(plan disaster.Plan) bool { return !plan.IsLossless })
	hasLostDisk := len(o.selectNodes(func(n *node) bool { return n.hasLostData })) > 0
	if !isLossless || o.hasLostWrites || hasLostDisk && !o.hasStoppedAll {
		o.suspendChecks()
	} else {
		o.result.Counts["lossless resumption"]++
	}
	o.tracef("the operator has resumed the ranges: %v", coordinator.ResumeRanges(plans))
}

// injectOperatorRecovery blocks the ranges by a power loss that one node does not return from in time, and lets an
// operator resume them who may reach only some nodes.
func (s *simulation) injectOperatorRecovery(target *node, downtime time.Duration) {
	if !s.drawChance(0.3) {
		return
	}
	isAffected := s.drawNodeSet(target)
	s.cutPower(target, 4*s.leasePeriod+downtime)
	for _, n := range s.selectNodes(func(n *node) bool { return isAffected[n] && n != target }) {
		s.cutPower(n, s.drawDuration(0, s.leasePeriod/4))
	}
	o := &operator{simulation: s, injectsFaults: s.drawChance(0.5)}
	if s.drawChance(0.2) {
		o.isUnreachable = s.drawNodeSet(target)
	}
	o.recoverRanges()
}
