package replica

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"leasekv/internal/topology"
	"leasekv/internal/wire"
)

// maxVoterCount bounds a voter set: five voters, and room for those that are being replaced.
const maxVoterCount = 8

// member is a holder that writes must account for. In a roster change, a zero process removes the node.
type member struct {
	node          topology.NodeID
	process       ProcessID
	grantDuration time.Duration
}

// membership is the replicated state of a range, other than its keys. It is immutable.
type membership struct {
	voters []topology.NodeID // Sorted.
	roster []member          // Sorted by node.
	// removedVoter is set from a voter's removal until the next change. That voter keeps its role meanwhile: the
	// others may forget, in a crash, that the removal is committed, and would then need its vote.
	removedVoter topology.NodeID
	// isForming is set from the start of an epoch until the first holder is admitted. The range takes no command
	// meanwhile, because its voters are not yet a majority of the configured ones (rule R8).
	isForming bool
}

func getMajority(voterCount int) int { return voterCount/2 + 1 }

func searchMembers(members []member, node topology.NodeID) (index int, isFound bool) {
	return slices.BinarySearchFunc(members, node, func(m member, node topology.NodeID) int {
		return cmp.Compare(m.node, node)
	})
}

// findMember returns the roster member of node, or the zero member.
func (m *membership) findMember(node topology.NodeID) member {
	if index, isFound := searchMembers(m.roster, node); isFound {
		return m.roster[index]
	}
	return member{}
}

// applyEntry returns the membership after next, which is m itself unless next changes it.
func (m *membership) applyEntry(next *entry) *membership {
	switch next.kind {
	case voterEntry:
		changed := &membership{voters: next.change.voters, roster: m.roster, isForming: m.isForming}
		if !slices.Contains(changed.voters, next.change.changedVoter) {
			changed.removedVoter = next.change.changedVoter
		}
		return changed
	case rosterEntry:
		roster := slices.Clone(m.roster)
		for _, change := range next.change.members {
			index, isFound := searchMembers(roster, change.node)
			if isFound {
				roster = slices.Delete(roster, index, index+1)
			}
			if change.process != 0 {
				roster = slices.Insert(roster, index, change)
			}
		}
		return &membership{voters: m.voters, roster: roster, isForming: m.isForming && len(roster) == 0}
	default:
		return m
	}
}

func appendMembers(buffer []byte, members []member) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(members)))
	for _, m := range members {
		buffer = wire.AppendUvarints(buffer, uint64(m.node), encodeDuration(m.grantDuration))
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(m.process))
	}
	return buffer
}

func readMembers(reader *wire.Reader) []member {
	members := make([]member, reader.ReadCount())
	for index := range members {
		members[index] = member{
			node: readNodeID(reader), grantDuration: readDuration(reader), process: ProcessID(reader.ReadUint64()),
		}
	}
	return members
}
