package replica

import (
	"time"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/lease"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/storage"
)

const (
	// maxIntentCount and maxIntentAge bound the intents of a range whose feed is stalled.
	maxIntentCount = 1 << 16
	maxIntentAge   = 10 * time.Second
)

// duplicateFilter recognizes the intents and watermarks that another voter has already sent, which are four of
// five. It is dense, because touching the range's own state would cost several cache misses for each.
type duplicateFilter struct {
	term, firstIndex, lastIndex uint64 // These intents were recorded.
	releasedIndex               uint64
}

func (f *duplicateFilter) hasIntent(position storage.Position) bool {
	return position.Term == f.term && position.Index >= f.firstIndex && position.Index <= f.lastIndex
}

func (f *duplicateFilter) addIntent(position storage.Position) {
	if position.Term != f.term || position.Index != f.lastIndex+1 {
		f.term, f.firstIndex = position.Term, position.Index
	}
	f.lastIndex = position.Index
}

func (e *Engine) recordIntentRun(from *peer, rangeID topology.RangeID, run *message.IntentRun) {
	for offset := range run.GetLength() {
		if !e.filters[rangeID].hasIntent(run.GetPosition(offset)) {
			e.getReplica(rangeID).recordIntent(from, run.GetIntent(offset))
		}
	}
}

func (r *replica) recordIntent(from *peer, announced rangelog.Intent) {
	// An acknowledgement stands for all earlier intents, which only follow a cover.
	if l := r.findVoterSubscription(from); l == nil || !l.IsCovering {
		return
	}
	if r.acknowledgeIntent(from, &announced) {
		r.engine.filters[r.id].addIntent(announced.Position)
	}
	announced.SeenAt = r.engine.clock.now
	if !r.state.InsertIntent(announced) {
		return
	}
	r.needsLeaseUpdate = r.needsLeaseUpdate || announced.Restriction != nil
	if announced.Restriction != nil && announced.Restriction.Voters != nil {
		r.requestReconciliation()
	}
	if r.state.Intents.GetLength() > maxIntentCount {
		r.discardIntents()
	}
	if r.voter != nil {
		r.scheduleTick()
	} else if r.follower.relay.isOnlySource {
		deadline, _ := r.getRelayDeadline(&announced)
		r.awaitRelayedEntry(deadline)
	} else if r.follower.source != nil && r.follower.source.silence.isSilent {
		r.updateBackupSource()
	}
	r.markChanged()
}

// resolveIntents removes the intents that the committed log has resolved.
func (r *replica) resolveIntents() {
	r.follower.tail.PruneEntries(r.state.Log.GetLast())
	// Without a full lease, reaching a base or the required position can complete it.
	r.needsLeaseUpdate = r.state.RemoveResolvedIntents() || r.needsLeaseUpdate || r.isAwaitingLog
}

func (r *replica) discardIntents() {
	lease.DiscardIntents(&r.state)
	r.invalidateLease()
}
