// Package forcedrecovery implements leasekv recover: it finds the ranges that cannot recover by themselves, stops their
// voters, and resumes each from its best copy at any site, in a new epoch (rule R8).
package forcedrecovery

import (
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

// History is the part of a node's log from which an epoch can begin. It is zero if the node lacks the keys.
type History struct {
	// Committed is the last position that the node knows to be committed, and Resumable the end of its Raft log after that.
	Committed storage.Position `json:"committed,omitzero"`
	Resumable storage.Position `json:"resumable,omitzero"`
	Lineage   lineage.Lineage  `json:"-"` // Up to Resumable.
	Ancestry  lineage.Ancestry `json:"-"`
}

// ContainsPosition also accepts a position that is older than the lineage.
func (h History) ContainsPosition(position storage.Position) bool {
	relation := h.Lineage.LocatePosition(position, h.Resumable)
	return relation == lineage.Contained || relation == lineage.Unknown
}

// Copy is what one node has of one range.
type Copy struct {
	Range topology.RangeID `json:"range"`
	Node  topology.NodeID  `json:"node"`
	// ConfigurationRank is zero in the report of a node of wire version 6.
	ConfigurationRank uint64 `json:"-"`
	// NewerNode, unless zero, joined after the node's configuration and has recently tried to connect to it.
	NewerNode topology.NodeID `json:"-"`
	// Epoch is the highest that the node has seen begin, and MinEpoch the lowest in which it may be a voter.
	Epoch    lineage.Epoch `json:"epoch,omitempty"`
	MinEpoch lineage.Epoch `json:"min_epoch,omitempty"`
	// AcceptedBallot is that of the fence of MinEpoch, if the running process has accepted it and is no voter in that epoch yet.
	AcceptedBallot lineage.Ballot `json:"-"`
	// FenceVoterSets has the voters of each epoch whose fence the node has accepted, and whose copy it lacks.
	FenceVoterSets [][]topology.NodeID `json:"-"`
	// Generation is the highest that the node knows of any voter, or would propose by its clock.
	Generation recovery.Generation `json:"-"`
	// Generations and Proposals show whether the node has run on another disk (rule R6).
	Generations recovery.Generations `json:"-"`
	Proposals   recovery.Proposals   `json:"-"`
	// AcceptorGeneration is the one that the acceptors of the epoch of this copy were given.
	AcceptorGeneration recovery.Generation `json:"-"`
	History
	// Known is the highest position that the node has had in any log, with or without the keys before it.
	Known storage.Position `json:"known,omitzero"`
	// VoterSets are the sets of which a majority could commit an entry after Known.
	VoterSets [][]topology.NodeID `json:"voter_sets,omitempty"`
	// State describes the Raft log. A voter that was stopped keeps the state of its disk.
	State    recovery.State    `json:"state,omitempty"`
	Blockage recovery.Blockage `json:"blockage,omitzero"`
	// IsOrphaned is set if the keys lack valid metadata, so that they can serve only in a new epoch.
	IsOrphaned bool `json:"is_orphaned,omitempty"`
	// IsLogBehind is set if the Raft log ends before Known, so that only another voter can lead.
	IsLogBehind bool `json:"is_log_behind,omitempty"`
	// IsCutOff is set while the node reaches no majority of the configured voters.
	IsCutOff bool `json:"is_cut_off,omitempty"`
	// IsServing is set while the node is a running voter, has a lease and knows the leader.
	IsServing bool `json:"is_serving,omitempty"`
	// MaxLeasePeriod is the longest lease period that the node knows of (rule R11).
	MaxLeasePeriod time.Duration `json:"max_lease_period,omitempty"`
}

// Fence tells a node to be no voter of Range in any epoch below Epoch, which will begin with Voters.
type Fence struct {
	Range  topology.RangeID  `json:"range"`
	Epoch  lineage.Epoch     `json:"epoch"`
	Nonce  uint64            `json:"nonce,omitempty"`
	Voters []topology.NodeID `json:"voters"`
}

// GetBallot returns the identity of the epoch.
func (f Fence) GetBallot() lineage.Ballot { return lineage.NewBallot(f.Epoch, f.Nonce) }

// Validate checks a fence that a node has received.
func (f Fence) Validate(rangeCount int) error {
	if f.Epoch > lineage.MaxEpoch {
		return fmt.Errorf("range %d has used all %d epochs", f.Range, lineage.MaxEpoch)
	}
	return validateVoters(f.Range, rangeCount, f.Voters)
}

func validateVoters(rangeID topology.RangeID, rangeCount int, voters []topology.NodeID) error {
	if int(rangeID) >= rangeCount || len(voters) == 0 || len(voters) > field.MaxVoterCount || !field.HasDistinctNodeIDs(voters) {
		return fmt.Errorf("got range %d with the voters %v, expected a range below %d with 1 to %d voters; run leasekv recover from the nodes' release",
			rangeID, voters, rangeCount, field.MaxVoterCount)
	}
	return nil
}

// Resumption tells a node to begin, from its own copy, the epoch of the fence with Ballot.
type Resumption struct {
	Range  topology.RangeID `json:"range"`
	Ballot lineage.Ballot   `json:"ballot"`
	// From is the History.Resumable that the node reported. The node declines if it no longer has that position.
	From storage.Position `json:"from"`
	// MinIndex is the lowest index at which the epoch may begin.
	MinIndex uint64 `json:"min_index"`
	// Acceptors are the voters that have accepted the fence, and Generation is the one that they take.
	Acceptors  []topology.NodeID   `json:"acceptors"`
	Generation recovery.Generation `json:"generation"`
	// MaxLeasePeriod is the longest lease period that any copy reports.
	MaxLeasePeriod time.Duration `json:"max_lease_period,omitempty"`
}

// Validate checks a resumption that a node has received.
func (r Resumption) Validate(rangeCount int) error {
	if r.MinIndex > consensus.MaxLogIndex {
		return fmt.Errorf("min_index of range %d is %d, expected at most %d", r.Range, r.MinIndex, uint64(consensus.MaxLogIndex))
	}
	return validateVoters(r.Range, rangeCount, r.Acceptors)
}
