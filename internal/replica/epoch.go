package replica

import (
	"slices"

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
		if v := r.voter; v != nil && v.recovery != nil && !v.recovery.isDecided && v.log.base.Index != 0 && getEpoch(v.getTerm()) == r.epoch {
			v.recovery.isDeclared = true
			rangeCount++
		}
	}
	return rangeCount
}

// joinDeclaration stops a running voter that has no leader, so that it enters the new epoch with those declared.
func (v *voter) joinDeclaration() {
	if v.processReady(); v.hasWorkingLeader() && v.leader == nil || v.leader != nil && v.countWorkingVoters() >= getMajority(len(v.appliedVoters)) {
		return
	}
	v.stopRaft()
	successor := v.replica.createVoter()
	successor.log, successor.recovery.isDeclared = v.log, true
}

func (v *voter) countWorkingVoters() (count int) {
	for _, id := range v.appliedVoters {
		if v.replica.isCoveredBy(v.replica.engine.peers[id]) {
			count++
		}
	}
	return count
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
	r.intents, r.required = nil, storage.Position{Term: getFirstTerm(epoch)}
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
	if v := r.voter; v != nil && getEpoch(v.getTerm()) < epoch && (v.recovery == nil || !v.recovery.isDeclared) {
		// It rejoins through recovery. It keeps its log, since the epoch may not have a majority without it.
		v.stopRaft()
		r.createVoter().log = v.log
	}
	r.invalidateLease()
	r.requestRelink()
	r.followSource()
}

// resetReleasedIndex forgets the released index of a discarded copy from an older epoch.
func (r *replica) resetReleasedIndex() {
	r.releasedIndex, r.announcedRelease = 0, 0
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
		return getEpoch(cursor.term) == r.epoch
	}
	if getEpoch(r.visible.Term) < r.epoch && (!r.isVoting() || cursor.index >= r.visible.Index) {
		return false
	}
	if !r.log.hasPosition(storage.Position{Term: cursor.term, Index: cursor.index}) {
		cursor.index, cursor.storedIndex = 0, 0
	}
	return true
}
