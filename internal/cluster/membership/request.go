package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	stepPrepare topology.Step = "wait for earlier movement"
	stepReplace topology.Step = "replace a node"
)

const abortCommand = "node abort"

const restartAdvice = "restart the voters under their IDs instead, with empty disks if necessary"

// Statuses has the status of each node that answered.
type Statuses map[topology.NodeID]*status.Node

func (s Statuses) isSilent(id topology.NodeID) bool { return s[id] == nil }

// Request is something that an operator asks for.
type Request struct {
	// Command identifies the request. If the change in progress has the same, the request resumes that change.
	Command string
	// begin returns the record that starts the change. It is nil for a request that only resumes.
	begin func(record Record, statuses Statuses) (*Record, error)
}

// NewResumption returns a request that continues the change in progress, if there is one.
func NewResumption() Request { return Request{} }

// NewChange returns a request for the placement that getTarget derives from the current one.
func NewChange(command string, getTarget func(*topology.Cluster) (*topology.Cluster, error)) Request {
	return Request{Command: command, begin: func(record Record, statuses Statuses) (*Record, error) {
		current := record.Cluster
		isDown := func(id topology.NodeID) bool { return current.GetNode(id) != nil && statuses[id] == nil }
		target, err := record.deriveTarget(getTarget, isDown)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(checkAddresses(target), checkStandbySupport(current, target, statuses), record.checkStep(target, statuses, isDown)); err != nil {
			return nil, err
		}
		required := current.ListGainingNodes(target)
		if index := slices.IndexFunc(required, isDown); index >= 0 {
			return nil, fmt.Errorf("node %s would receive ranges but does not answer; start or replace it first", current.GetNode(required[index]).Name)
		}
		leaving := current.ListLeavingNodes(target)
		if index := slices.IndexFunc(leaving, isDown); index >= 0 {
			return nil, fmt.Errorf("node %s would have to discard a keyspace but does not answer; start, replace or remove it first", current.GetNode(leaving[index]).Name)
		}
		if required = append(required, leaving...); record.Change != nil {
			record.endRequests(fmt.Sprintf("was superseded by %q", command), func(state RequestState) bool { return state.Command == abortCommand })
			return record.redirectChange(target, append(required, slices.DeleteFunc(slices.Clone(record.Change.RequiredNodes), isDown)...))
		}
		record.Change = &Change{Origin: current, Target: target, Step: stepPrepare, RequiredNodes: required}
		if current.OperatorRank != 0 && slices.ContainsFunc(target.ListGainingNodes(current), isDown) {
			return record.redirectChange(target, required) // An automatic move never ends if its new voter has failed.
		}
		return &record, nil
	}}
}

func (c *Change) newBusyError() error {
	return fmt.Errorf("%q is in progress; wait for it with leasekv node resume, or undo it with leasekv node abort", c.Commands[0])
}

// deriveTarget fails during a change, unless that is an abort that waits for failed nodes, and the target takes ranges or
// votes from each of them. Such a target adds no node, because the aborted change may have used its ID.
func (r *Record) deriveTarget(getTarget func(*topology.Cluster) (*topology.Cluster, error), isDown func(topology.NodeID) bool) (*topology.Cluster, error) {
	change := r.Change
	if change == nil {
		return getTarget(r.Cluster)
	}
	if change.Commands[0] != abortCommand || !slices.ContainsFunc(change.RequiredNodes, isDown) {
		return nil, change.newBusyError()
	}
	target, err := getTarget(change.Target)
	if err != nil {
		return nil, err
	}
	losing := target.ListGainingNodes(change.Target)
	for _, id := range change.RequiredNodes {
		if isDown(id) && (!slices.Contains(losing, id) || target.GetNextNodeID() != change.Target.GetNextNodeID()) {
			return nil, fmt.Errorf("%q is in progress, and waits for node %s; start, replace or remove it, or move its site's voter role", abortCommand, r.Cluster.GetNode(id).Name)
		}
	}
	return target, nil
}

// redirectChange returns the record with another target for its change. A switch is replaced at once, because the one in
// progress never ends if its new voter has failed. So is a copy that target does not need, since the old holders still serve.
func (r *Record) redirectChange(target *topology.Cluster, required []topology.NodeID) (*Record, error) {
	next, change := *r, *r.Change
	next.Change, change.Commands, change.Target, change.RequiredNodes = &change, nil, target, required
	stepped, err := next.takeStep(nil)
	if err != nil || stepped.Change == nil {
		return &next, err
	}
	if step := stepped.Change.Step; step == topology.StepSwitch || step == topology.StepDrop && r.Change.Step == topology.StepCopy {
		return stepped, nil
	}
	return &next, nil
}

// NewAbort returns a request that turns the change in progress back towards its origin. A replacement stays.
func NewAbort() Request {
	return Request{Command: abortCommand, begin: func(record Record, statuses Statuses) (*Record, error) {
		if record.Change == nil {
			return nil, errors.New("no membership change is in progress")
		}
		change := *record.Change
		if change.Step == stepKeyspace {
			return nil, errors.New("the nodes have the change, which cannot be undone; finish it with leasekv node resume")
		}
		if change.Step == topology.StepRemove {
			return nil, errors.New("the change is at its last step, which removes nodes and sites and cannot be undone; finish it with leasekv node resume")
		}
		required := record.Cluster.ListGainingNodes(change.Origin)
		if index := slices.IndexFunc(required, statuses.isSilent); index >= 0 {
			return nil, fmt.Errorf("node %s would get its ranges or votes back but does not answer; start or replace it first, or finish the change with leasekv node resume",
				change.Origin.GetNode(required[index]).Name)
		}
		if err := record.checkStep(change.Origin, statuses, statuses.isSilent); err != nil {
			return nil, err
		}
		record.endRequests("was aborted by leasekv node abort, which undoes everything but the replacement of a node", RequestState.isPending)
		return record.redirectChange(change.Origin, required)
	}}
}

// NewReplacement returns a request that replaces the dead node name under a new ID, also during another change.
// update may give the replacement another name and other addresses.
func NewReplacement(command, name string, update func(*topology.Node)) Request {
	return Request{Command: command, begin: func(record Record, statuses Statuses) (*Record, error) {
		current := record.Cluster
		change := Change{Origin: current, Target: current}
		if record.Change != nil {
			change = *record.Change
		}
		old := current.FindNode(name)
		switch {
		case old == nil:
			return nil, fmt.Errorf("node %q is not in the cluster", name)
		case statuses[old.ID] != nil:
			return nil, fmt.Errorf("node %s answers; stop it first, or add a node and remove this one", name)
		case change.Target.GetNode(old.ID) == nil:
			return nil, fmt.Errorf("node %s is being removed, which does not wait for it; run leasekv node resume", name)
		}
		// Only the old ID, restarted even with an empty disk, can complete a quorum that has been lost (rule R6).
		if err := checkQuorums(current, current.ListKeyspaceIDs(), old.ID, statuses.isSilent); err != nil {
			return nil, fmt.Errorf("%w; %s", err, restartAdvice)
		}
		replacement := *old
		update(&replacement)
		replacement.ID = max(current.GetNextNodeID(), change.Target.GetNextNodeID())
		for _, table := range []**topology.Cluster{&record.Cluster, &change.Origin, &change.Target} {
			if (*table).GetNode(old.ID) == nil {
				continue
			}
			var err error
			if *table, err = (*table).ReplaceNode(old.ID, replacement); err != nil {
				return nil, err
			}
		}
		record.Cluster = record.Cluster.StampAfter(current, time.Now())
		record.endRequests(fmt.Sprintf("was superseded by %q", command), func(state RequestState) bool { return slices.Contains(state.NewNodes, old.ID) })
		if change.Step != topology.StepRemove { // NewAbort relies on that step's name.
			change.Step = stepReplace
		}
		change.RequiredNodes = append(slices.Clip(change.RequiredNodes), replacement.ID)
		record.Change = &change
		return &record, errors.Join(checkAddresses(record.Cluster), checkAddresses(change.Target))
	}}
}

// checkStandbySupport cannot be left to the node that writes the record, because one of wire version 8 drops the standbys instead.
// One node with the cluster version proves that the upgrade is finished.
func checkStandbySupport(current, target *topology.Cluster, statuses Statuses) error {
	var version topology.ClusterVersion
	for _, state := range statuses {
		version = max(version, topology.ClusterVersion(state.ClusterVersion))
	}
	if target.HasStandbys() && !current.HasStandbys() && !version.SupportsStandbys() {
		return fmt.Errorf("standbys need cluster version %d, and the cluster has %d; run leasekv upgrade finish", topology.ClusterVersion9, version)
	}
	return nil
}

func checkAddresses(cluster *topology.Cluster) error {
	owners := make(map[string]string)
	for _, node := range cluster.Nodes {
		for _, address := range []string{node.PeerAddress, node.ClientAddress, node.AdminAddress} {
			if owner, isUsed := owners[address]; isUsed {
				return fmt.Errorf("nodes %s and %s would both have the address %s", owner, node.Name, address)
			}
			owners[address] = node.Name
		}
	}
	return nil
}
