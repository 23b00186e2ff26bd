package replica

import (
	"cmp"
	"fmt"

	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
	"leasekv/internal/storage"
)

// decodeStoredLog returns the zero log if stored has only metadata.
func decodeStoredLog(stored *storage.RangeLog) (raftLog, error) {
	term := stored.HardState.Term
	if stored.Base.Index == 0 && len(stored.Entries) == 0 {
		return raftLog{}, validateTerm(term)
	}
	if term < stored.Base.Term {
		return raftLog{}, fmt.Errorf("term %d is below that of the base %+v", term, stored.Base.Position)
	}
	entries := make([]*entry, len(stored.Entries))
	for index, logEntry := range stored.Entries {
		decoded, err := decodeEntry(logEntry.Position, logEntry.Data)
		if err != nil {
			return raftLog{}, err
		}
		entries[index] = decoded
	}
	err := cmp.Or(validateTerm(term), validateBase(stored.Base, stored.Base.Term),
		validateSequence(stored.Base.Position, entries, term), validateVoterChanges(stored.Base.Voters, entries))
	if err != nil {
		return raftLog{}, err
	}
	log := newRaftLog(stored.Base)
	for _, next := range entries {
		log.appendEntry(next)
	}
	log.hardState = stored.HardState
	log.hardState.Commit = max(stored.HardState.Commit, stored.Base.Index) // Compaction does not write the commit index.
	if log.hardState.Commit > log.getLastIndex() {
		return raftLog{}, fmt.Errorf("commit index %d exceeds the last index %d", log.hardState.Commit, log.getLastIndex())
	}
	return log, nil
}

// loadVoter restores the voter role. No part of an inconsistent log is used, since any field may be the wrong one: the
// node then recovers as one without a log (rule R6), and the stored log remains until the recovered one replaces it.
func (r *replica) loadVoter(stored *storage.RangeLog) {
	e := r.engine
	log, err := decodeStoredLog(stored)
	storedMetadata, metadataError := decodeVoterMetadata(stored.Metadata)
	if metadataError == nil {
		r.voterMetadata = storedMetadata
	} else {
		err = fmt.Errorf("voter metadata: %w", metadataError)
	}
	term := r.removedAt.Term
	if err == nil {
		term = max(term, stored.HardState.Term)
	}
	r.observeEpoch(lineage.GetEpoch(term))
	r.required = getLaterPosition(r.required, r.removedAt)
	r.stopObsoleteVoter()
	if err != nil {
		e.counters.InvalidLogCount++
		e.logInvalidInput("a stored Raft log is inconsistent and counts as lost", "range", r.id, "error", err)
		r.isLogLost = true
		r.saveVoterMetadata(nil)
		return
	}
	if log.base.Index == 0 {
		return
	}
	logState := recovery.Intact
	r.isLogLost = r.isLogLost || stored.IsRecovering && r.engine.options.IsLogRolledBack
	if r.isLogLost {
		logState = recovery.Lost
	} else if stored.IsRecovering {
		logState = recovery.Unproven
	}
	v := r.createVoter(lineage.GetEpoch(stored.Base.Term), logState)
	if r.isLoaded && !r.isCopyInEpoch() && v.epoch == r.epoch {
		r.discardState() // Only the store was restored, from before the epoch of the log.
		r.forgetUnbackedRelease()
	}
	v.log = log
	if !r.isLoaded && stored.Base.Position == initialPosition {
		r.createInitialState(stored.Base.Voters)
	}
}
