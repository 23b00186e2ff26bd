package replica

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/storage"
)

// loadVoter restores the voter role. No part of an inconsistent log is used, since any field may be the wrong one: the
// node then recovers as one without a log (rule R6), and the stored log remains until the recovered one replaces it.
func (r *replica) loadVoter(stored *storage.RangeLog) {
	e := r.engine
	log, err := consensus.DecodeStoredLog(stored)
	storedMetadata, metadataError := decodeVoterMetadata(stored.Metadata)
	if metadataError == nil {
		r.voterMetadata = storedMetadata
	} else {
		err = fmt.Errorf("voter metadata: %w", metadataError)
	}
	term := r.voterMetadata.removedAt.Term
	if err == nil {
		term = max(term, stored.HardState.Term)
	}
	r.observeEpoch(lineage.GetEpoch(term), nil)
	r.state.MinLeasePosition = storage.GetLaterPosition(r.state.MinLeasePosition, r.voterMetadata.removedAt)
	r.stopObsoleteVoter()
	if err != nil {
		e.counters.InvalidLogCount++
		e.logInvalidInput("a stored Raft log is inconsistent and counts as lost", "range", r.id, "error", err)
		r.voterMetadata.isLogLost = true
		r.saveVoterMetadata(nil)
		return
	}
	if log.Base.Index == 0 {
		return
	}
	logState := recovery.Intact
	r.voterMetadata.isLogLost = r.voterMetadata.isLogLost || stored.IsRecovering && r.engine.options.IsLogRolledBack
	if r.voterMetadata.isLogLost {
		logState = recovery.Lost
	} else if stored.IsRecovering {
		logState = recovery.Unproven
	}
	v := r.createVoter(lineage.GetEpoch(stored.Base.Term), logState)
	if r.state.IsLoaded && !r.state.IsCopyInEpoch() && v.epoch == r.state.Epoch {
		r.discardState() // Only the store was restored, from before the epoch of the log.
		r.clampReleasedIndex()
	}
	v.log = log
	if !r.state.IsLoaded && stored.Base.Position == initialPosition {
		r.createInitialState(stored.Base.Voters)
	}
	r.isStoreBehindLog = max(r.state.StoredIndex, initialPosition.Index) < log.Base.Index
}
