package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"leasekv/internal/clock"
	"leasekv/internal/core/rangelog"
	"leasekv/internal/message"
	"leasekv/internal/policy"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

// leader is the state of one term in which this node leads a range.
type leader struct {
	electedAt clock.Instant
	requests  rangelog.Deduplicator
	// changeIndex is the last entry that may change the membership. The next change waits for its release.
	changeIndex          uint64
	needsMembershipCheck bool
	// offeredIndex is the base of the last Raft snapshot. The log after it is kept until offerExpiresAt, so that a
	// follower that needs a while to accept it can continue from there.
	offeredIndex   uint64
	offerExpiresAt clock.Instant
	// pausedUntil stops proposals while a leadership transfer is under way.
	pausedUntil    clock.Instant
	transferTarget *peer
	lastVisibleAt  int64
	nextCheckAt    clock.Instant
	checkedIndex   uint64 // The last index at the previous check of the followers.
	unreleased     []proposedBatch
	hasLateVoter   bool
	isBestPossible bool // No other voter should lead, as of the last change of any peer.
}

// proposedBatch counts entries against the node's limit until they are released.
type proposedBatch struct {
	lastIndex uint64
	size      int64
}

// leaderState is the node-level state of the leader role.
type leaderState struct {
	leaderCount    int
	pacedVoters    []pacedVoter
	admission      policy.Admission
	proposalBytes  int64 // Of queued proposals, and of proposed entries that are not released.
	lastTransferAt clock.Instant
}

func (v *voter) startLeading() {
	e := v.replica.engine
	v.leader = &leader{
		electedAt: e.now, requests: rangelog.NewDeduplicator(&v.log.Log),
		changeIndex: v.log.GetLastIndex(), needsMembershipCheck: true,
	}
	e.leaderCount++
	v.replica.isLeader.Store(true)
	v.dropProposals(func(p *proposal) bool { return !v.admitProposal(p) })
	v.rewindFollowers()
}

// rewindFollowers starts the term's appends at the released index, or where a follower has reported that its log ends.
// Raft assumes that every follower has the whole log, and would need a round trip to learn otherwise.
func (v *voter) rewindFollowers() {
	var rejections []*pb.Message
	v.visitFollowers(func(p *peer, progress *tracker.Progress) {
		index := v.replica.ReleasedIndex
		for _, report := range v.candidacyReports {
			if report.from == p {
				index = min(index, report.last.Index)
			}
		}
		index = max(index, v.log.Base.Index)
		if p.isLive && progress.State == tracker.StateProbe && index < progress.Next-1 {
			rejections = append(rejections, &pb.Message{
				Type: pb.MsgAppResp.Enum(), From: new(uint64(p.id)), Term: new(v.getTerm()),
				Reject: new(true), Index: new(progress.Next - 1), RejectHint: &index,
			})
		}
	})
	for _, rejection := range rejections {
		v.stepRaft(rejection)
	}
}

func (v *voter) stopLeading() {
	if v.leader != nil {
		v.releaseProposedBytes(^uint64(0))
		v.leader = nil
		v.replica.engine.leaderCount--
		v.replica.isLeader.Store(false)
	}
}

func (v *voter) releaseProposedBytes(releasedIndex uint64) {
	l := v.leader
	for len(l.unreleased) > 0 && l.unreleased[0].lastIndex <= releasedIndex {
		v.replica.engine.proposalBytes -= l.unreleased[0].size
		l.unreleased = l.unreleased[1:]
	}
}

func (v *voter) canPropose() bool {
	return v.leader != nil && v.replica.engine.now >= v.leader.pausedUntil
}

// proposeEntries appends entries to the log, in the caller's step (rule R5).
func (v *voter) proposeEntries(data ...[]byte) {
	e, l := v.replica.engine, v.leader
	m := &pb.Message{Type: pb.MsgProp.Enum(), From: new(uint64(e.self.id)), Entries: make([]*pb.Entry, len(data))}
	batch := proposedBatch{lastIndex: v.log.GetLastIndex() + uint64(len(data))}
	for index := range data {
		m.Entries[index] = &pb.Entry{Data: data[index]}
		batch.size += int64(len(data[index])) + rangelog.EntryOverhead
	}
	l.unreleased, e.proposalBytes = append(l.unreleased, batch), e.proposalBytes+batch.size
	previous := v.log.GetLast()
	v.stepRaft(m)
	v.processReady()
	if v.leader != nil && e.now.Sub(l.electedAt) < e.maxRoundTrip+e.timing.GetRenewalInterval() {
		v.pipelineAppend(previous)
	}
}

// pipelineAppend sends the entries after previous to the followers that have not answered the term's first append.
// Raft sends them nothing more until then, which would add a round trip to the writes that waited for the election.
func (v *voter) pipelineAppend(previous storage.Position) {
	entries, err := v.log.GetStorage().Entries(previous.Index+1, v.log.GetLastIndex()+1, uint64(v.replica.engine.options.MaxBatchBytes))
	v.visitFollowers(func(p *peer, progress *tracker.Progress) {
		if err == nil && progress.State == tracker.StateProbe && p.isLive {
			v.sendDirectMessage(p, &pb.Message{
				Type: pb.MsgApp.Enum(), LogTerm: &previous.Term, Index: &previous.Index, Entries: entries, Commit: new(v.log.HardState.Commit),
			})
		}
	})
}

func (v *voter) visitFollowers(visit func(p *peer, progress *tracker.Progress)) {
	e := v.replica.engine
	v.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := e.getPeer(topology.NodeID(id)); p != e.self {
			visit(p, &progress)
		}
	})
}

// sendHeartbeats tells the selected followers who leads. Their answers make Raft resend what they lack.
func (v *voter) sendHeartbeats(isSelected func(id topology.NodeID, matchIndex uint64) bool) {
	v.visitFollowers(func(p *peer, progress *tracker.Progress) {
		if isSelected(p.id, progress.Match) {
			v.sendDirectMessage(p, &pb.Message{Type: pb.MsgHeartbeat.Enum(), Commit: new(min(progress.Match, v.log.HardState.Commit))})
		}
	})
}

func (v *voter) sendDirectMessage(p *peer, m *pb.Message) {
	m.From, m.To, m.Term = new(uint64(v.replica.engine.self.id)), new(uint64(p.id)), new(v.getTerm())
	v.sendRaftMessage(m)
}

func (v *voter) runLeaderTick() (isActive bool) {
	r, e, l := v.replica, v.replica.engine, v.leader
	v.releaseProposedBytes(r.ReleasedIndex)
	if e.now >= l.nextCheckAt {
		checkedIndex, lastIndex := l.checkedIndex, v.log.GetLastIndex()
		l.checkedIndex, l.nextCheckAt, l.hasLateVoter = lastIndex, e.now.Add(e.maxRoundTrip+e.timing.GetSilenceTimeout()), false
		v.sendHeartbeats(func(id topology.NodeID, matchIndex uint64) bool {
			isWorking := r.isCoveredBy(e.peers[id])
			l.hasLateVoter = l.hasLateVoter || isWorking && matchIndex < lastIndex
			return isWorking && matchIndex < checkedIndex
		})
	}
	isActive = l.hasLateVoter || l.checkedIndex < v.log.GetLastIndex() || len(l.unreleased) > 0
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

// transferLeadershipIfDue hands the range to a voter that is healthier, or equally healthy and of a better rank, and reports
// whether that is pending. A voter that has just returned must be stable for a while first.
func (v *voter) transferLeadershipIfDue() (isPending bool) {
	r, e := v.replica, v.replica.engine
	if e.isolatedSince != 0 && e.now.Sub(e.isolatedSince) < e.timing.Period/2 {
		return true // The other voters probably elect a leader by themselves, whom a transfer would unseat.
	}
	configured := e.cluster.GetVoters(r.id)
	getHealth := func(id topology.NodeID, reported health) health {
		if !slices.Contains(configured, id) {
			return max(reported, leaving)
		}
		return reported
	}
	ownHealth := getHealth(e.self.id, v.getHealth())
	best, bestHealth := e.self, ownHealth
	v.visitFollowers(func(p *peer, progress *tracker.Progress) {
		candidateHealth := getHealth(p.id, p.health)
		if !r.isCoveredBy(p) || candidateHealth >= impaired && (ownHealth != leaving || candidateHealth > impaired) ||
			v.compareLeaders(p.id, candidateHealth, e.self.id, ownHealth) >= 0 {
			return
		}
		isPending = true
		holder := r.findSubscriber(p.id)
		isStable := ownHealth >= impaired || e.now.Sub(p.stableSince) > 3*e.timing.Period && e.now.Sub(v.leader.electedAt) > e.timing.Period
		hasLog := progress.State == tracker.StateReplicate && progress.Next > v.log.GetLastIndex()
		if isStable && hasLog && holder != nil && holder.flags&message.IsLoadedFlag != 0 &&
			v.compareLeaders(p.id, candidateHealth, best.id, bestHealth) < 0 {
			best, bestHealth = p, candidateHealth
		}
	})
	// A transfer that has failed is not repeated at once, or the leader would never resume its proposals.
	canRetry := v.leader.pausedUntil == 0 || e.now.Sub(v.leader.pausedUntil) > e.timing.GetMaxGrantDuration()
	// When the whole cluster is congested, an impaired leader is little worse than others, and elections add load.
	isUrgent := ownHealth == leaving || ownHealth.isFaulty() && !e.isOverloadRecent() && !e.load.IsSaturated()
	if best != e.self && canRetry && (e.tickBudget.transfers > 0 || isUrgent) {
		// The target receives this after the last append, so it need not acknowledge that first.
		e.tickBudget.transfers--
		v.leader.transferTarget = best
		v.leader.pausedUntil, e.lastTransferAt = e.now.Add(best.roundTrip.GetEstimate()+e.timing.GetSilenceTimeout()), e.now
		v.sendDirectMessage(best, &pb.Message{Type: pb.MsgTimeoutNow.Enum()})
	}
	return isPending || ownHealth > e.health
}
