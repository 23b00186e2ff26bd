package replica

import (
	"slices"

	"leasekv/internal/core/lineage"
	"leasekv/internal/core/recovery"
	"leasekv/internal/message"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
)

func (r *replica) getWitnessedPosition() storage.Position {
	return storage.GetLaterPosition(storage.GetLaterPosition(r.Log.GetLast(), r.ExactFrom), r.removedAt)
}

func (r *replica) writeSubscription(l *link) {
	position := r.getWitnessedPosition()
	term := max(position.Term, r.Acknowledged.Term, r.leaderTerm, r.Required.Term)
	r.writeHolderRecord(l.peer, message.Subscribe{Flags: l.flags, Report: message.CopyReport{Position: position, Term: term, Generation: r.generations[l.peer.id]}})
}

// reportCopy repeats the subscriptions. Each voter checks the copy again, and answers with its watermark.
func (r *replica) reportCopy() {
	for index := range r.links {
		r.writeSubscription(&r.links[index])
	}
}

// forgetUnbackedRelease lowers releasedIndex to the end of the log, and reports whether it has changed. A watermark
// names only an index, and voters that have restarted from older disks may give that index to another entry.
func (r *replica) forgetUnbackedRelease() bool {
	lastIndex := r.Log.GetLastIndex()
	if r.ReleasedIndex <= lastIndex {
		return false
	}
	r.ReleasedIndex, r.announcedRelease, r.engine.filters[r.id].releasedIndex = lastIndex, min(r.announcedRelease, lastIndex), 0
	return true
}

func (r *replica) receiveCopyReport(holder *subscriber, report message.CopyReport) {
	holder.report, holder.isCopyChecked, r.hasUncheckedCopy = report, false, true
	r.markChanged()
	epoch := lineage.GetEpoch(report.Term)
	if epoch < r.Epoch {
		r.writeVoterRecord(holder.stream, message.Epoch(r.Epoch))
	}
	r.observeEpoch(epoch)
}

// hasDurablePosition is hasDurableIndex for a position that the copy must not contradict.
func (r *replica) hasDurablePosition(position storage.Position) bool {
	return r.hasDurableIndex(position.Index) && r.LocatePosition(position) != lineage.Conflicting
}

// canVouchFor reports whether the history of the Raft log has the committed position.
func (v *voter) canVouchFor(position storage.Position) bool {
	r := v.replica
	return position.Index == 0 || v.log.HasPosition(position) ||
		position.Index < v.log.Base.Index && r.LocatePosition(position) == lineage.Contained && r.LocatePosition(v.log.Base) == lineage.Contained
}

// checkCopies compares the reported copies with this voter's history, as far as that has reached them. Two committed
// positions of one epoch that conflict prove that acknowledged writes are missing, which stops the voter.
func (v *voter) checkCopies() {
	r := v.replica
	r.hasUncheckedCopy = false
	var highestTerm uint64
	for index := range r.subscribers {
		holder := &r.subscribers[index]
		if holder.isCopyChecked {
			continue
		}
		if own := r.generations[r.engine.self.id]; v.rawNode != nil && holder.report.Generation > own {
			v.checkGeneration(holder.report.Generation, own)
			return
		}
		position := holder.report.Position
		relation := r.LocatePosition(position)
		if relation == lineage.Conflicting && lineage.GetEpoch(position.Term) == v.epoch {
			v.stopForConflict(holder.node)
			return
		}
		if v.rawNode != nil && !holder.isVouchedFor && v.canVouchFor(position) {
			v.coverSubscriber(holder)
		}
		// A copy that is not contained gets a whole snapshot, and is then reported again.
		holder.isCopyChecked = v.rawNode != nil && relation != lineage.Ahead && (holder.isVouchedFor || relation != lineage.Contained)
		r.hasUncheckedCopy, highestTerm = r.hasUncheckedCopy || !holder.isCopyChecked, max(highestTerm, holder.report.Term)
	}
	// After a rollback, only a leader of a higher term commits an entry that contains or contradicts what the holders know.
	if v.rawNode != nil && highestTerm > v.getTerm() {
		v.processReady()
		v.observeTerm(highestTerm)
	}
}

func (r *replica) listWitnesses() []recovery.Witness {
	witnesses := make([]recovery.Witness, len(r.subscribers))
	for index := range r.subscribers {
		witnesses[index] = recovery.Witness{Node: r.subscribers[index].node, Position: r.subscribers[index].report.Position}
	}
	return witnesses
}

// listMissingWitnesses returns a holder of each non-voter site that has not reported, unless over half of the sites have.
func (r *replica) listMissingWitnesses() (missing []topology.NodeID) {
	cluster, siteCount := r.engine.cluster, 0
	for _, site := range cluster.Sites {
		if holders := cluster.GetHolders(site.Name, r.id); len(holders) > 0 && !slices.Contains(cluster.GetVoters(r.id), holders[0]) {
			siteCount++
			if !slices.ContainsFunc(holders, func(id topology.NodeID) bool { return r.findSubscriber(id) != nil }) {
				missing = append(missing, holders[0])
			}
		}
	}
	if 2*len(missing) < siteCount {
		return nil
	}
	return missing
}
