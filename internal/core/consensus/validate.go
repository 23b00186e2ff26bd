package consensus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// Raft trusts its peers and its storage, and panics if they are inconsistent. This file validates both before Raft sees them.

const (
	// MaxLogIndex and reservedTermCount keep accepted indexes and terms far from an overflow.
	MaxLogIndex       = 1 << 62
	reservedTermCount = 1 << 20
)

func ValidateTerm(term uint64) error {
	if lineage.GetEpoch(lineage.GetNextTerm(term, reservedTermCount, 0)) != lineage.GetEpoch(term) {
		return fmt.Errorf("term %d is among the last of epoch %d", term, lineage.GetEpoch(term))
	}
	return nil
}

// ValidatePosition checks that a voter in currentTerm can have an entry at position.
func ValidatePosition(position storage.Position, currentTerm uint64) error {
	if position.Index == 0 || position.Index > MaxLogIndex || position.Term > currentTerm || position.Term <= lineage.GetEpoch(currentTerm).GetFirstTerm() {
		return fmt.Errorf("position %+v cannot exist in term %d", position, currentTerm)
	}
	return ValidateTerm(currentTerm)
}

// ValidateCopy checks the position of a stored copy, which can become the base of a Raft log.
func ValidateCopy(applied storage.Position, stored rangelog.Metadata) error {
	if !stored.Lineage.CanEndAt(applied) {
		return fmt.Errorf("the lineage extends beyond the applied position %+v", applied)
	}
	return ValidatePosition(applied, applied.Term)
}

func ValidateBase(base storage.LogBase, currentTerm uint64) error {
	if len(base.Voters) == 0 || len(base.Voters) > field.MaxVoterCount || !field.HasDistinctNodeIDs(base.Voters) {
		return fmt.Errorf("the voter set at index %d is not 1 to %d distinct nonzero node IDs", base.Index, field.MaxVoterCount)
	}
	return ValidatePosition(base.Position, currentTerm)
}

// ValidateSequence checks that entries can follow previous in the log of a voter in currentTerm.
func ValidateSequence(previous storage.Position, entries []*rangelog.Entry, currentTerm uint64) error {
	for _, next := range entries {
		if next.Index != previous.Index+1 || next.Term < previous.Term || next.Term > currentTerm {
			return fmt.Errorf("entry %+v cannot follow %+v in term %d", next.Position, previous, currentTerm)
		}
		previous = next.Position
	}
	return nil
}

// ValidateVoterChanges checks that each voter entry changes only its changedVoter. Raft applies that difference and the
// engine uses the entry's whole set, so the two would otherwise diverge, and Raft could lose its last voter.
func ValidateVoterChanges(voters []topology.NodeID, entries []*rangelog.Entry) error {
	for _, next := range entries {
		if next.Kind != rangelog.VoterEntry {
			continue
		}
		change := next.Change
		isUnannounced := func(id topology.NodeID) bool {
			return id != change.ChangedVoter && slices.Contains(voters, id) != slices.Contains(change.Voters, id)
		}
		if change.ChangedVoter == 0 || slices.ContainsFunc(slices.Concat(voters, change.Voters), isUnannounced) || !isValidJointStep(voters, change) {
			return fmt.Errorf("entry %+v changes voter %d, which does not turn %v into %v", next.Position, change.ChangedVoter, voters, change.Voters)
		}
		voters = change.Voters
	}
	return nil
}

// isValidJointStep requires that a joint set begins with the addition of its arriving voter, and ends with the removal of its departing one.
func isValidJointStep(voters []topology.NodeID, change *rangelog.MembershipChange) bool {
	if departing, _ := rangelog.GetSwappedVoters(voters); departing != 0 {
		return !slices.Contains(change.Voters, departing)
	}
	_, arriving := rangelog.GetSwappedVoters(change.Voters)
	return !slices.Contains(voters, arriving)
}

// ValidateMessage makes the checks that need no log.
func ValidateMessage(m *Message, from, to topology.NodeID) error {
	switch {
	case m.From != from || m.To != to || from == to || from == 0:
		return fmt.Errorf("%v from node %d to node %d names sender %d and destination %d", m.Type, from, to, m.From, m.To)
	case m.Term == 0:
		return fmt.Errorf("%v has term 0, which marks a local message", m.Type)
	case (m.Type == Snapshot) != (m.Snapshot != nil):
		return fmt.Errorf("%v lacks its snapshot, or has an unexpected one", m.Type)
	}
	switch m.Type {
	case Append, VoteRequest:
		return cmp.Or(ValidatePosition(m.Position, m.Term), ValidateSequence(m.Position, m.Entries, m.Term))
	case Snapshot:
		return ValidateBase(*m.Snapshot, m.Term)
	case AppendResponse, VoteResponse, Heartbeat, HeartbeatResponse, TimeoutNow:
		return ValidateTerm(m.Term)
	default:
		return fmt.Errorf("voters do not exchange messages of type %v", m.Type)
	}
}

// DecodeStoredLog returns the zero log if stored has only metadata.
func DecodeStoredLog(stored *storage.RangeLog) (VoterLog, error) {
	term := stored.HardState.Term
	if stored.Base.Index == 0 && len(stored.Entries) == 0 {
		return VoterLog{}, ValidateTerm(term)
	}
	if term < stored.Base.Term {
		return VoterLog{}, fmt.Errorf("term %d is below that of the base %+v", term, stored.Base.Position)
	}
	entries := make([]*rangelog.Entry, len(stored.Entries))
	for index, logEntry := range stored.Entries {
		decoded, err := rangelog.DecodeEntry(logEntry.Position, logEntry.Data)
		if err != nil {
			return VoterLog{}, err
		}
		entries[index] = decoded
	}
	err := cmp.Or(ValidateTerm(term), ValidateBase(stored.Base, stored.Base.Term),
		ValidateSequence(stored.Base.Position, entries, term), ValidateVoterChanges(stored.Base.Voters, entries))
	if err != nil {
		return VoterLog{}, err
	}
	log := NewRaftLog(stored.Base)
	for _, next := range entries {
		log.AppendEntry(next)
	}
	log.HardState = stored.HardState
	log.HardState.Commit = max(stored.HardState.Commit, stored.Base.Index) // Compaction does not write the commit index.
	if log.HardState.Commit > log.GetLastIndex() {
		return VoterLog{}, fmt.Errorf("commit index %d exceeds the last index %d", log.HardState.Commit, log.GetLastIndex())
	}
	return log, nil
}
