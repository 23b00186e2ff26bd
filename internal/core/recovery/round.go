// Package recovery decides when a voter that has started may take part in its range again (rule R6).
//
// No node trusts its own disk: the voter set, the generation of its log and the end of the history are each confirmed
// by other nodes.
package recovery

import (
	"iter"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// State classifies whether a node's Raft log of one range contains every entry that the node has acknowledged.
// The values are part of the wire format.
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
	// HighestCommitted is the highest committed position that the node has had.
	HighestCommitted  storage.Position
	Generations       Generations
	ConfigurationRank uint64 // The Rank of its topology.ConfigurationID.
	// LongestCandidacy is that of the longest lease period that the node knows of, or zero if it knows of no change (rule R11).
	LongestCandidacy time.Duration
	// Entries are the first of those that a querier with a proposal lacks. They follow Base, which is the end of its log or a
	// committed position near its store's.
	Base    storage.LogBase
	Entries []*rangelog.Entry
}

// PositionReport is a holder's report of the highest committed position that it has had.
type PositionReport struct {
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
	// HolderReports and HasSiteMajority take time in proportion to the sites, so they are called only when the answers do not decide.
	HolderReports iter.Seq[PositionReport]
	// HasSiteMajority reports whether more than half of the non-voter sites are among HolderReports, or there is no such site.
	HasSiteMajority func() bool
	// HasWaited is set once every node that is reachable has had the time to answer.
	HasWaited bool
	// MinTerm, unless zero, exceeds every term in which the voter may have acknowledged an entry before its start. A missing leader
	// may still count such an acknowledgement, so only voters that have durably left those terms count in a log quorum.
	MinTerm uint64
}

// findHighest returns the answer with the highest log, which is the voter's own in a tie.
func (r *Round) findHighest() *Answer {
	highest := r.Answers[0]
	for _, answer := range r.Answers {
		if highest.Last.IsBefore(answer.Last) {
			highest = answer
		}
	}
	return highest
}

// getHighestTerm returns the highest term of any answer.
func (r *Round) getHighestTerm() (term uint64) {
	for _, answer := range r.Answers {
		term = max(term, answer.Term)
	}
	return term
}

// mergeGenerations returns what all answers together know.
func (r *Round) mergeGenerations() (merged Generations) {
	for _, answer := range r.Answers {
		merged = merged.Merge(answer.Generations)
	}
	return merged
}

// getVoterSets returns the committed and the latest voter set of the highest log.
func (r *Round) getVoterSets() [][]topology.NodeID {
	highest := r.findHighest()
	return [][]topology.NodeID{highest.CommittedVoters, highest.LatestVoters}
}

// hasMajority reports whether, in any or in every voter set, a majority has one of the states.
func (r *Round) hasMajority(needsEverySet bool, states ...State) bool {
	voterSets, setCount := r.getVoterSets(), 0
	for _, voters := range voterSets {
		if rangelog.IsQuorum(voters, func(id topology.NodeID) bool { return slices.Contains(states, r.getState(id)) }) {
			setCount++
		}
	}
	return setCount == len(voterSets) || setCount > 0 && !needsEverySet
}

// FindBlockage returns the zero Blockage if the voter may start Raft: with its own log if that is Intact, and otherwise
// with the highest one.
func (r *Round) FindBlockage() Blockage {
	own, highest := r.Answers[0], r.findHighest()
	if r.hasMajority(true, Running) && (own.State == Intact || r.hasLeader()) {
		return Blockage{}
	}
	// A write was acknowledged by a majority, so some log has it unless a majority cannot be relied on.
	isProven := !r.hasMajority(false, Lost, Unproven, Stopped)
	required := slices.Concat(r.getVoterSets()...)
	if !isProven {
		required = append(required, r.ConfiguredVoters...) // The logs may all precede a change of the voter set.
	}
	missingVoter := r.findMissingVoter(required)
	// An Intact voter waits for the others for a while, and then needs a site majority instead: its disk may
	// have been restored with its restart counter, or superseded in a recovery that only the missing voters know of.
	if missingVoter != 0 && (own.State != Intact || !isProven || !r.HasWaited) && !r.hasLogQuorum() {
		return Blockage{VoterMissing, missingVoter}
	}
	switch nodeAhead := r.findNodeAhead(r.findElectableLogEnd()); {
	case r.NewerNode != 0 && !isProven:
		return Blockage{ConfigurationOld, r.NewerNode}
	case highest.Last.Index == 0 || r.hasMajority(false, Lost):
		return Blockage{Cause: DisksLost}
	case nodeAhead != 0:
		return Blockage{HolderAhead, nodeAhead}
	case missingVoter != 0 && !r.HasSiteMajority():
		return Blockage{VoterMissing, missingVoter}
	case !isProven && !r.HasSiteMajority(), own.State == Intact && !r.HasWaited && !r.HasSiteMajority():
		return Blockage{Cause: PositionReportsMissing}
	default:
		return Blockage{}
	}
}

// findElectableLogEnd returns the end of the highest log that a leader can have once the voter starts. An Intact voter
// copies no log, so for it only those count that need no recovery.
func (r *Round) findElectableLogEnd() (last storage.Position) {
	for _, answer := range r.Answers {
		if state := r.getState(answer.From); r.Answers[0].State != Intact || state == Intact || state == Running {
			last = storage.GetLaterPosition(last, answer.Last)
		}
	}
	return last
}

func (r *Round) hasLeader() bool {
	term := r.getHighestTerm()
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

// visitPositionReports yields the holders' reports and the voters' answers.
func (r *Round) visitPositionReports(yield func(PositionReport) bool) {
	for report := range r.HolderReports {
		if !yield(report) {
			return
		}
	}
	for _, answer := range r.Answers {
		if !yield(PositionReport{answer.From, answer.HighestCommitted}) {
			return
		}
	}
}

// isAheadOf reports whether a log that ends at last cannot have the committed position.
func (p PositionReport) isAheadOf(last storage.Position) bool {
	isSameEpoch := lineage.GetEpoch(p.Position.Term) == lineage.GetEpoch(last.Term)
	return last.IsBefore(p.Position) || isSameEpoch && last.Index < p.Position.Index
}

// findNodeAhead returns a node that is ahead of last, or zero.
func (r *Round) findNodeAhead(last storage.Position) topology.NodeID {
	for report := range r.visitPositionReports {
		if report.isAheadOf(last) {
			return report.Node
		}
	}
	return 0
}

// findCommittedPosition returns the highest reported position that an electable log has reached.
func (r *Round) findCommittedPosition() (committed storage.Position) {
	last := r.findElectableLogEnd()
	for report := range r.visitPositionReports {
		if !report.isAheadOf(last) {
			committed = storage.GetLaterPosition(committed, report.Position)
		}
	}
	return committed
}

// findUnconfirmedLogEnd returns the end of the highest log whose voter can start without a leader, or zero if there is
// one. A stored commit index lags, so the last entries of that log may have been committed with this voter's acknowledgement.
func (r *Round) findUnconfirmedLogEnd() (last storage.Position) {
	if r.hasLeader() {
		return last
	}
	highest := r.findHighest()
	hasEveryAnswer := r.findMissingVoter(slices.Concat(highest.CommittedVoters, highest.LatestVoters)) == 0
	for _, answer := range r.Answers {
		if state := r.getState(answer.From); slices.Contains(answer.LatestVoters, answer.From) && (hasEveryAnswer || state == Intact || state == Running) {
			last = storage.GetLaterPosition(last, answer.Last)
		}
	}
	return last
}
