package replica

import (
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lineage"
	"github.com/leasekv/leasekv/internal/core/recovery"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/network/transport"
	"github.com/leasekv/leasekv/internal/storage"
)

// getHighestCommittedPosition returns the highest committed position that this node has had in the history of its copy. After a
// power loss only the Raft log has the last ones, since the store is synced rarely. That holds for a log of an earlier
// epoch too: without it, a copy whose writes the later epoch lacks would be accepted as a prefix of that epoch.
func (r *replica) getHighestCommittedPosition() storage.Position {
	committed := r.state.Log.GetLast()
	if v := r.voter; v != nil && v.log.HasPosition(committed) {
		committed = storage.GetLaterPosition(committed, v.getCommittedPosition())
	}
	return storage.GetLaterPosition(storage.GetLaterPosition(committed, r.state.ConsistentFrom), r.voterMetadata.removedAt)
}

func (v *voter) getCommittedPosition() storage.Position {
	return v.log.GetPosition(v.log.HardState.Commit)
}

func (r *replica) writeSubscription(l *voterSubscription) {
	position := r.getHighestCommittedPosition()
	term := max(position.Term, r.state.Acknowledged.Term, r.leaderTerm, r.state.MinLeasePosition.Term)
	if v := r.voter; v != nil && !v.isStopped() && r.getLogState() < recovery.Intact {
		term = max(term, v.getRecoveryTerm()) // Rule R6 needs a leader in this term or a later one, and no voter may have heard of it.
	}
	flags := l.flags
	if r.isFenced() {
		flags |= message.IsFencedFlag
	}
	r.writeHolderRecord(l.peer, message.Subscribe{Flags: flags, Report: message.CopyReport{Position: position, Term: term, Generation: r.voterMetadata.generations[l.peer.id], Ancestry: r.epochs.ancestry}})
}

// reportCopy repeats the subscriptions. Each voter checks the copy again, and answers with its watermark.
func (r *replica) reportCopy() {
	for index := range r.voterSubscriptions {
		r.writeSubscription(&r.voterSubscriptions[index])
	}
}

// requestPrefixVerification reports the copy to the voters that have not verified it. It follows each new term of the committed
// log, because a copy that was older than their lineage may have caught up without a snapshot.
func (r *replica) requestPrefixVerification() {
	for index := range r.voterSubscriptions {
		if l := &r.voterSubscriptions[index]; l.IsCovering && !l.IsPrefixVerified {
			r.writeSubscription(l)
		}
	}
}

// clampReleasedIndex lowers releasedIndex to the end of the log, and reports whether it has changed. A watermark
// names only an index, and voters that have restarted from older disks may give that index to another entry.
func (r *replica) clampReleasedIndex() bool {
	lastIndex := r.state.Log.GetLastIndex()
	if r.state.ReleasedIndex <= lastIndex {
		return false
	}
	r.state.ReleasedIndex, r.announcedRelease, r.engine.filters[r.id].releasedIndex = lastIndex, min(r.announcedRelease, lastIndex), 0
	r.promises.ForgetPromisesAfter(lastIndex)
	return true
}

func (r *replica) receiveCopyReport(holder *subscriber, report message.CopyReport) {
	holder.report, holder.isCopyChecked = report, false
	r.compareEpochs(holder)
}

// hasDurablePosition is hasDurableIndex for a position that the copy must not contradict.
func (r *replica) hasDurablePosition(position storage.Position) bool {
	return r.hasDurableIndex(position.Index) && r.state.LocatePosition(position) != lineage.Conflicting
}

// containsHolderPosition reports whether the history of the Raft log has the committed position.
func (v *voter) containsHolderPosition(position storage.Position) bool {
	if !v.hasRequiredEntries() {
		return false
	}
	r := v.replica
	return position.Index == 0 || v.log.HasPosition(position) ||
		position.Index < v.log.Base.Index && r.state.LocatePosition(position) == lineage.Contained && r.state.LocatePosition(v.log.Base) == lineage.Contained
}

// copyCheckInput is the state of a voter on which checkCopy depends.
type copyCheckInput struct {
	committed, raftBase, raftLast storage.Position
	generation                    uint64
	isRunning                     bool
}

// checkReportedCopy handles a new report in constant time.
func (r *replica) checkReportedCopy(holder *subscriber) {
	if v := r.voter; v != nil && !v.isStopped() {
		if v.recovery != nil {
			v.recovery.MarkInputChanged()
		}
		v.checkCopy(holder)
	}
	r.hasUncheckedCopy = r.hasUncheckedCopy || !holder.isCopyChecked
}

// checkCopies repeats the checks that were inconclusive, if this voter's state has changed since.
func (v *voter) checkCopies() {
	r := v.replica
	input := copyCheckInput{r.state.Log.GetLast(), v.log.Base, v.log.GetLast(), r.generation, v.raft != nil}
	if input == v.lastCopyCheck {
		return
	}
	v.lastCopyCheck, r.hasUncheckedCopy = input, false
	for index := range r.subscribers {
		holder := &r.subscribers[index]
		if !holder.isCopyChecked && r.voter == v {
			v.checkCopy(holder)
		}
		r.hasUncheckedCopy = r.hasUncheckedCopy || !holder.isCopyChecked
	}
}

// checkCopy compares a reported copy with this voter's history, as far as that has reached it. Two committed
// positions of one epoch that conflict prove that acknowledged writes are missing, which stops the voter.
func (v *voter) checkCopy(holder *subscriber) {
	r := v.replica
	if r.isDivergent(holder) {
		return
	}
	if v.raft != nil && holder.report.Generation != 0 && holder.report.Generation > r.voterMetadata.generations[r.engine.self.id] {
		v.markLogSuperseded(holder.report.Generation)
		return
	}
	position := holder.report.Position
	relation := r.state.LocatePosition(position)
	if relation == lineage.Conflicting && lineage.GetEpoch(position.Term) == v.epoch {
		v.stopForConflict(holder.node)
		return
	}
	if v.raft == nil {
		return
	}
	if !holder.isPrefixVerified && v.containsHolderPosition(position) {
		v.coverSubscriber(holder)
	}
	// A copy that is not contained is reported again once it has caught up.
	holder.isCopyChecked = relation != lineage.Ahead && (holder.isPrefixVerified || relation != lineage.Contained)
	// After a rollback, only a leader of a higher term commits an entry that contains or contradicts what the holder knows.
	if holder.report.Term > v.getTerm() {
		v.processReady()
		v.observeTerm(holder.report.Term)
	}
}

func (r *replica) visitPositionReports(yield func(recovery.PositionReport) bool) {
	for index := range r.subscribers {
		if holder := &r.subscribers[index]; !yield(recovery.PositionReport{Node: holder.node, Position: holder.report.Position}) {
			return
		}
	}
}

// hasPositionReport is false for a fenced holder, because a later epoch may serve without its knowledge.
func (r *replica) hasPositionReport(id topology.NodeID) bool {
	holder := r.findSubscriber(id)
	return holder != nil && holder.flags&message.IsFencedFlag == 0
}

// hasEveryHolderReport reports whether each holder that is no configured voter has reported.
func (r *replica) hasEveryHolderReport() bool {
	cluster := r.engine.cluster
	isMissing := func(id topology.NodeID) bool {
		return !slices.Contains(cluster.GetVoters(r.id), id) && !r.hasPositionReport(id)
	}
	return !slices.ContainsFunc(cluster.Sites, func(site topology.Site) bool {
		return slices.ContainsFunc(cluster.GetHolders(site.Name, r.id), isMissing)
	})
}

// listUnreportedHolders returns a holder of each non-voter site that has not reported, unless over half of the sites have.
func (r *replica) listUnreportedHolders() (missing []topology.NodeID) {
	cluster, siteCount := r.engine.cluster, 0
	for _, site := range cluster.Sites {
		if holders := cluster.GetHolders(site.Name, r.id); len(holders) > 0 && !slices.Contains(cluster.GetVoters(r.id), holders[0]) {
			siteCount++
			if !slices.ContainsFunc(holders, r.hasPositionReport) {
				missing = append(missing, holders[0])
			}
		}
	}
	if 2*len(missing) < siteCount {
		return nil
	}
	return missing
}

// contactAbsentHolders keeps connecting to the holders that request no leases here. One that is restored from before
// this voter joined connects to no current voter, and learns only from these attempts that its configuration is old.
func (e *Engine) contactAbsentHolders() {
	if e.clock.now < e.nextHolderContactAt {
		return
	}
	e.nextHolderContactAt = e.clock.now.Add(e.timing.GetMaxCandidacy() / 8)
	for _, site := range e.cluster.Sites {
		for _, interval := range e.cluster.HolderIntervals[site.Name] {
			if !slices.Contains(e.cluster.GetVoters(e.options.Shard.StartRange+interval.FirstRange), e.self.id) {
				continue
			}
			for _, id := range interval.Nodes {
				if p := e.peers[id]; p == nil || p != e.self && (p.voterStream == nil || e.clock.now.Sub(p.voterStream.lastRequestAt) > e.timing.GetSilenceTimeout()) {
					e.options.Network.Send(id, transport.LeaseChannel, nil)
				}
			}
		}
	}
}
