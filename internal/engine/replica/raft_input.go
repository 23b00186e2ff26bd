package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

const rejectionLogInterval = 10 * time.Second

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
func (e *Engine) logInvalidInput(m string, attributes ...any) {
	if e.clock.now >= e.nextRejectionLogAt {
		e.nextRejectionLogAt = e.clock.now.Add(rejectionLogInterval)
		e.logger.Error(m, attributes...)
	}
}

// validateAppend checks that Raft can apply the voter changes of an append.
func (v *voter) validateAppend(m *consensus.Message) error {
	if !slices.ContainsFunc(m.Entries, func(appended *rangelog.Entry) bool { return appended.Kind == rangelog.VoterEntry }) {
		return nil
	}
	v.processReady()
	previous, added := m.Position, m.Entries
	if !v.log.HasPosition(previous) {
		return nil // Raft stores none of the entries.
	}
	for len(added) > 0 && v.log.HasPosition(added[0].Position) {
		previous, added = added[0].Position, added[1:]
	}
	return consensus.ValidateVoterChanges(v.log.GetVoters(previous.Index), added)
}

// validateAppendResponse checks that a leader has the index. It sends only entries that are in v.log, and removes none.
func (v *voter) validateAppendResponse(m *consensus.Message) error {
	if m.Position.Index <= v.log.GetLastIndex() {
		return nil
	}
	status := v.raft.GetStatus()
	if status.Role != consensus.Leader || status.Term != m.Term {
		return nil
	}
	return fmt.Errorf("acknowledged index %d exceeds the leader's last index %d", m.Position.Index, v.log.GetLastIndex())
}

// validateRecoveryAnswer checks that the answer describes a log, or none, and that its entries can be a part of that log.
func validateRecoveryAnswer(answer *message.RecoveryAnswer) error {
	suffix := rangelog.Log{Base: answer.Base.Position, Decoded: answer.Entries}
	if suffix.GetLastIndex() < suffix.Base.Index {
		return fmt.Errorf("the indexes of %d entries after index %d of a recovery answer overflow", len(suffix.Decoded), suffix.Base.Index)
	}
	hasSuffix := suffix.GetLast() != storage.Position{} || len(suffix.Decoded) > 0
	switch {
	case answer.CommitIndex > answer.Last.Index:
		return fmt.Errorf("commit index %d of a recovery answer exceeds its last index %d", answer.CommitIndex, answer.Last.Index)
	case hasSuffix && suffix.GetLast() != answer.Last && (suffix.GetLastIndex() >= answer.Last.Index || suffix.GetLast().Term > answer.Last.Term):
		return fmt.Errorf("the entries of a recovery answer end at %+v, and its log at %+v", suffix.GetLast(), answer.Last)
	case !hasSuffix && answer.Last == storage.Position{}:
		return consensus.ValidateTerm(answer.Term)
	case len(answer.CommittedVoters) == 0:
		return errors.New("the committed voter set of a recovery answer is empty")
	}
	err := consensus.ValidateBase(storage.LogBase{Position: answer.Last, Voters: answer.LatestVoters}, answer.Term)
	if err != nil || !hasSuffix {
		return err
	}
	return errors.Join(consensus.ValidatePosition(suffix.Base, answer.Term), consensus.ValidateSequence(suffix.Base, suffix.Decoded, answer.Term))
}

// validateRecoveredLog checks the log that the recovery would build from the entries of an answer.
func (v *voter) validateRecoveredLog(answer *message.RecoveryAnswer) error {
	switch state := v.recovery; {
	case state == nil || !state.AcceptsChunk(answer.Nonce) || answer.Base.Index == 0:
		return nil
	case answer.Base.Position == state.GetFetchedLog().GetLast():
		return consensus.ValidateVoterChanges(state.GetFetchedLog().LatestVoters, answer.Entries)
	default:
		return errors.Join(consensus.ValidateBase(answer.Base, answer.Term), consensus.ValidateVoterChanges(answer.Base.Voters, answer.Entries))
	}
}
