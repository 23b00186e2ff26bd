package replica

import (
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// A leader evaluates a request on the records that it has loaded from the visible prefix, and on the later writes in its log.

// loadGroup counts the queued proposals whose loads began at one stored index. They need the later entries in the WriteIndex.
type loadGroup struct {
	storedIndex   uint64
	proposalCount int
}

func (v *voter) joinLoadGroup(p *proposal) {
	l, storedIndex := v.leader, v.replica.state.StoredIndex
	if len(l.loadGroups) == 0 || l.loadGroups[len(l.loadGroups)-1].storedIndex != storedIndex {
		l.loadGroups = append(l.loadGroups, &loadGroup{storedIndex: storedIndex})
	}
	p.leaveLoadGroup()
	p.loadGroup = l.loadGroups[len(l.loadGroups)-1]
	p.loadGroup.proposalCount++
}

func (p *proposal) leaveLoadGroup() {
	if p.loadGroup != nil {
		p.loadGroup.proposalCount--
		p.loadGroup = nil
	}
}

// hasLoadedRecords reports whether p.records and the Raft log together have the latest state of p's keys.
func (v *voter) hasLoadedRecords(p *proposal) bool {
	return p.records != nil && p.loadedIndex >= max(v.log.Base.Index, v.leader.writeIndex.GetBaseIndex())
}

// loadRecords reports whether the proposal can be evaluated, and otherwise reads its keys outside the engine.
func (v *voter) loadRecords(p *proposal) (isLoaded bool) {
	if p.isRefused || !v.needsRecords(p.request) || v.hasLoadedRecords(p) {
		return true
	}
	if !p.isLoading {
		p.isLoading = true
		v.joinLoadGroup(p)
		v.replica.startLoad(p.request.GetStoredKeys(), func(records []storage.Record, view *lease.View) {
			if p.isDropped {
				return
			}
			p.loadedIndex, p.loadedSeals, p.isLoading = view.VisibleIndex, view.Seals, false
			v.replica.engine.retainRecords(p, records)
			if records != nil && p.loadedIndex >= v.log.Base.Index {
				v.notifyProposalProgress(p)
			}
		})
	}
	return false
}

// probeDiskIfLoadIsSlow makes one log write for a slow load. Only writes reveal a stalled disk: a load may also wait for other reads, or for a repair.
func (v *voter) probeDiskIfLoadIsSlow(p *proposal) {
	if e := v.replica.engine; p.isLoading && !p.hasProbedDisk && e.clock.now.Sub(p.receivedAt) > e.timing.GetSilenceTimeout() {
		p.hasProbedDisk = true
		v.replica.saveVoterMetadata(nil)
	}
}

// getLatestRecords returns the records of p's keys after the whole log and batch. They must be loaded, unless p needs none.
func (v *voter) getLatestRecords(p *proposal, batch []*rangelog.Entry) []storage.Record {
	keys := p.request.GetStoredKeys()
	records := make([]storage.Record, len(keys))
	if v.needsRecords(p.request) {
		for index, key := range keys {
			records[index] = *v.getLatestRecord(p, index, key, batch)
		}
	}
	return records
}

// getLatestRecord requires hasLoadedRecords.
func (v *voter) getLatestRecord(p *proposal, keyIndex int, key []byte, batch []*rangelog.Entry) *storage.Record {
	v.leader.writeIndex.ExtendTo(&v.log.Log, batch)
	if record := v.leader.writeIndex.FindRecord(key, p.loadedIndex); record != nil {
		return record
	}
	return &p.records[keyIndex]
}

// pruneWriteIndex drops the entries that precede the load of every queued and every later proposal.
func (v *voter) pruneWriteIndex() {
	l, index := v.leader, min(v.replica.state.StoredIndex, v.log.GetLastIndex())
	for len(l.loadGroups) > 0 && l.loadGroups[0].proposalCount == 0 {
		l.loadGroups = l.loadGroups[1:]
	}
	if len(l.loadGroups) > 0 {
		index = min(index, l.loadGroups[0].storedIndex)
	}
	l.writeIndex.DropPrefix(index)
}
