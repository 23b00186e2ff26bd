package lease

import (
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/clock"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/rangelog"
	"github.com/leasekv/leasekv/internal/storage"
)

// DurableAck says that a voter, while in the position's term, had its log up to that position durably. It had
// announced those entries before receivedAt, so its later grants carry their intents.
type DurableAck struct {
	storage.Position
	Voter      topology.NodeID
	ReceivedAt clock.Instant
	GrantAges  []GrantAge
}

// getGrantAge returns a lower bound of the time since the voter last granted to process without the intents.
func (a *DurableAck) getGrantAge(now clock.Reading, process rangelog.ProcessID) time.Duration {
	for _, s := range a.GrantAges {
		if s.Process == process {
			return now.GetMinAge(a.ReceivedAt) + s.Age
		}
	}
	return now.GetMinAge(a.ReceivedAt)
}

// GrantAge says that a voter has not granted to a holder process for at least age.
type GrantAge struct {
	Process rangelog.ProcessID
	Age     time.Duration
}

// ReleaseTracker implements rule R3 at one voter of one range.
type ReleaseTracker struct {
	durableAcks []DurableAck
	Blocker     topology.NodeID // The holder that the last evaluation waited for.
}

// Acknowledgements are the highest position that a holder process has confirmed, and its highest of an earlier term.
type Acknowledgements struct {
	Process          rangelog.ProcessID
	latest, previous storage.Position
}

// AddPosition reports whether position is the new highest.
func (a *Acknowledgements) AddPosition(position storage.Position) bool {
	if !a.latest.IsBefore(position) {
		return false
	}
	if a.latest.Term != position.Term {
		a.previous = a.latest
	}
	a.latest = position
	return true
}

func (a *Acknowledgements) GetLatest() storage.Position { return a.latest }

// getKnownIndex returns an index up to which process knows of every entry of the committed log.
func (a Acknowledgements) getKnownIndex(log *rangelog.Log, process rangelog.ProcessID) uint64 {
	if a.Process != process {
		return 0
	}
	committed := log.GetLast()
	for _, position := range [...]storage.Position{a.latest, a.previous} {
		if position.Term == committed.Term || log.HasPosition(position) {
			return position.Index
		}
	}
	return 0
}

func (t *ReleaseTracker) AddAck(ack DurableAck) { t.durableAcks = append(t.durableAcks, ack) }

// DiscardAcks forgets the acknowledgements of a voter that has begun a recovery (rule R6).
func (t *ReleaseTracker) DiscardAcks(voter topology.NodeID) {
	t.durableAcks = slices.DeleteFunc(t.durableAcks, func(ack DurableAck) bool { return ack.Voter == voter })
}

// PruneAcks forgets the acknowledgements up to index, and those received before oldest.
func (t *ReleaseTracker) PruneAcks(index uint64, oldest clock.Instant) {
	t.durableAcks = slices.DeleteFunc(t.durableAcks, func(ack DurableAck) bool { return ack.Index <= index || ack.ReceivedAt < oldest })
}

// findMajorityIndex returns the highest index that acknowledgements of term from a majority of voters reach,
// counting those that isCounted accepts.
func (t *ReleaseTracker) findMajorityIndex(voters []topology.NodeID, term uint64, isCounted func(*DurableAck) bool) uint64 {
	if len(t.durableAcks) < rangelog.GetMinQuorumSize(voters) {
		return 0
	}
	var indexes [field.MaxVoterCount]uint64
	for ackIndex := len(t.durableAcks) - 1; ackIndex >= 0; ackIndex-- {
		ack := &t.durableAcks[ackIndex]
		if slot := slices.Index(voters, ack.Voter); slot >= 0 && ack.Term == term && ack.Index > indexes[slot] && isCounted(ack) {
			indexes[slot] = ack.Index
		}
	}
	return rangelog.FindQuorumValue(voters, indexes[:len(voters)])
}

// MayCommit reports whether a majority has acknowledged an entry beyond the committed log in term.
func (t *ReleaseTracker) MayCommit(c *rangelog.ReplicaState, term uint64) bool {
	return c.IsLoaded && t.findMajorityIndex(c.GetCommittedMembership().Voters, term, func(*DurableAck) bool { return true }) > c.Log.GetLastIndex()
}

// FindCommitIndex returns the index up to which the acknowledgements prove raftLog committed. raftLog contains the end
// of the committed log of c. The result does not pass a change of the voter set.
func (t *ReleaseTracker) FindCommitIndex(c *rangelog.ReplicaState, raftLog *rangelog.Log) uint64 {
	committedIndex, term := c.Log.GetLastIndex(), raftLog.GetLast().Term
	index := min(raftLog.GetLastIndex(), t.findMajorityIndex(c.GetCommittedMembership().Voters, term, func(*DurableAck) bool { return true }))
	pending := raftLog.GetEntries(committedIndex, max(index, committedIndex))
	if changeIndex := slices.IndexFunc(pending, func(e *rangelog.Entry) bool { return e.Kind == rangelog.VoterEntry }); changeIndex >= 0 {
		pending = pending[:changeIndex]
	}
	if len(pending) == 0 || pending[len(pending)-1].Term != term {
		return committedIndex
	}
	return committedIndex + uint64(len(pending))
}

// FindReleasedIndex returns the index up to which every member of the preceding roster has acknowledged or expired. If that
// is not the end of the committed log, blockerExpiresAt is no later than the expiry of the member that the next entry waits for.
func (t *ReleaseTracker) FindReleasedIndex(
	c *rangelog.ReplicaState, now clock.Reading, getAcknowledgements func(holder rangelog.Member, rosterIndex int) Acknowledgements,
) (releasedIndex uint64, blockerExpiresAt clock.Instant) {
	releasedIndex = c.ReleasedIndex
	for releasedIndex < c.Log.GetLastIndex() {
		// One membership precedes every entry up to the next change.
		preceding, limit := c.GetMembership(releasedIndex), c.Log.GetLastIndex()
		if preceding != c.GetCommittedMembership() {
			for limit = releasedIndex + 1; c.GetMembership(limit) == preceding; {
				limit++
			}
		}
		// The search starts with the holder that was last waited for, which usually still is.
		first, _ := rangelog.SearchMembers(preceding.Roster, t.Blocker)
		for offset := range preceding.Roster {
			rosterIndex := (first + offset) % len(preceding.Roster)
			holder := preceding.Roster[rosterIndex]
			index := getAcknowledgements(holder, rosterIndex).getKnownIndex(&c.Log, holder.Process)
			if index < limit {
				index = max(index, t.getExpiredIndex(&c.Log, now, holder, preceding.Voters, releasedIndex, limit))
			}
			if index < limit {
				limit, t.Blocker = index, holder.Node
			}
			if limit <= releasedIndex {
				return releasedIndex, t.estimateExpiry(now, holder, c.Log.GetEntry(releasedIndex+1))
			}
		}
		releasedIndex = limit
	}
	return releasedIndex, 0
}

// getExpiredIndex returns an index up to which every lease of the holder carries the intents, or has expired.
func (t *ReleaseTracker) getExpiredIndex(log *rangelog.Log, now clock.Reading, holder rangelog.Member, voters []topology.NodeID, releasedIndex, limit uint64) uint64 {
	wait := clock.AddDriftMargin(holder.GrantDuration)
	// The committed log has an entry of its last term, so acknowledgements of that term cover all of it.
	index := t.findMajorityIndex(voters, log.GetLast().Term, func(ack *DurableAck) bool {
		return ack.getGrantAge(now, holder.Process) > wait
	})
	for index = max(index, releasedIndex); index < limit && now.GetMinAge(log.GetEntry(index+1).CommittedAt) > wait; {
		index++
	}
	return index
}

func (t *ReleaseTracker) estimateExpiry(now clock.Reading, holder rangelog.Member, blocked *rangelog.Entry) clock.Instant {
	age := now.GetMinAge(blocked.CommittedAt)
	for index := range t.durableAcks {
		age = max(age, t.durableAcks[index].getGrantAge(now, holder.Process))
	}
	return now.Elapsed.Add(holder.GrantDuration - age)
}
