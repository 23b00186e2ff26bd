package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/base/retry"
	"github.com/leasekv/leasekv/internal/cluster/forcedrecovery"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// Nodes is the access of a Coordinator to a cluster.
type Nodes interface {
	// ReadRecord is linearizable.
	ReadRecord(ctx context.Context) (*Record, error)
	// WriteRecord stores record if it is the successor of the stored one. After an error the outcome is unknown.
	WriteRecord(ctx context.Context, record *Record) error
	CollectStatuses(ctx context.Context, nodes []topology.Node) Statuses
	// ListCopies returns the copies of each node that answers.
	ListCopies(ctx context.Context, cluster *topology.Cluster) map[topology.NodeID][]forcedrecovery.Copy
	// ReadCluster returns the configuration that node uses.
	ReadCluster(ctx context.Context, node *topology.Node) (*topology.Cluster, error)
}

// Coordinator carries out requests.
type Coordinator struct {
	Nodes        Nodes
	PollInterval time.Duration
	// FileCluster, if set, is the configuration in the operator's file before Run.
	FileCluster *topology.Cluster
	// PrepareNode is called for each new node before it enters the record. An error refuses the request.
	PrepareNode func(node topology.Node, current *topology.Cluster) error
	// AdoptCluster is called when the request is done, and before that with each version that has new nodes, which
	// need it to start. It may be called twice with one version.
	AdoptCluster func(*topology.Cluster) error
	// ReportProgress is called while the change waits, and when it is done.
	ReportProgress func(Progress)
}

// execution is one call of Run.
type execution struct {
	*Coordinator
	request Request
	// requestID is that of the RequestState that this execution has written, will write, or follows.
	requestID string
	// hasBegun is set once requestID is known to have been in the record.
	hasBegun    bool
	lastVersion uint64 // Zero until the record has been read.
	// nextNodeID is that of the last configuration passed to AdoptCluster.
	nextNodeID topology.NodeID
}

// Run returns nil only if the request has taken effect, whoever took its steps. Once it has read the record, it waits
// through failures of nodes and of the network, but not through a refusal of its credentials.
func (c *Coordinator) Run(ctx context.Context, request Request) error {
	e := &execution{Coordinator: c, request: request, requestID: rand.Text()}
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
		if retry.Sleep(ctx, c.PollInterval) != nil {
			return fmt.Errorf("%w; the nodes continue a change that has begun; follow it with leasekv node resume, or undo it with leasekv node abort", context.Cause(ctx))
		}
	}
}

// advance reads the record and updates it at most once.
func (e *execution) advance(ctx context.Context) (Progress, error) {
	record, err := e.Nodes.ReadRecord(ctx)
	if err != nil {
		return e.handleNodeError(err)
	}
	e.lastVersion = record.Cluster.Version
	progress := Progress{Version: e.lastVersion}
	progress.IsDone, err = e.followRequest(record)
	if err != nil {
		return progress, err
	}
	statuses := e.Nodes.CollectStatuses(ctx, record.Cluster.Nodes)
	if ctx.Err() != nil { // No node has answered, which says nothing about the nodes.
		return Progress{}, nil //nolint:nilerr // Run reports the cause.
	}
	next, err := record.reconcile(ctx, e.Nodes, statuses, e.FileCluster)
	switch {
	case err != nil:
		return e.handleNodeError(err)
	case next != nil:
		progress.IsDone = false
	case progress.IsDone || !e.hasBegun && e.request.begin == nil:
		progress.IsDone = true
		return progress, e.AdoptCluster(record.Cluster)
	case !e.hasBegun:
		next, err = e.beginChange(ctx, record, statuses)
	default:
		progress = record.MeasureProgress(statuses)
		if len(progress.WaitingFor) == 0 {
			next, err = record.takeStep(statuses)
		}
	}
	if err != nil || next == nil {
		return progress, err
	}
	err = e.Nodes.WriteRecord(ctx, record.linkSuccessor(next))
	if err != nil {
		return e.handleNodeError(err)
	}
	e.hasBegun = e.hasBegun || next.findRequest(e.isOwnRequest) != nil
	return progress, nil
}

// handleNodeError returns err as a reason to wait, unless the record was never read or the credentials are refused.
func (e *execution) handleNodeError(err error) (Progress, error) {
	if e.lastVersion == 0 || admin.IsCredentialError(err) {
		return Progress{}, err
	}
	return Progress{Version: e.lastVersion, WaitingFor: []string{err.Error()}}, nil
}

func (e *execution) isOwnRequest(state RequestState) bool { return state.ID == e.requestID }

// followRequest finds the request in record, and returns an error if the request has failed or is lost.
func (e *execution) followRequest(record *Record) (isDone bool, err error) {
	const advice = "see leasekv node list, and update the configuration file with leasekv node resume"
	state := record.findRequest(e.isOwnRequest)
	if state == nil && !e.hasBegun {
		state = record.findRequest(func(other RequestState) bool {
			return other.isPending() && (e.request.begin == nil || other.Command == e.request.Command)
		})
	}
	switch {
	case state == nil && e.hasBegun:
		return false, fmt.Errorf("the change has an unknown outcome, because the membership record was rolled back or has %d later requests; %s", maxRequestCount, advice)
	case state == nil:
		return false, nil
	case state.Failure != "":
		return false, fmt.Errorf("%q %s; %s", state.Command, state.Failure, advice)
	}
	e.requestID, e.hasBegun = state.ID, true
	isUnannounced := func(id topology.NodeID) bool { return id >= e.nextNodeID && record.Cluster.GetNode(id) != nil }
	needsFile := func(other RequestState) bool {
		return other.isPending() && slices.ContainsFunc(other.NewNodes, isUnannounced)
	}
	if slices.ContainsFunc(record.Requests, needsFile) {
		e.nextNodeID = record.Cluster.GetNextNodeID()
		err = e.AdoptCluster(record.Cluster)
	}
	return state.IsDone, err
}

func (e *execution) beginChange(ctx context.Context, record *Record, statuses Statuses) (*Record, error) {
	next, err := e.request.begin(*record, statuses)
	if err != nil {
		return nil, err
	}
	// The configured voters are not those of Raft during a change, and a voter may answer without running.
	for _, node := range record.Cluster.Nodes {
		if next.Cluster.GetNode(node.ID) != nil {
			continue
		}
		if rangeID, isFound := forcedrecovery.FindRangeWithoutMajority(record.Cluster, e.Nodes.ListCopies(ctx, record.Cluster), node.ID); isFound {
			return nil, fmt.Errorf("%s has no majority of running voters without %s; %s", record.Cluster.DescribeRange(rangeID), node.Name, restartAdvice)
		}
	}
	if err := cmp.Or(record.checkOutdatedHolders(next.Change.Target, statuses), record.checkUnsupersededCount(next.Change.Target, statuses)); err != nil {
		return nil, err
	}
	next.UnsupersededClusters = append(record.listUnsupersededClusters(statuses), record.summarizeChangedKeyspaces(next.Change.Target)...)
	next.Change.Commands = append(slices.Clip(next.Change.Commands), e.request.Command)
	state := RequestState{ID: e.requestID, Command: e.request.Command}
	for _, node := range next.Change.Target.Nodes {
		if record.Cluster.GetNode(node.ID) == nil && (record.Change == nil || record.Change.Target.GetNode(node.ID) == nil) {
			if err := e.PrepareNode(node, record.Cluster); err != nil {
				return nil, err
			}
			state.NewNodes = append(state.NewNodes, node.ID)
		}
	}
	next.appendRequest(state)
	return next, nil
}

// takeStep returns the record with the next version, or without the change if that is complete.
func (r *Record) takeStep(statuses Statuses) (*Record, error) {
	cluster, step, err := r.Cluster.GetNextStep(r.Change.Target)
	if err != nil {
		return nil, err
	}
	if cluster == nil {
		next := r.endChange("")
		next.UnsupersededClusters = r.listUnsupersededClusters(statuses)
		return next, nil
	}
	next, change := *r, *r.Change
	change.Step = step
	next.Cluster, next.Change = cluster.StampAfter(r.Cluster, time.Now()), &change
	return &next, nil
}

// endChange returns the record without its change, whose requests end with failure, or as done if that is empty.
func (r *Record) endChange(failure string) *Record {
	next := *r
	next.Change = nil
	next.endRequests(failure, RequestState.isPending)
	return &next
}
