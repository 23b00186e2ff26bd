// Package recovery decides when a voter that has started may take part in its range again (rule R6).
//
// No node trusts its own disk: the voter set, the generation of its log and the end of the history are each confirmed
// by other nodes.
package recovery

import (
	"slices"

	"leasekv/internal/core/lineage"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// State says what a node's log of one range is worth. The values are part of the wire format.
type State uint8

const (
	// Lost means that the node has no log, or one that is known to lack something. It is the state of a former voter too.
	Lost State = iota
	// Unproven means that nothing shows whether the disk was rolled back, as after a reboot.
	Unproven
	// Intact means that the disk has all that it acknowledged. The node may still have run on another disk since.
	Intact
	// Running means that the voter has finished its recovery.
	Running
	// Stopped means that the node takes no part in the range until a new epoch begins.
	Stopped
	// StateCount is the number of states.
	StateCount
)

// Answer is one node's state of the range, as held in memory.
type Answer struct {
	From              topology.NodeID
	State             State
	IsLeader          bool
	Term, CommitIndex uint64
	// Last is the end of the Raft log, or zero if there is none.
	Last storage.Position
	// CommittedVoters and LatestVoters are the voter sets at CommitIndex and at Last. A node without a log gives the
	// newest set that it knows.
	CommittedVoters, LatestVoters []topology.NodeID
	// Witnessed is the highest committed position that the node has had.
	Witnessed         storage.Position
	Generations       Generations
	ConfigurationRank uint64 // The Rank of its topology.ConfigurationID.
}

// Witness is a holder's report of the highest committed position that it has had.
type Witness struct {
	Node     topology.NodeID
	Position storage.Position
}

// Round is what a recovering voter has learned since its last query.
type Round struct {
	// Answers has the voter's own state first, and then at most one answer of each other node.
	Answers          []*Answer
	ConfiguredVoters []topology.NodeID
	// NewerNode is a running node that joined after the voter's configuration, or zero.
	NewerNode topology.NodeID
	Witnesses []Witness
	// HasWitnessMajority is set if more than half of the non-voter sites are among Witnesses, or there is no such site.
	HasWitnessMajority bool
	// HasWaited is set once every node that is reachable has had the time to answer.
	HasWaited bool
}

// FindHighest returns the answer with the highest log, which is the voter's own in a tie.
func (r *Round) FindHighest() *Answer {
	highest := r.Answers[0]
	for _, answer := range r.Answers {
		if highest.Last.IsBefore(answer.Last) {
			highest = answer
		}
	}
	return highest
}

// GetHighestTerm returns the highest term of any answer.
func (r *Round) GetHighestTerm() (term uint64) {
	for _, answer := range r.Answers {
		term = max(term, answer.Term)
	}
	return term
}

// MergeGenerations returns what all answers together know.
func (r *Round) MergeGenerations() (merged Generations) {
	for _, answer := range r.Answers {
		merged = merged.Merge(answer.Generations)
	}
	return merged
}

// FindBlockage returns the zero Blockage if the voter may start Raft: with its own log if that is Intact, and otherwise
// with the highest one.
func (r *Round) FindBlockage() Blockage {
	own, highest := r.Answers[0], r.FindHighest()
	voterSets := [][]topology.NodeID{highest.CommittedVoters, highest.LatestVoters}
	// hasMajority reports whether, in any or in every voter set, a majority has one of the states.
	hasMajority := func(needsEverySet bool, states ...State) bool {
		var setCount int
		for _, voters := range voterSets {
			if 2*r.countVoters(voters, states) > len(voters) {
				setCount++
			}
		}
		return setCount == len(voterSets) || setCount > 0 && !needsEverySet
	}
	if hasMajority(true, Running) && (own.State == Intact || r.hasLeader()) {
		return Blockage{}
	}
	// A write was acknowledged by a majority, so some log has it unless a majority cannot be relied on.
	isProven := !hasMajority(false, Lost, Unproven, Stopped)
	required := slices.Concat(voterSets...)
	if !isProven {
		required = append(required, r.ConfiguredVoters...) // The logs may all precede a change of the voter set.
	}
	missingVoter := r.findMissingVoter(required)
	// A voter with an intact log needs no more than proof. It waits for the others only in case the assumptions are broken.
	needsEveryone := own.State != Intact || !isProven || !r.HasWaited
	switch witness := r.findWitnessAhead(highest.Last); {
	case missingVoter != 0 && needsEveryone:
		return Blockage{VoterMissing, missingVoter}
	case r.NewerNode != 0 && !isProven:
		return Blockage{ConfigurationOld, r.NewerNode}
	case highest.Last.Index == 0 || hasMajority(false, Lost):
		return Blockage{Cause: DisksLost}
	case witness != 0:
		return Blockage{HolderAhead, witness}
	case !r.HasWitnessMajority && (!isProven || own.State == Intact && needsEveryone):
		return Blockage{Cause: WitnessesMissing}
	default:
		return Blockage{}
	}
}

func (r *Round) hasLeader() bool {
	term := r.GetHighestTerm()
	return slices.ContainsFunc(r.Answers, func(answer *Answer) bool { return answer.IsLeader && answer.Term == term })
}

// getState returns Stopped for a node that has not answered. An Intact log that any answer knows to be superseded is
// Lost, or two such logs could confirm each other.
func (r *Round) getState(id topology.NodeID) State {
	index := slices.IndexFunc(r.Answers, func(answer *Answer) bool { return answer.From == id })
	if index < 0 {
		return Stopped
	}
	answer := r.Answers[index]
	if answer.State == Intact && slices.ContainsFunc(r.Answers, func(other *Answer) bool { return other.Generations[id] > answer.Generations[id] }) {
		return Lost
	}
	return answer.State
}

func (r *Round) countVoters(voters []topology.NodeID, states []State) (count int) {
	for _, id := range voters {
		if slices.Contains(states, r.getState(id)) {
			count++
		}
	}
	return count
}

// findMissingVoter returns a voter without a usable answer, or zero. An answer with a newer configuration is not usable
// yet, since that configuration may name further voters.
func (r *Round) findMissingVoter(voters []topology.NodeID) topology.NodeID {
	for _, id := range voters {
		if r.getState(id) == Stopped {
			return id
		}
	}
	for _, answer := range r.Answers {
		if answer.ConfigurationRank > r.Answers[0].ConfigurationRank {
			return answer.From
		}
	}
	return 0
}

// findWitnessAhead returns a node with a committed position that a log ending at last cannot have, or zero.
func (r *Round) findWitnessAhead(last storage.Position) topology.NodeID {
	witnesses := slices.Clip(r.Witnesses)
	for _, answer := range r.Answers {
		witnesses = append(witnesses, Witness{answer.From, answer.Witnessed})
	}
	for _, witness := range witnesses {
		isSameEpoch := lineage.GetEpoch(witness.Position.Term) == lineage.GetEpoch(last.Term)
		if last.IsBefore(witness.Position) || isSameEpoch && last.Index < witness.Position.Index {
			return witness.Node
		}
	}
	return 0
}
