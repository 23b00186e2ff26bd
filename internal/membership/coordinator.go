package membership

import (
	"context"
	"fmt"
	"slices"
	"time"

	"leasekv/internal/admin"
	"leasekv/internal/status"
	"leasekv/internal/topology"
)

// Nodes is the access of a Coordinator to a cluster.
type Nodes interface {
	// ReadRecord is linearizable.
	ReadRecord(ctx context.Context) (*Record, error)
	// WriteRecord stores record if it is the successor of the stored one. After an error the outcome is unknown.
	WriteRecord(ctx context.Context, record *Record) error
	CollectStatuses(ctx context.Context, cluster *topology.Cluster) Statuses
}

// Progress is the state of a change at one moment.
type Progress struct {
	Version uint64        `json:"version"`
	Step    topology.Step `json:"step,omitempty"`
	IsDone  bool          `json:"is_done"`
	// MovingRangeCount is the sum over the nodes.
	MovingRangeCount int `json:"moving_range_count"`
	// WaitingFor has one reason for each thing that delays the next step.
	WaitingFor []string `json:"waiting_for,omitempty"`
}

// Coordinator carries out requests.
type Coordinator struct {
	Nodes        Nodes
	PollInterval time.Duration
	// PrepareNode is called for each new node before it enters the record. An error refuses the request.
	PrepareNode func(topology.Node) error
	// AdoptCluster is called with each committed version.
	AdoptCluster func(*topology.Cluster) error
	// ReportProgress is called while the change waits, and when it is done.
	ReportProgress func(Progress)
}

// execution is one call of Run.
type execution struct {
	*Coordinator
	request Request
	// hasBegun is set once the request is known to be in the record.
	hasBegun       bool
	adoptedVersion uint64
}

// Run returns when the request is complete or refused, or when ctx ends. Once it has read the record, it waits
// through failures of nodes and of the network, but not through a refusal of its credentials.
func (c *Coordinator) Run(ctx context.Context, request Request) error {
	e := &execution{Coordinator: c, request: request, hasBegun: request.begin == nil}
	for {
		progress, err := e.advance(ctx)
		if err != nil {
			return err
		}
		if ctx.Err() == nil && (progress.IsDone || len(progress.WaitingFor) > 0) {
			c.ReportProgress(progress)
		}
		if progress.IsDone {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; the nodes continue a change that has begun; follow it with leasekv node resume, or undo it with leasekv node abort", context.Cause(ctx))
		case <-time.After(c.PollInterval):
		}
	}
}

// advance reads the record and updates it at most once.
func (e *execution) advance(ctx context.Context) (progress Progress, err error) {
	record, err := e.Nodes.ReadRecord(ctx)
	if err != nil && e.adoptedVersion == 0 {
		return progress, err
	} else if err != nil {
		return Progress{Version: e.adoptedVersion, WaitingFor: []string{err.Error()}}, nil
	}
	if progress.Version = record.Cluster.Version; progress.Version != e.adoptedVersion {
		if err := e.AdoptCluster(record.Cluster); err != nil {
			return progress, err
		}
		e.adoptedVersion = progress.Version
	}
	if change := record.Change; change != nil && slices.Contains(change.Commands, e.request.Command) {
		e.hasBegun = true
	} else if change != nil && e.hasBegun && e.request.begin != nil {
		return progress, fmt.Errorf("%q is no longer in progress; %q is", e.request.Command, change.Commands[0])
	}
	if progress.IsDone = e.hasBegun && record.Change == nil; progress.IsDone {
		return progress, nil
	}
	statuses := e.Nodes.CollectStatuses(ctx, record.Cluster)
	var next *Record
	if !e.hasBegun {
		next, err = e.beginChange(record, statuses)
	} else if progress = record.MeasureProgress(statuses); len(progress.WaitingFor) == 0 {
		next, err = record.takeStep()
	}
	if err != nil || next == nil {
		return progress, err
	}
	next.Revision = record.Revision + 1
	if err := e.Nodes.WriteRecord(ctx, next); admin.IsCredentialError(err) {
		return progress, err
	} else if err != nil {
		progress.WaitingFor = []string{err.Error()}
	} else {
		e.hasBegun = true
	}
	return progress, nil
}

func (e *execution) beginChange(record *Record, statuses Statuses) (*Record, error) {
	next, err := e.request.begin(*record, statuses)
	if err != nil {
		return nil, err
	}
	next.Change.Commands = append(slices.Clip(next.Change.Commands), e.request.Command)
	for _, node := range next.Change.Target.Nodes {
		if record.Cluster.GetNode(node.ID) == nil {
			if err := e.PrepareNode(node); err != nil {
				return nil, err
			}
		}
	}
	return next, nil
}

// takeStep returns the record with the next version, or without the change if that is complete.
func (r *Record) takeStep() (*Record, error) {
	cluster, step, err := r.Cluster.GetNextStep(r.Change.Target)
	if cluster == nil {
		return &Record{Cluster: r.Cluster}, err
	}
	change := *r.Change
	change.Step = step
	return &Record{Cluster: cluster, Change: &change}, nil
}

// MeasureProgress compares the nodes with the record, which has a Change. A node that does not answer delays
// nothing unless it is required or completes a quorum: it catches up by itself when it returns.
func (r *Record) MeasureProgress(statuses Statuses) Progress {
	progress := Progress{Version: r.Cluster.Version, Step: r.Change.Step}
	for _, node := range r.Cluster.Nodes {
		state, isRequired := statuses[node.ID], slices.Contains(r.Change.RequiredNodes, node.ID)
		if state != nil {
			progress.MovingRangeCount += state.MovingRangeCount
		}
		if reason := describeDelay(state, r.Cluster.Version, isRequired); reason != "" {
			progress.WaitingFor = append(progress.WaitingFor, node.Name+" "+reason)
		}
	}
	if err := checkQuorums(r.Cluster, 0, func(id topology.NodeID) bool { return statuses[id] == nil }); err != nil {
		progress.WaitingFor = append(progress.WaitingFor, err.Error())
	} else if name := r.findSilentVoter(statuses); name != "" && len(progress.WaitingFor) > 0 && r.Change.Step == topology.StepSwitch {
		progress.WaitingFor = slices.Insert(progress.WaitingFor, 0, "voter "+name+" does not answer, so its ranges keep their old voters; start or replace it")
	}
	return progress
}

// findSilentVoter returns a voter that does not answer, in a range whose voters change. Such a range does not give
// up a working voter.
func (r *Record) findSilentVoter(statuses Statuses) (name string) {
	for index := range r.Cluster.RangeCount {
		voters := r.Cluster.GetVoters(topology.RangeID(index))
		if silentIndex := slices.IndexFunc(voters, func(id topology.NodeID) bool { return statuses[id] == nil }); silentIndex >= 0 &&
			!slices.Equal(voters, r.Change.Origin.GetVoters(topology.RangeID(index))) {
			return r.Cluster.GetNode(voters[silentIndex]).Name
		}
	}
	return ""
}

func describeDelay(state *status.Node, version uint64, isRequired bool) string {
	switch {
	case state == nil && isRequired:
		return "does not answer"
	case state == nil:
		return ""
	case state.ConfigVersion < version:
		return fmt.Sprintf("has version %d", state.ConfigVersion)
	case state.MovingRangeCount > 0:
		return fmt.Sprintf("is moving %d ranges", state.MovingRangeCount)
	case state.RecoveringRangeCount > 0:
		return fmt.Sprintf("is recovering %d ranges", state.RecoveringRangeCount)
	case isRequired && state.LeasedRangeCount < state.RangeCount:
		return fmt.Sprintf("has leases on %d of %d ranges", state.LeasedRangeCount, state.RangeCount)
	}
	return ""
}
