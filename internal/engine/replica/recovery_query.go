package replica

import (
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

// getLogState ignores a fence.
func (r *replica) getLogState() recovery.State {
	switch v := r.voter; {
	case v == nil || v.epoch < r.state.Epoch:
		return recovery.Lost
	case v.recovery == nil:
		return recovery.Running
	default:
		return v.recovery.GetLogState()
	}
}

func (r *replica) describeLog(nonce uint64) *message.RecoveryAnswer {
	e := r.engine
	answer := &message.RecoveryAnswer{Nonce: nonce, Ancestry: r.epochs.ancestry, Answer: recovery.Answer{
		From: e.self.id, State: r.getLogState(), Term: r.state.Epoch.GetFirstTerm(), HighestCommitted: r.getHighestCommittedPosition(),
		Generations: r.voterMetadata.generations, ConfigurationRank: e.cluster.GetID().Rank, LongestCandidacy: e.getLongestCandidacy(),
	}}
	// A copy may be of any age. Copies are a majority only if no node can have a later write.
	if r.isLogCopied() {
		if !r.hasEveryHolderReport() {
			answer.State = recovery.Lost
		}
		for report := range r.visitPositionReports { // The querier may lack these reports.
			answer.HighestCommitted = storage.GetLaterPosition(answer.HighestCommitted, report.Position)
		}
	}
	switch v := r.voter; {
	case r.isFenced():
		answer.State = recovery.Stopped
	case v != nil && v.epoch == r.state.Epoch && v.log.Base.Index != 0:
		answer.Term, answer.CommitIndex, answer.Last, answer.IsLeader = v.getRecoveryTerm(), v.log.HardState.Commit, v.log.GetLast(), v.leader != nil
		answer.CommittedVoters, answer.LatestVoters = v.log.GetVoters(answer.CommitIndex), v.log.LatestVoters
		answer.HighestCommitted = storage.GetLaterPosition(answer.HighestCommitted, v.getCommittedPosition())
	case r.state.IsLoaded && r.voterMetadata.removedAt.IsBefore(r.state.Log.GetLast()):
		answer.LatestVoters = r.getVoters()
	default:
		answer.LatestVoters = r.voterMetadata.successors
	}
	return answer
}

func (r *replica) receiveRecoveryQuery(from *peer, query message.RecoveryQuery) {
	e := r.engine
	if query.Generation == 0 {
		r.sendVoterRecord(from, r.describeLog(query.Nonce))
		return
	}
	if v := r.voter; r.isVoting() {
		// The channel's order guarantees that no acknowledgement of the querier's earlier state is still in flight.
		v.releaseTracker.DiscardAcks(from.id)
	} else if !recovery.HasVoteTimeoutElapsed(e.clock.reading, e.startedAt, e.maxTiming.GetMaxCandidacy()) {
		return
	}
	// A later proposal of this node may not be durable when it answers, and after a crash would prove its own log old.
	priorGeneration, ownGeneration := r.voterMetadata.generations[from.id], r.voterMetadata.generations[e.self.id]
	r.mergeGenerations(recovery.Generations{from.id: query.Generation})
	if holder := r.findSubscriber(from.id); holder != nil {
		r.raiseMinTerm(holder.report.Term)
	}
	r.saveRecoveryTerm(func() {
		answer := r.describeLog(query.Nonce)
		answer.Generations = answer.Generations.Merge(nil)
		answer.Generations[e.self.id] = ownGeneration
		answer.Generations[from.id] = priorGeneration
		if v := r.voter; query.Last.IsBefore(answer.Last) {
			if v.log.HasPosition(query.Last) {
				answer.Base.Position = query.Last
			} else {
				answer.Base = v.log.GetBase(max(min(query.DurableIndex, answer.CommitIndex), v.log.Base.Index))
			}
			answer.Entries = getChunkEntries(&v.log.Log, answer.Base.Index, query.MaxEntryBytes)
		}
		r.sendVoterRecord(from, answer)
	})
}

// getChunkEntries returns the fewest entries after index that have maxBytes, or all of them if maxBytes is zero.
func getChunkEntries(log *rangelog.Log, index, maxBytes uint64) []*rangelog.Entry {
	lastIndex := index
	for byteCount := uint64(0); lastIndex < log.GetLastIndex() && (maxBytes == 0 || byteCount < maxBytes); lastIndex++ {
		byteCount += uint64(log.GetDataSize(lastIndex+1)) + rangelog.EntryOverhead
	}
	return log.GetEntries(index, lastIndex)
}
