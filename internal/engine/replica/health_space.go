package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/engine/message"
	"github.com/leasekv/leasekv/internal/redis/command"
	"github.com/leasekv/leasekv/internal/storage/capacity"
)

// Voters report their disk space, and a leader proposes only what a majority can store: an entry that cannot commit would block
// the reads of its keys. Each voter also takes only the entries that fit, so that no vote or recovery answer waits behind one.

// spaceReport is what a voter can store. The zero value stands for ample space.
type spaceReport struct {
	budget              capacity.Budget
	isLimited, isPaused bool
}

func (e *Engine) getOwnSpace() spaceReport {
	if e.capacity.isStoragePaused {
		return spaceReport{isLimited: true, isPaused: true}
	}
	return spaceReport{budget: e.options.DiskLedger.GetBudget(), isLimited: !e.options.DiskLedger.HasAmpleSpace()}
}

func (e *Engine) appendCapacityReport(payload []byte) []byte {
	if own := e.getOwnSpace(); own.isLimited {
		payload = message.Space{WriteBytes: uint64(own.budget.WriteBytes), DeletionBytes: uint64(own.budget.DeletionBytes), IsPaused: own.isPaused}.AppendTo(payload)
	}
	return message.Exhaustion(e.capacity.exhaustedResource).AppendTo(payload)
}

func (e *Engine) receiveSpace(s *voterStream, space message.Space) {
	budget := capacity.Budget{WriteBytes: int64(min(space.WriteBytes, capacity.AmpleBytes)), DeletionBytes: int64(min(space.DeletionBytes, capacity.AmpleBytes))}
	s.capacity.space = spaceReport{budget: budget, isLimited: true, isPaused: space.IsPaused}
	e.capacity.spaceReportsExpireAt = e.clock.now.Add(e.timing.Period)
}

// isSpaceAmple reports whether neither this node nor a peer has a limit.
func (e *Engine) isSpaceAmple() bool {
	return e.clock.now >= e.capacity.spaceReportsExpireAt && !e.capacity.isStoragePaused && e.options.DiskLedger.HasAmpleSpace()
}

// getVoterCapacity reports false for a voter that has been silent for a lease period.
func (r *replica) getVoterCapacity(id topology.NodeID) (_ holderCapacity, isKnown bool) {
	e := r.engine
	if id == e.self.id {
		return holderCapacity{exhaustedResource: e.capacity.exhaustedResource &^ capacity.NearPauseFlag, space: e.getOwnSpace()}, true
	}
	holder := r.findSubscriber(id)
	if holder == nil || e.clock.now.Sub(holder.stream.lastRequestAt) > e.timing.Period {
		return holderCapacity{}, false
	}
	return holder.stream.capacity, true
}

// findShortage names a voter that fails hasSpace, unless a majority passes it.
func (r *replica) findShortage(hasSpace func(spaceReport) bool) (shortage message.Shortage) {
	hasQuorum := rangelog.IsQuorum(r.getVoters(), func(id topology.NodeID) bool {
		switch reported, isKnown := r.getVoterCapacity(id); {
		case !isKnown:
		case hasSpace(reported.space):
			return true
		case reported.space.isPaused:
			shortage = message.Shortage{Node: id, Resource: uint8(cmp.Or(reported.exhaustedResource, capacity.Disk))}
		default:
			shortage = message.Shortage{Node: id, Resource: uint8(capacity.Disk)}
		}
		return false
	})
	if hasQuorum {
		return message.Shortage{}
	}
	return shortage
}

// findBudgetShortage is findShortage for a budget of byteCount bytes.
func (r *replica) findBudgetShortage(byteCount int64, mayUseReserve bool) message.Shortage {
	return r.findShortage(func(space spaceReport) bool {
		return !space.isLimited || space.budget.GetBytes(mayUseReserve) >= byteCount
	})
}

// isInPausedMinority reports whether this voter is paused, while a majority of the voters runs and is not. It then counts as
// a failed voter, and is not ready. In a cluster that is full everywhere, the nodes stay ready for reads.
func (r *replica) isInPausedMinority() bool {
	e := r.engine
	return e.capacity.isStoragePaused && slices.Contains(r.getVoters(), e.self.id) &&
		r.findShortage(func(space spaceReport) bool { return !space.isPaused }).Node == 0
}

func (r *replica) isVoterPaused(id topology.NodeID) bool {
	reported, _ := r.getVoterCapacity(id)
	return reported.space.isPaused
}

func getLogBytes(entries []*rangelog.Entry) (byteCount int64) {
	for _, next := range entries {
		byteCount += int64(len(next.Data)) + rangelog.EntryOverhead
	}
	return byteCount
}

// reserveAppendSpace reports whether this follower takes entries. It logs those that it cannot store yet only if they cannot commit
// without it. Leaders then refuse writes, so these were in flight, or are the small entries that elections and leases need.
func (r *replica) reserveAppendSpace(entries []*rangelog.Entry) bool {
	e := r.engine
	if e.isSpaceAmple() {
		return true
	}
	byteCount := getLogBytes(entries)
	canStore := !e.capacity.isStoragePaused && e.options.DiskLedger.CanStoreEntries(byteCount)
	return (canStore || r.findBudgetShortage(max(byteCount, 1), true).Node != 0) && e.reserveLogSpace(byteCount)
}

// reserveLogSpace reports whether the Raft log has space for entries of byteCount bytes, which the caller then queues within a tick.
func (e *Engine) reserveLogSpace(byteCount int64) bool {
	if !e.options.DiskLedger.CanLogEntries(byteCount) {
		return false
	}
	e.setReservedLogBytes(e.capacity.reservedLogBytes + byteCount)
	return true
}

func (e *Engine) setReservedLogBytes(byteCount int64) {
	if byteCount != e.capacity.reservedLogBytes {
		e.options.DiskLedger.AddUnloggedBytes(byteCount - e.capacity.reservedLogBytes)
		e.capacity.reservedLogBytes = byteCount
	}
}

// recordLogBacklog follows each change of the log writer's backlog. Queued entries replace their reservation.
func (e *Engine) recordLogBacklog() {
	if delta := e.logWriter.GetBacklogBytes() - e.capacity.logBacklogBytes; delta != 0 {
		e.capacity.logBacklogBytes += delta
		e.options.DiskLedger.AddUnloggedBytes(delta)
		e.setReservedLogBytes(max(e.capacity.reservedLogBytes-max(delta, 0), 0))
	}
}

// encodeShortage returns the reply to a write that was refused for shortage.
func (e *Engine) encodeShortage(shortage message.Shortage) []byte {
	name, resource := e.getNodeName(shortage.Node), capacity.Resource(shortage.Resource)
	if shortage.IsTransient {
		return command.EncodeTryAgain(fmt.Sprintf("voter %s has too little %v for this rate of writes", name, resource))
	}
	return command.EncodeOutOfCapacity(fmt.Sprintf("voter %s has too little %v to store the command", name, resource))
}
