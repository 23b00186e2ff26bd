package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/consensus"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/engine/policy"
	"github.com/leasekv/leasekv/internal/storage"
)

// leader is the state of one term in which this node leads a range.
type leader struct {
	electedAt   clock.Instant
	requests    rangelog.Deduplicator
	waiting     waitingWrites
	compression leaderCompression
	writeIndex  rangelog.WriteIndex
	loadGroups  []*loadGroup // By rising stored index.
	// changeIndex is the last entry that may change the membership. The next change waits for its release.
	changeIndex          uint64
	needsMembershipCheck bool
	voterChangeTimes
	// The commands of all writes in the log had arrived by lastArrivalTime, in Unix milliseconds. That excludes the entries up to
	// untimedIndex, which were compacted before the election (rule R10).
	lastArrivalTime int64
	untimedIndex    uint64
	// offeredIndex is the base of the last Raft snapshot. The log after it is kept until offerExpiresAt, so that a
	// follower that needs a while to accept it can continue from there.
	offeredIndex   uint64
	offerExpiresAt clock.Instant
	// pausedUntil stops proposals while a leadership transfer is under way.
	pausedUntil    clock.Instant
	transferTarget *peer
	lastVisibleAt  int64
	lastEntryTime  int64
	nextCheckAt    clock.Instant
	checkedIndex   uint64 // The last index at the previous check of the followers.
	unreleased     []proposedBatch
	uncommitted    []admittedBatch
	hasLateVoter   bool
	hasLargeEntry  bool // Ends the use of pipelineAppend, whose entries Raft sends again.
	isBestPossible bool // No other voter should lead, as of the last change of any peer.
	// awaitedFollowers have been sent a heartbeat since their last response to one.
	awaitedFollowers map[topology.NodeID]bool
}

// proposedBatch counts entries against the node's limit until they are released.
type proposedBatch struct {
	lastIndex  uint64
	size       int64
	proposedAt clock.Instant
}

// leaderState is the node-level state of the leader role.
type leaderState struct {
	rangeCount      int
	admission       policy.Admission[waitingWrite]
	proposalBytes   int64 // Of queued proposals, and of proposed entries that are not released.
	largeExpansions largeExpansions
	lastTransferAt  clock.Instant
	// lastResendAt is when a resent proposal of any range last arrived. The ranges share the streams of their origins.
	lastResendAt clock.Instant
	// messageBuffer is the array of Ready.Messages, which are sent before another Ready is taken.
	messageBuffer [field.MaxVoterCount]consensus.Message
}

func (v *voter) startLeading() {
	e := v.replica.engine
	v.leader = &leader{
		electedAt: e.clock.now, requests: rangelog.NewDeduplicator(&v.log.Log), awaitedFollowers: map[topology.NodeID]bool{},
		changeIndex: v.log.GetLastIndex(), needsMembershipCheck: true, lastVisibleAt: v.findLastVisibleAt(), lastEntryTime: v.findLastEntryTime(),
	}
	if v.leader.lastArrivalTime = v.findLastArrivalTime(); v.leader.lastArrivalTime == 0 {
		v.leader.untimedIndex = v.log.Base.Index
	}
	v.pruneWriteIndex()
	v.recordPendingExpirations()
	e.leadership.rangeCount++
	v.replica.isLeader.Store(true)
	v.mergeDeadlines()
	received := v.proposals
	v.proposals = nil
	for _, p := range received {
		v.orderProposal(p)
	}
	v.rewindFollowers()
}

// rewindFollowers starts the term's appends at the released index, or where a follower has reported that its log ends.
// Raft assumes that every follower has the whole log, and would need a round trip to learn otherwise.
func (v *voter) rewindFollowers() {
	v.visitFollowers(func(p *peer, progress consensus.Progress) {
		index := v.replica.state.ReleasedIndex
		for _, report := range v.election.candidacy.reports {
			if report.from == p {
				index = min(index, report.last.Index)
			}
		}
		index = max(index, v.log.Base.Index)
		if p.isLive && progress.IsProbed && index < progress.NextIndex-1 {
			v.raft.RewindProbe(progress, index)
			v.markDirty()
		}
	})
}

func (v *voter) stopLeading() {
	if v.leader != nil {
		v.releaseProposedBytes(^uint64(0))
		v.discardAdmittedBatches()
		v.dropProposals(func(p *proposal) bool { return p.isDiscarded })
		v.withdrawWaitingProposals()
		v.leader = nil
		v.replica.engine.leadership.rangeCount--
		v.replica.isLeader.Store(false)
	}
}

func (v *voter) releaseProposedBytes(releasedIndex uint64) {
	l := v.leader
	for len(l.unreleased) > 0 && l.unreleased[0].lastIndex <= releasedIndex {
		v.replica.engine.leadership.proposalBytes -= l.unreleased[0].size
		l.unreleased = l.unreleased[1:]
	}
}

func (v *voter) canPropose() bool {
	return v.leader != nil && v.replica.engine.clock.now >= v.leader.pausedUntil
}

// proposeEntries appends entries to the log, in the caller's step (rule R5).
func (v *voter) proposeEntries(entries ...*rangelog.Entry) {
	e, l, previous := v.replica.engine, v.leader, v.log.GetLast()
	batch := proposedBatch{lastIndex: previous.Index + uint64(len(entries)), proposedAt: e.clock.now}
	for _, proposed := range entries {
		batch.size += int64(len(proposed.Data)) + rangelog.EntryOverhead
		e.maintenance.expiry.deletions.countCreatedKeys(proposed)
	}
	l.unreleased, e.leadership.proposalBytes = append(l.unreleased, batch), e.leadership.proposalBytes+batch.size
	v.raft.ProposeEntries(entries)
	v.processReady()
	if v.log.GetLastIndex() < batch.lastIndex { // Raft has dropped the entries, which may be indexed.
		l.writeIndex = rangelog.WriteIndex{}
	}
	l.hasLargeEntry = l.hasLargeEntry || slices.ContainsFunc(entries, isLargeEntry)
	if v.leader != nil && !l.hasLargeEntry && e.clock.now.Sub(l.electedAt) < e.leases.maxRoundTrip+e.timing.GetRenewalInterval() {
		v.pipelineAppend(previous)
	}
}

// proposeData appends one encoded entry.
func (v *voter) proposeData(data []byte) {
	proposed, err := rangelog.DecodeEntry(storage.Position{Term: v.getTerm(), Index: v.log.GetLastIndex() + 1}, data)
	if err != nil {
		v.replica.engine.options.Host.Fail(fmt.Errorf("propose an entry in range %d: %w", v.replica.id, err))
		return
	}
	v.proposeEntries(proposed)
}

// pipelineAppend sends the entries after previous to the followers that have not answered the term's first append.
// Raft sends them nothing more until then, which would add a round trip to the writes that waited for the election.
func (v *voter) pipelineAppend(previous storage.Position) {
	m := v.raft.BuildAppend(previous)
	v.visitFollowers(func(p *peer, progress consensus.Progress) {
		if progress.IsProbed && p.isLive {
			v.sendDirectMessage(p, &m)
		}
	})
}

func (v *voter) visitFollowers(visit func(p *peer, progress consensus.Progress)) {
	if v.raft.HasDeferredAcks() {
		v.raft.StepDeferredInput()
		v.markDirty()
	}
	v.raft.VisitFollowers(func(progress consensus.Progress) { visit(v.replica.engine.getPeer(progress.Follower), progress) })
}

// deferAck reports whether the response to an append waits for the next proposal, or the next check of the followers.
// Only a membership change waits for Raft's commit index.
func (v *voter) deferAck(m *consensus.Message) bool {
	r := v.replica
	if v.leader == nil || v.leader.changeIndex > v.appliedIndex || !v.raft.DeferAck(m) {
		return false
	}
	r.scheduleTick()
	return true
}

// sendHeartbeats tells the selected followers who leads. Their answers make Raft resend what they lack.
func (v *voter) sendHeartbeats(isSelected func(id topology.NodeID, matchIndex uint64) bool) {
	v.visitFollowers(func(p *peer, progress consensus.Progress) {
		if isSelected(p.id, progress.MatchIndex) {
			v.leader.awaitedFollowers[p.id] = true
			v.sendDirectMessage(p, &consensus.Message{Type: consensus.Heartbeat, CommitIndex: min(progress.MatchIndex, v.log.HardState.Commit)})
		}
	})
}

func (v *voter) sendDirectMessage(p *peer, m *consensus.Message) {
	m.From, m.To, m.Term = v.replica.engine.self.id, p.id, v.getTerm()
	v.sendRaftMessage(m)
}

// getHeartbeatInterval is longer while an unanswered append is more likely queued than lost.
func (e *Engine) getHeartbeatInterval() time.Duration {
	if e.isOverloadRecent() {
		return e.leases.maxRoundTrip + e.timing.GetMaxCandidacy()
	}
	return e.leases.maxRoundTrip + e.timing.GetSilenceTimeout()
}

func (v *voter) runLeaderTick() (isActive bool) {
	r, e, l := v.replica, v.replica.engine, v.leader
	v.releaseProposedBytes(r.state.ReleasedIndex)
	v.pruneWriteIndex()
	if len(l.unreleased) > 0 && e.clock.now.Sub(l.unreleased[0].proposedAt) > e.timing.Period*3/8 {
		e.slowNode.lastLateReleaseAt = e.clock.now
	}
	if e.clock.now >= l.nextCheckAt {
		checkedIndex, lastIndex := l.checkedIndex, v.log.GetLastIndex()
		l.checkedIndex, l.nextCheckAt, l.hasLateVoter = lastIndex, e.clock.now.Add(e.getHeartbeatInterval()), false
		v.sendHeartbeats(func(id topology.NodeID, matchIndex uint64) bool {
			isWorking := r.isCoveredBy(e.peers[id])
			l.hasLateVoter = l.hasLateVoter || isWorking && matchIndex < lastIndex
			return isWorking && matchIndex < checkedIndex
		})
	}
	isActive = l.hasLateVoter || l.checkedIndex < v.log.GetLastIndex() || len(l.unreleased) > 0 || v.raft.HasDeferredAcks()
	if v.expireWaitingProposals() {
		v.admitLateRenewals()
		isActive = true
	}
	if target := l.transferTarget; target != nil && (!r.isCoveredBy(target) || !target.health.canWinElection()) {
		l.pausedUntil, l.transferTarget, l.isBestPossible = 0, nil, false
	}
	if !v.canPropose() {
		return true
	}
	if !l.isBestPossible {
		l.isBestPossible = !v.transferLeadershipIfDue()
	}
	if l.needsMembershipCheck && v.canPropose() {
		v.proposeMembershipChange()
	}
	return isActive || l.needsMembershipCheck || !l.isBestPossible
}

// maxTransferSlack keeps the pause of a failed transfer below the timeout of a write, whatever the lease period is.
const maxTransferSlack = 500 * time.Millisecond

// transferLeadershipIfDue hands the range to a voter that is healthier, or equally healthy and of a better rank, and reports
// whether that is pending. A voter that has just returned must be stable for a while first.
func (v *voter) transferLeadershipIfDue() (isPending bool) {
	r, e := v.replica, v.replica.engine
	if e.healthMonitor.isolatedSince != 0 && e.clock.now.Sub(e.healthMonitor.isolatedSince) < e.timing.Period/2 {
		return true // The other voters probably elect a leader by themselves, whom a transfer would unseat.
	}
	configured := e.cluster.GetVoters(r.id)
	departing, _ := rangelog.GetSwappedVoters(v.log.LatestVoters)
	getHealth := func(id topology.NodeID, reported health) health {
		if !slices.Contains(configured, id) || id == departing || r.isInPausedMinority() && r.isVoterPaused(id) {
			return max(reported, leaving)
		}
		if v.hasUnstableMajority(e.getPeer(id)) {
			return max(reported, impaired)
		}
		return reported
	}
	ownHealth := getHealth(e.self.id, v.getHealth())
	if ownHealth == e.healthMonitor.level && v.hasCurrentCopy() && e.isImpairmentCommon() {
		return true // The successor would be as slow, and elections add load.
	}
	best, bestHealth := e.self, ownHealth
	v.visitFollowers(func(p *peer, progress consensus.Progress) {
		candidateHealth := getHealth(p.id, p.health)
		if !r.isCoveredBy(p) || candidateHealth >= impaired && (ownHealth != leaving || candidateHealth > impaired) ||
			!v.getPrecedence(p.id, candidateHealth).IsBefore(v.getPrecedence(e.self.id, ownHealth)) {
			return
		}
		isPending = true
		if v.isDisruptive(p, v.log.GetLast()) {
			return // The voters would ignore its vote requests.
		}
		holder := r.findSubscriber(p.id)
		isStable := ownHealth >= impaired || e.clock.now.Sub(p.stableSince) > 3*e.timing.Period && e.clock.now.Sub(v.leader.electedAt) > e.timing.Period && !e.areReleasesLate()
		hasLog := progress.IsReplicating && progress.NextIndex > v.log.GetLastIndex()
		isEligible := isStable && hasLog && holder != nil && holder.flags&message.IsLoadedFlag != 0
		if isEligible && v.getPrecedence(p.id, candidateHealth).IsBefore(v.getPrecedence(best.id, bestHealth)) {
			best, bestHealth = p, candidateHealth
		}
	})
	// A transfer that has failed is not repeated at once, or the leader would never resume its proposals.
	canRetry := v.leader.pausedUntil == 0 || e.clock.now.Sub(v.leader.pausedUntil) > min(e.timing.GetMaxGrantDuration(), 4*maxTransferSlack)
	// A node that is short of CPU paces even these transfers.
	isUrgent := ownHealth == leaving || ownHealth.isFaulty() && !e.slowNode.isSlowVoter && !e.isOverloadRecent() && !e.congestionMonitor.load.IsSaturated()
	if best != e.self && canRetry && (e.tickBudget.transfers > 0 || isUrgent) {
		// The target receives this after the last append, so it need not acknowledge that first.
		e.tickBudget.transfers--
		v.leader.transferTarget = best
		v.leader.pausedUntil, e.leadership.lastTransferAt = e.clock.now.Add(best.roundTrip.GetEstimate()+min(e.timing.GetSilenceTimeout(), maxTransferSlack)), e.clock.now
		v.sendDirectMessage(best, &consensus.Message{Type: consensus.TimeoutNow})
	}
	return isPending || ownHealth > e.healthMonitor.level || e.capacity.isStoragePaused
}
