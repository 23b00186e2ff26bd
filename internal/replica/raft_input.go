package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"leasekv/internal/core/lineage"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/transport"
)

// Raft trusts its peers and its storage, and panics if they are inconsistent. This file validates both before Raft sees them.

const (
	// maxLogIndex and reservedTermCount keep accepted indexes and terms far from an overflow.
	maxLogIndex       = 1 << 62
	reservedTermCount = 1 << 20

	rejectionLogInterval = 10 * time.Second
)

// acceptsMessage reports whether validationError is nil. Otherwise it counts and logs the message, which the caller drops.
func (r *replica) acceptsMessage(from topology.NodeID, validationError error) bool {
	if validationError != nil {
		r.engine.rejectMessage(from, transport.RaftChannel, fmt.Errorf("range %d: %w", r.id, validationError))
	}
	return validationError == nil
}

func (e *Engine) rejectMessage(from topology.NodeID, channel transport.Channel, cause error) {
	e.counters.RejectedMessageCount++
	e.logInvalidInput("dropping an invalid peer message", "peer", from, "channel", channel, "error", cause)
}

// logInvalidInput writes at most one line per rejectionLogInterval. The counters have the totals.
func (e *Engine) logInvalidInput(message string, attributes ...any) {
	if e.now >= e.nextRejectionLogAt {
		e.nextRejectionLogAt = e.now.Add(rejectionLogInterval)
		e.logger.Error(message, attributes...)
	}
}

func validateTerm(term uint64) error {
	if lineage.GetEpoch(lineage.GetNextTerm(term, reservedTermCount, 0)) != lineage.GetEpoch(term) {
		return fmt.Errorf("term %d is among the last of epoch %d", term, lineage.GetEpoch(term))
	}
	return nil
}

// validatePosition checks that a voter in currentTerm can have an entry at position.
func validatePosition(position storage.Position, currentTerm uint64) error {
	if position.Index == 0 || position.Index > maxLogIndex || position.Term > currentTerm || position.Term <= lineage.GetEpoch(currentTerm).GetFirstTerm() {
		return fmt.Errorf("position %+v cannot exist in term %d", position, currentTerm)
	}
	return validateTerm(currentTerm)
}

// validateCopy checks the position of a stored copy, which can become the base of a Raft log.
func validateCopy(applied storage.Position, stored metadata) error {
	if !stored.lineage.CanEndAt(applied) {
		return fmt.Errorf("the lineage extends beyond the applied position %+v", applied)
	}
	return validatePosition(applied, applied.Term)
}

// hasDistinctNodeIDs also requires that no ID is zero.
func hasDistinctNodeIDs(voters []topology.NodeID) bool {
	for index, id := range voters {
		if id == 0 || slices.Contains(voters[:index], id) {
			return false
		}
	}
	return true
}

func validateBase(base storage.LogBase, currentTerm uint64) error {
	if len(base.Voters) == 0 || len(base.Voters) > maxVoterCount || !hasDistinctNodeIDs(base.Voters) {
		return fmt.Errorf("the voter set at index %d is not 1 to %d distinct nonzero node IDs", base.Index, maxVoterCount)
	}
	return validatePosition(base.Position, currentTerm)
}

// validateSequence checks that entries can follow previous in the log of a voter in currentTerm.
func validateSequence(previous storage.Position, entries []*entry, currentTerm uint64) error {
	for _, next := range entries {
		if next.Index != previous.Index+1 || next.Term < previous.Term || next.Term > currentTerm {
			return fmt.Errorf("entry %+v cannot follow %+v in term %d", next.Position, previous, currentTerm)
		}
		previous = next.Position
	}
	return nil
}

// validateVoterChanges checks that each voter entry changes only its changedVoter. Raft applies that difference and the
// engine uses the entry's whole set, so the two would otherwise diverge, and Raft could lose its last voter.
func validateVoterChanges(voters []topology.NodeID, entries []*entry) error {
	for _, next := range entries {
		if next.kind != voterEntry {
			continue
		}
		change := next.change
		isUnannounced := func(id topology.NodeID) bool {
			return id != change.changedVoter && slices.Contains(voters, id) != slices.Contains(change.voters, id)
		}
		if change.changedVoter == 0 || slices.ContainsFunc(slices.Concat(voters, change.voters), isUnannounced) {
			return fmt.Errorf("entry %+v changes voter %d, which does not turn %v into %v", next.Position, change.changedVoter, voters, change.voters)
		}
		voters = change.voters
	}
	return nil
}

// validateRaftMessage makes the checks that need no log. See decodeAppend for the entries.
func validateRaftMessage(message *pb.Message, from, to topology.NodeID) error {
	term := message.GetTerm()
	switch {
	case message.GetFrom() != uint64(from) || message.GetTo() != uint64(to) || from == to || from == 0:
		return fmt.Errorf("%v from node %d to node %d names sender %d and destination %d", message.GetType(), from, to, message.GetFrom(), message.GetTo())
	case term == 0:
		return fmt.Errorf("%v has term 0, which marks a local message", message.GetType())
	case len(message.GetContext())+len(message.GetResponses()) > 0:
		return fmt.Errorf("%v has a context or responses", message.GetType())
	}
	switch message.GetType() {
	case pb.MsgApp, pb.MsgVote:
		return validatePosition(getLogPosition(message), term)
	case pb.MsgSnap:
		return validateSnapshot(message.GetSnapshot().GetMetadata(), term)
	case pb.MsgAppResp, pb.MsgVoteResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgTimeoutNow:
		return validateTerm(term)
	default:
		return fmt.Errorf("voters do not exchange messages of type %v", message.GetType())
	}
}

// getLogPosition returns the position before the entries of an append, or the last one of a candidate.
func getLogPosition(message *pb.Message) storage.Position {
	return storage.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
}

func validateSnapshot(snapshot *pb.SnapshotMetadata, currentTerm uint64) error {
	state := snapshot.GetConfState()
	if len(state.GetLearners())+len(state.GetLearnersNext())+len(state.GetVotersOutgoing()) > 0 || state.GetAutoLeave() {
		return errors.New("the snapshot has learners or a joint configuration")
	}
	if state != nil && len(state.ProtoReflect().GetUnknown()) > 0 {
		return errors.New("the snapshot's voter set has unknown fields")
	}
	if slices.ContainsFunc(state.GetVoters(), func(id uint64) bool { return id > math.MaxUint32 }) {
		return errors.New("the snapshot's voter set has a node ID above 32 bits")
	}
	return validateBase(buildSnapshotBase(snapshot), currentTerm)
}

// decodeAppend returns the entries of an append if Raft can store and apply them.
func (v *voter) decodeAppend(message *pb.Message) (_ []*entry, err error) {
	entries, previous := make([]*entry, len(message.GetEntries())), getLogPosition(message)
	var hasVoterChange bool
	for index, raftEntry := range message.GetEntries() {
		entries[index], err = decodeRaftEntry(raftEntry)
		if err != nil {
			return nil, err
		}
		hasVoterChange = hasVoterChange || entries[index].kind == voterEntry
	}
	err = validateSequence(previous, entries, message.GetTerm())
	if err != nil || !hasVoterChange {
		return entries, err
	}
	v.processReady()
	if !v.log.hasPosition(previous) {
		return entries, nil // Raft stores none of the entries.
	}
	added := entries
	for len(added) > 0 && v.log.hasPosition(added[0].Position) {
		previous, added = added[0].Position, added[1:]
	}
	return entries, validateVoterChanges(v.log.getVoters(previous.Index), added)
}

// validateAppendResponse checks that a leader has the index. It sends only entries that are in v.log, and removes none.
func (v *voter) validateAppendResponse(message *pb.Message) error {
	if message.GetIndex() <= v.log.getLastIndex() {
		return nil
	}
	status := v.rawNode.BasicStatus()
	if status.RaftState != raft.StateLeader || status.GetTerm() != message.GetTerm() {
		return nil
	}
	return fmt.Errorf("acknowledged index %d exceeds the leader's last index %d", message.GetIndex(), v.log.getLastIndex())
}

// validateRecoveryAnswer checks that the answer describes a log, or none, and that its entries are a suffix of that log.
func validateRecoveryAnswer(answer *recoveryAnswer) error {
	suffix := entryLog{base: answer.base.Position, entries: answer.entries}
	hasSuffix := suffix.getLast() != storage.Position{} || len(suffix.entries) > 0
	switch {
	case answer.CommitIndex > answer.Last.Index:
		return fmt.Errorf("commit index %d of a recovery answer exceeds its last index %d", answer.CommitIndex, answer.Last.Index)
	case hasSuffix && suffix.getLast() != answer.Last:
		return fmt.Errorf("the entries of a recovery answer end at %+v, and its log at %+v", suffix.getLast(), answer.Last)
	case !hasSuffix && answer.Last == storage.Position{}:
		return validateTerm(answer.Term)
	case len(answer.CommittedVoters) == 0:
		return errors.New("the committed voter set of a recovery answer is empty")
	}
	err := validateBase(storage.LogBase{Position: answer.Last, Voters: answer.LatestVoters}, answer.Term)
	if err != nil || !hasSuffix {
		return err
	}
	return errors.Join(validatePosition(suffix.base, answer.Term), validateSequence(suffix.base, suffix.entries, answer.Term))
}

// validateRecoveredLog checks the log that finishRecovery would build from an answer of the current round.
func (v *voter) validateRecoveredLog(nonce uint64, answer *recoveryAnswer) error {
	switch state := v.recovery; {
	case state == nil || state.nonce != nonce || state.queriedAt == 0 || state.isDecided || answer.base.Index == 0:
		return nil
	case answer.base.Position == v.log.getLast():
		return validateVoterChanges(v.log.latestVoters, answer.entries)
	default:
		return errors.Join(validateBase(answer.base, answer.Term), validateVoterChanges(answer.base.Voters, answer.entries))
	}
}
