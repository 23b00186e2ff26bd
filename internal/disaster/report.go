// Package disaster implements leasekv recover: it finds the ranges that cannot recover by themselves, stops their
// voters, and resumes each from its best copy at any site, in a new epoch (rule R8).
package disaster

import (
	"leasekv/internal/core/lineage"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/core/recovery"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// Copy is what one node has of one range.
type Copy struct {
	Range topology.RangeID `json:"range"`
	Node  topology.NodeID  `json:"node"`
	// Epoch is the highest that the node has seen begin, and MinEpoch the lowest in which it may be a voter.
	Epoch    lineage.Epoch `json:"epoch,omitempty"`
	MinEpoch lineage.Epoch `json:"min_epoch,omitempty"`
	// Committed is the end of the committed history whose keys the node has, or zero.
	Committed storage.Position `json:"committed,omitzero"`
	// ChangedAt is that of the membership at Committed.
	ChangedAt rangelog.Timestamp `json:"changed_at,omitempty"`
	// Resumable is Committed, extended by the node's Raft log. It is zero if no epoch can begin from this copy.
	Resumable storage.Position `json:"resumable,omitzero"`
	// Known is the highest position that the node has had in any log, with or without the keys before it.
	Known storage.Position `json:"known,omitzero"`
	// VoterSets are the sets of which a majority could commit an entry after Known.
	VoterSets [][]topology.NodeID `json:"voter_sets,omitempty"`
	// State describes the Raft log. A voter that was stopped keeps the state of its disk.
	State    recovery.State    `json:"state,omitempty"`
	Blockage recovery.Blockage `json:"blockage,omitzero"`
	// IsLogBehind is set if the Raft log ends before Known, so that only another voter can lead.
	IsLogBehind bool `json:"is_log_behind,omitempty"`
	// IsCutOff is set while the node reaches no majority of the configured voters.
	IsCutOff bool `json:"is_cut_off,omitempty"`
	// IsServing is set while the node is a running voter, has a lease and knows the leader.
	IsServing bool `json:"is_serving,omitempty"`
}

// Fence tells a node to be no voter of Range in any epoch below Epoch.
type Fence struct {
	Range topology.RangeID `json:"range"`
	Epoch lineage.Epoch    `json:"epoch"`
}

// Resumption tells a node to begin the epoch of Fence from its own copy.
type Resumption struct {
	Fence
	// From is the Copy.Resumable that the node reported. The node declines if it has less by now.
	From storage.Position `json:"from"`
	// MinIndex is the lowest index at which the epoch may begin.
	MinIndex uint64 `json:"min_index"`
	// ChangedAt is the highest of any copy. That of the epoch exceeds it.
	ChangedAt rangelog.Timestamp `json:"changed_at"`
}
