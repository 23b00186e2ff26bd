package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// A range enters a new epoch when it resumes on the operator's word that disks are intact. If that was wrong, the
// new log may lack entries that other nodes have, so nothing from an older epoch is trusted unless it is verified.
// The epoch is the high part of the term, so every position carries it.
const epochShift = 32

func getEpoch(term uint64) uint64 { return term >> epochShift }

func getFirstTerm(epoch uint64) uint64 { return epoch << epochShift }

// DeclareIntact lets the ranges that rule R6 blocks count this node's stored log as complete, once. It returns
// the number of those ranges. Each resumes when a majority of its voters is declared or running.
func (e *Engine) DeclareIntact() (rangeCount int) {
	for _, r := range e.replicaList {
		if v := r.voter; v != nil && v.recovery != nil && !v.recovery.isDecided && v.log.base.Index != 0 {
			v.recovery.isDeclared = true
			rangeCount++
		}
	}
	return rangeCount
}

// joinDeclaration stops a running voter that has no leader, so that it enters the new epoch with those declared.
func (v *voter) joinDeclaration() {
	if v.processReady(); v.hasWorkingLeader() && v.leader == nil || v.leader != nil && v.countCoveringVoters() >= getMajority(len(v.appliedVoters)) {
		return
	}
	v.restartRecovery().isDeclared = true
}

// restartRecovery replaces the voter by a recovering one with the same log.
func (v *voter) restartRecovery() *recovery {
	v.stopRaft()
	successor := v.replica.createVoter()
	successor.log = v.log
	return successor.recovery
}

func (v *voter) countCoveringVoters() int {
	return v.replica.engine.countVoters(v.appliedVoters, v.replica.isCoveredBy)
}

// hasDeclaredMajority reports whether the declared voters, and those already in the new epoch, are a majority.
// It first leaves every reachable voter the time to answer.
func (v *voter) hasDeclaredMajority(highest *recoveryAnswer) bool {
	e, state := v.replica.engine, v.recovery
	if !state.isDeclared || highest.last.IsBefore(v.replica.visible) || e.now.Sub(state.queriedAt) < e.timing.GetMaxCandidacy()*3/4 {
		return false
	}
	for _, voters := range [...][]topology.NodeID{highest.committedVoters, highest.latestVoters} {
		var count int
		for _, id := range voters {
			if id == e.self.id || slices.ContainsFunc(state.answers, func(a *recoveryAnswer) bool {
				return a.from == id && (a.isDeclared || !a.isRecovering && getEpoch(a.term) > getEpoch(v.getTerm()))
			}) {
				count++
			}
		}
		if count < getMajority(len(voters)) {
			return false
		}
	}
	return true
}

// isCurrentEpoch reports whether what voter p says of the range belongs to the latest epoch.
func (r *replica) isCurrentEpoch(p *peer) bool {
	if r.epoch == 0 {
		return true
	}
	l := r.findLink(p)
	return l != nil && l.epoch == r.epoch
}

// isVerified reports whether the committed log ends in the latest epoch. Until then it may have entries that the
// epoch has lost, so its released index stays private, and it is no basis for a proposal or a compaction.
func (r *replica) isVerified() bool { return getEpoch(r.log.getLast().Term) == r.epoch }

// hasLostPosition reports whether the committed log has passed position without containing it, which only a false
// declaration causes.
func (r *replica) hasLostPosition(position storage.Position) bool {
	return r.isLoaded && position.IsBefore(r.log.getLast()) && position.Index >= r.log.base.Index && !r.log.hasPosition(position)
}

// isCopyAheadOfLog reports whether this node's keys may include entries of an older epoch that its Raft log lacks.
// It must not lead then: the epoch would lose those entries, and the others need a copy without them.
func (v *voter) isCopyAheadOfLog() bool {
	r := v.replica
	last := r.log.getLast()
	return !r.isVerified() && (r.install != nil || r.exactFrom > v.log.getLastIndex() || v.log.base.IsBefore(last) && !v.log.hasPosition(last))
}

// mayFollow reports whether the copy may advance to position, which keeps isCopyAheadOfLog false at any voter
// that has led.
func (r *replica) mayFollow(position storage.Position) bool {
	v := r.voter
	if v == nil || getEpoch(position.Term) == r.epoch || position.IsBefore(v.log.base) || v.log.hasPosition(position) {
		return true
	}
	return v.role == raft.StateFollower && getEpoch(position.Term) >= getEpoch(v.log.getLast().Term)
}

// acceptsLeaderLog reports whether Raft may process an append or a snapshot. Raft assumes that the leader has every
// committed entry, which a false declaration breaks: a voter that finds otherwise recovers again.
func (v *voter) acceptsLeaderLog(message *pb.Message) bool {
	commitIndex := v.log.hardState.Commit
	if getEpoch(v.log.getPosition(commitIndex).Term) == v.replica.epoch || message.GetTerm() < v.getTerm() {
		return true
	}
	positions := []storage.Position{{Term: message.GetLogTerm(), Index: message.GetIndex()}}
	if snapshot := message.GetSnapshot().GetMetadata(); snapshot != nil {
		positions[0] = storage.Position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	}
	for _, appended := range message.GetEntries() {
		positions = append(positions, storage.Position{Term: appended.GetTerm(), Index: appended.GetIndex()})
	}
	for _, position := range positions {
		if position.Index <= commitIndex && !v.log.hasPosition(position) && (position.Index >= v.log.base.Index || position.Term > v.log.base.Term) {
			v.restartRecovery()
			return false
		}
	}
	// Raft would acknowledge a message that ends below the commit index with that index, unchecked.
	return positions[len(positions)-1].Index >= commitIndex
}

// observeEpoch forgets everything beyond the visible prefix when a new epoch begins. The feed source then verifies
// that prefix, or replaces it.
func (r *replica) observeEpoch(epoch uint64) {
	if epoch <= r.epoch {
		return
	}
	r.epoch, r.engine.filters[r.id] = epoch, duplicateFilter{}
	if r.install != nil && !r.install.isComplete {
		r.abortInstall()
	}
	if r.isLoaded {
		r.log.entries = slices.Clip(r.log.entries[:r.visible.Index-r.log.base.Index])
	}
	r.releasedIndex, r.announcedRelease, r.sampledIndex = r.visible.Index, r.visible.Index, r.visible.Index
	r.intents, r.digests, r.required = nil, nil, storage.Position{Term: getFirstTerm(epoch)}
	r.abandonWrites()
	for _, op := range r.waiters {
		op.fail("the key's range entered a new epoch")
	}
	r.waiters = nil
	for index := range r.links {
		r.links[index].isCovering = false
	}
	for index := range r.subscribers {
		r.subscribers[index].stopFeed()
	}
	if v := r.voter; v != nil && getEpoch(v.getTerm()) < epoch && (v.recovery == nil || v.recovery.isDecided || !v.recovery.isDeclared) {
		v.restartRecovery() // It keeps its log, since the epoch may not have a majority without it.
	}
	r.invalidateLease()
	r.requestRelink()
	r.followSource()
}

// resetReleasedIndex forgets what was released in an older epoch, beyond the visible prefix.
func (r *replica) resetReleasedIndex() {
	r.releasedIndex, r.announcedRelease = r.visible.Index, 0
	r.sampledIndex = min(r.sampledIndex, r.visible.Index)
	for _, l := range r.links {
		if l.epoch == r.epoch {
			r.raiseReleasedIndex(l.releasedIndex)
		}
	}
}

// verifyEpoch reports whether a feed can start. A holder whose log ends in an older epoch, at a position that this
// log does not contain, is set back to the start, so that it gets a whole snapshot.
func (r *replica) verifyEpoch(cursor *feedCursor) bool {
	if getEpoch(cursor.term) >= r.epoch {
		return getEpoch(cursor.term) == r.epoch && r.isVerified()
	}
	position := storage.Position{Term: cursor.term, Index: cursor.index}
	if getEpoch(r.visible.Term) < r.epoch && (!r.isVoting() || !position.IsBefore(r.visible)) {
		return false
	}
	if !r.log.hasPosition(position) {
		cursor.index, cursor.storedIndex = 0, 0
	}
	return true
}
