package membership

import (
	"fmt"
	"maps"
	"slices"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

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

// MeasureProgress compares the nodes with the record, which has a Change. A node that does not answer delays
// nothing unless it is required or completes a quorum: it catches up by itself when it returns. A paused node with moving or recovering ranges counts as such a node.
func (r *Record) MeasureProgress(statuses Statuses) Progress {
	progress := Progress{Version: r.Cluster.Version, Step: r.Change.Step}
	answers := statuses
	statuses = r.omitOtherKeyspaces(statuses, r.listAffectedKeyspaces())
	maps.DeleteFunc(statuses, func(id topology.NodeID, state *status.Node) bool {
		// A paused node cannot store a recovered log or the end of its voter role before a later step takes ranges from it.
		isPaused := state != nil && state.Shortage != nil && state.Shortage.Kind == status.StoragePaused
		return isPaused && state.MovingRangeCount+state.RecoveringRangeCount > 0 && !slices.Contains(r.Change.RequiredNodes, id)
	})
	for _, node := range r.Cluster.Nodes {
		state, isRequired := statuses[node.ID], slices.Contains(r.Change.RequiredNodes, node.ID)
		if state != nil {
			progress.MovingRangeCount += state.MovingRangeCount
		}
		if reason := describeDelay(state, r.Cluster.GetID(), isRequired); reason != "" {
			progress.WaitingFor = append(progress.WaitingFor, node.Name+" "+reason)
		}
	}
	if err := checkQuorums(r.Cluster, r.Cluster.ListChangedKeyspaces(r.Change.Origin, r.Change.Target), 0, statuses.isSilent); err != nil {
		progress.WaitingFor = append(progress.WaitingFor, err.Error())
	} else if voter := r.findSilentVoter(statuses); voter != nil && len(progress.WaitingFor) > 0 && r.Change.Step == topology.StepSwitch {
		reason := " does not answer, so its ranges keep their old voters; start or replace it"
		if answers[voter.ID] != nil {
			reason = " has paused its storage, so its ranges keep their old voters; free its capacity or replace it"
		}
		progress.WaitingFor = slices.Insert(progress.WaitingFor, 0, "voter "+voter.Name+reason)
	}
	if r.isNextSoleVoterUnknown(statuses) {
		progress.WaitingFor = append(progress.WaitingFor, "no non-voter site knows the next sole voter, so a later leasekv recover could miss it; start a node at one of them")
	}
	// takeStep reports an error of GetNextStep.
	if next, _, _ := r.Cluster.GetNextStep(r.Change.Target); next != nil && len(progress.WaitingFor) == 0 {
		if err := r.checkStep(next, statuses, statuses.isSilent); err != nil {
			progress.WaitingFor = []string{err.Error()}
		}
	}
	return progress
}

// listAffectedKeyspaces returns the keyspaces whose ranges the change moves. A replacement and a new keyspace are in both of its ends.
func (r *Record) listAffectedKeyspaces() []topology.KeyspaceID {
	changed := r.Cluster.ListChangedKeyspaces(r.Change.Origin, r.Change.Target)
	return slices.DeleteFunc(r.Cluster.ListKeyspaceIDs(), func(id topology.KeyspaceID) bool {
		isHolder := func(node topology.NodeID) bool {
			return r.Cluster.GetNode(node) != nil && r.Cluster.GetKeyspace(id).HasSite(r.Cluster.GetNode(node).Site)
		}
		hasNewHolder := slices.ContainsFunc(r.Requests, func(state RequestState) bool {
			return state.isPending() && slices.ContainsFunc(state.NewNodes, isHolder)
		})
		isNew := r.Change.Step == stepKeyspace && len(r.Change.RequiredNodes) > 0 && id == r.Cluster.CountKeyspaces()-1
		return !slices.Contains(changed, id) && !hasNewHolder && !isNew
	})
}

// omitOtherKeyspaces returns a copy of statuses whose range counts cover only keyspaces, so that the outage of another delays no change.
func (r *Record) omitOtherKeyspaces(statuses Statuses, keyspaces []topology.KeyspaceID) Statuses {
	selected := make(Statuses, len(statuses))
	for node, state := range statuses {
		rest := *state
		for _, other := range state.Keyspaces {
			if id, err := r.Cluster.FindKeyspace(other.Name); err == nil && !slices.Contains(keyspaces, id) {
				rest.RangeCount, rest.LeasedRangeCount = rest.RangeCount-other.RangeCount, rest.LeasedRangeCount-other.LeasedRangeCount
				rest.MovingRangeCount, rest.RecoveringRangeCount = rest.MovingRangeCount-other.MovingRangeCount, rest.RecoveringRangeCount-other.RecoveringRangeCount
			}
		}
		selected[node] = &rest
	}
	return selected
}

// findSilentVoter returns a voter that does not answer, in a range whose voters change. Such a range does not give
// up a working voter.
func (r *Record) findSilentVoter(statuses Statuses) *topology.Node {
	for rangeID := range topology.RangeID(r.Cluster.CountAllRanges()) {
		voters := r.Cluster.GetVoters(rangeID)
		if silentIndex := slices.IndexFunc(voters, statuses.isSilent); silentIndex >= 0 &&
			!slices.Equal(voters, r.Change.Origin.GetVoters(rangeID)) {
			return r.Cluster.GetNode(voters[silentIndex])
		}
	}
	return nil
}

func describeDelay(state *status.Node, expected topology.ConfigurationID, isRequired bool) string {
	switch {
	case state == nil && isRequired:
		return "does not answer"
	case state == nil:
		return ""
	case state.ConfigurationID != expected:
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
