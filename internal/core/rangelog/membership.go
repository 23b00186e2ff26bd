package rangelog

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
	"github.com/leasekv/leasekv/internal/core/lineage"
)

// ProcessID is the incarnation of a node: random, nonzero, and new at every start.
type ProcessID uint64

// Member is a holder that writes must account for. In a roster change, a zero process removes the node.
type Member struct {
	Node          topology.NodeID
	Process       ProcessID
	GrantDuration time.Duration
}

// Membership is the replicated state of a range, other than its keys. It is immutable.
type Membership struct {
	Voters []topology.NodeID // Sorted, or joint.
	Roster []Member          // Sorted by node.
	// RemovedVoter is set from a voter's removal until the next change. That voter keeps its role meanwhile: the
	// others may forget, in a crash, that the removal is committed, and would then need its vote.
	RemovedVoter topology.NodeID
	Origin       EpochOrigin
	// IsAwaitingQuorum is set in an epoch that a node of wire version 6 began as its only voter, until the first holder is admitted.
	// No voter runs in such an epoch.
	IsAwaitingQuorum bool
	Expiry
}

// EpochOrigin describes the recovery that began an epoch (rule R8). It is zero if Ancestry is unknown.
type EpochOrigin struct {
	Ancestry lineage.Ancestry
	// Acceptors are the voters that may have started without rule R6. Generation supersedes their earlier logs.
	Acceptors  []topology.NodeID
	Generation uint64
}

func SearchMembers(members []Member, node topology.NodeID) (index int, isFound bool) {
	return slices.BinarySearchFunc(members, node, func(m Member, node topology.NodeID) int {
		return cmp.Compare(m.Node, node)
	})
}

// FindMember returns the roster member of node, or the zero member.
func (m *Membership) FindMember(node topology.NodeID) Member {
	if index, isFound := SearchMembers(m.Roster, node); isFound {
		return m.Roster[index]
	}
	return Member{}
}

// applyEntry returns the membership after next, which is m itself unless next changes it.
func (m *Membership) applyEntry(next *Entry) *Membership {
	switch next.Kind {
	case VoterEntry:
		changed := &Membership{Voters: next.Change.Voters, Roster: m.Roster, Origin: m.Origin, IsAwaitingQuorum: m.IsAwaitingQuorum, Expiry: m.Expiry}
		if !slices.Contains(changed.Voters, next.Change.ChangedVoter) {
			changed.RemovedVoter = next.Change.ChangedVoter
		}
		return changed
	case RosterEntry:
		roster := slices.Clone(m.Roster)
		for _, change := range next.Change.Members {
			index, isFound := SearchMembers(roster, change.Node)
			if isFound {
				roster = slices.Delete(roster, index, index+1)
			}
			if change.Process != 0 {
				roster = slices.Insert(roster, index, change)
			}
		}
		return &Membership{Voters: m.Voters, Roster: roster, Origin: m.Origin, IsAwaitingQuorum: m.IsAwaitingQuorum && len(roster) == 0, Expiry: m.Expiry}
	default:
		if !m.isChangedBy(next) {
			return m
		}
		changed := *m
		changed.Expiry = m.ApplyEntries(next)
		return &changed
	}
}

func appendMembers(buffer []byte, members []Member) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(members)))
	for _, m := range members {
		buffer = wire.AppendUvarints(buffer, uint64(m.Node), field.EncodeDuration(m.GrantDuration))
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(m.Process))
	}
	return buffer
}

func readMembers(reader *wire.Reader) []Member {
	members := make([]Member, reader.ReadCount())
	for index := range members {
		members[index] = Member{
			Node: field.ReadNodeID(reader), GrantDuration: field.ReadDuration(reader), Process: ProcessID(reader.ReadUint64()),
		}
	}
	return members
}

// MembershipPool lets ranges share equal voter sets and rosters, which then stay in the processor's cache.
type MembershipPool struct {
	voterSets recentSlices[topology.NodeID]
	rosters   recentSlices[Member]
}

// ShareSlices replaces the slices of m, which no other goroutine has yet, with equal ones.
func (p *MembershipPool) ShareSlices(m *Membership) {
	m.Voters, m.Roster = p.voterSets.findOrAddSlice(m.Voters), p.rosters.findOrAddSlice(m.Roster)
}

// recentSlices has the latest distinct slices, the newest first.
type recentSlices[Element comparable] [8][]Element

func (r *recentSlices[Element]) findOrAddSlice(elements []Element) []Element {
	for _, known := range r {
		if slices.Equal(known, elements) {
			return known
		}
	}
	copy(r[1:], r[:])
	r[0] = elements
	return elements
}
