package replica

import (
	"slices"
	"time"

	"leasekv/internal/clock"
	"leasekv/internal/storage"
	"leasekv/internal/topology"
	"leasekv/internal/wire"
)

const (
	// maxIntentCount and maxIntentAge bound the intents of a range whose feed is stalled.
	maxIntentCount = 1 << 15
	maxIntentAge   = 10 * time.Second
)

// intent announces an entry without its values (rule R1).
type intent struct {
	storage.Position
	schedule
	keys        keySet
	restriction *restriction
	seenAt      clock.Instant
}

// restriction is the effect of an unresolved membership change on this holder's lease (rule R2).
type restriction struct {
	voters []topology.NodeID // If not nil, the lease needs a majority of this set as well.
	// grantDuration applies if voters is nil. Zero suspends the lease.
	grantDuration time.Duration
}

// appendIntent encodes the intent of announced for one holder.
func appendIntent(buffer []byte, rangeID topology.RangeID, announced *entry, holder *grantee) []byte {
	switch announced.kind {
	case voterEntry:
		return appendVoters(appendRecord(buffer, voterIntentRecord, rangeID, announced.Term, announced.Index), announced.change.voters)
	case rosterEntry:
		if index, isFound := searchMembers(announced.change.members, holder.node); isFound {
			changed := announced.change.members[index]
			if changed.process != holder.process {
				changed.grantDuration = 0
			}
			return appendRecord(buffer, rosterIntentRecord, rangeID, announced.Term, announced.Index, encodeDuration(changed.grantDuration))
		}
	default:
	}
	buffer = appendRecord(buffer, keyIntentRecord, rangeID, announced.Term, announced.Index)
	return appendKeySet(appendSchedule(buffer, announced.schedule), &announced.keys)
}

func readIntent(kind recordKind, reader *wire.Reader) intent {
	decoded := intent{Position: readPosition(reader)}
	switch kind {
	case voterIntentRecord:
		decoded.restriction = &restriction{voters: readVoters(reader)}
	case rosterIntentRecord:
		decoded.restriction = &restriction{grantDuration: readDuration(reader)}
	default:
		decoded.schedule, decoded.keys = readSchedule(reader), readKeySet(reader)
	}
	return decoded
}

// isResolved reports whether the committed log shows that position is in it, or never will be.
func (r *replica) isResolved(position storage.Position) bool {
	committed := r.log.getLast()
	return position.Index <= committed.Index || position.Term < committed.Term
}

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

func (r *replica) recordIntent(from *peer, announced intent) {
	// An acknowledgement stands for all earlier intents, which only follow a cover.
	if l := r.findLink(from); l == nil || !l.isCovering {
		return
	}
	r.engine.filters[r.id].addIntent(announced.Position)
	r.acknowledgePosition(announced.Position, announced.schedule)
	if r.isResolved(announced.Position) || !r.required.IsBefore(announced.Position) {
		return
	}
	announced.seenAt = r.engine.now
	index := len(r.intents)
	if index > 0 && !r.intents[index-1].IsBefore(announced.Position) {
		var isKnown bool
		if index, isKnown = slices.BinarySearchFunc(r.intents, announced.Position, compareIntent); isKnown {
			return
		}
		r.intents = slices.Clip(r.intents) // Views share the array, so an insertion must copy it.
	}
	r.intents = slices.Insert(r.intents, index, announced)
	r.needsLeaseUpdate = r.needsLeaseUpdate || announced.restriction != nil
	if announced.restriction != nil && announced.restriction.voters != nil {
		r.requestRelink()
	}
	if len(r.intents) > maxIntentCount {
		r.discardIntents()
	}
	r.markChanged()
}

func compareIntent(known intent, position storage.Position) int {
	switch {
	case known.Position == position:
		return 0
	case known.IsBefore(position):
		return -1
	default:
		return 1
	}
}

// resolveIntents removes the intents that the committed log has resolved.
func (r *replica) resolveIntents() {
	for len(r.intents) > 0 && r.isResolved(r.intents[0].Position) {
		r.needsLeaseUpdate = r.needsLeaseUpdate || r.intents[0].restriction != nil
		r.intents = r.intents[1:]
	}
	if len(r.intents) == 0 {
		r.intents = nil
	} else if r.intents[0].Term != r.intents[len(r.intents)-1].Term {
		r.intents = slices.DeleteFunc(slices.Clone(r.intents), func(i intent) bool { return r.isResolved(i.Position) })
		r.needsLeaseUpdate = true
	}
	// Without a full lease, reaching a base or the required position can complete it.
	r.needsLeaseUpdate = r.needsLeaseUpdate || r.isAwaitingLog
}

// discardIntents gives up the lease until the committed log has resolved every intent that this holder knew.
func (r *replica) discardIntents() {
	r.required, r.intents = getLaterPosition(r.required, r.acknowledged), nil
	r.invalidateLease()
}
